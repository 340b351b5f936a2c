package events

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Restores of two backups can each end one lesson, under one ID. A receiver keeps the first, so only the better one is sent.

type endingID struct{ outbox, name string }

// ending is the best of its ID that is awaited.
type ending struct {
	number    uint64
	estimated bool
}

// outdone reports whether a batch's event has a better twin that is awaited. It gives up a worse one.
func (d *Dispatcher) outdone(outbox string, e room.Event) bool {
	if e.Name == "" {
		return false
	}
	id, this := endingID{outbox, e.Name}, ending{e.Number, slices.ContainsFunc(e.Stays, func(s room.Stay) bool { return s.Estimated })}
	if twin := d.endings[id]; twin.number != this.number && d.awaited[eventID{outbox, twin.number}] != nil {
		if this.estimated && !twin.estimated || this.estimated == twin.estimated && this.number < twin.number {
			return true
		}
		d.sender.Withdraw(outbox, twin.number)
		d.settle(eventID{outbox, twin.number})
	}
	d.endings[id] = this
	return false
}

// settle takes an event off what its batch waits for.
func (d *Dispatcher) settle(id eventID) {
	if b := d.awaited[id]; b != nil {
		b.skip(id.number)
		delete(d.awaited, id)
	}
}

func (b *batch) skip(number uint64) {
	b.waiting = slices.DeleteFunc(b.waiting, func(n uint64) bool { return n == number })
}
