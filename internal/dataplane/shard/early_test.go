package shard

import (
	"errors"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/transport"
)

// prepare takes a client through DTLS, and withholds its answer.
func (r *rig) prepare(room *Room, id string, publishers ...*client) *client {
	c, before := r.openAs(room, id, true), r.counted(HandshakesCompleted)
	c.takeOffer(publishers...)
	c.startHandshake()
	r.until("the handshake", func() bool {
		c.send(c.check())
		return r.counted(HandshakesCompleted) > before
	})
	c.awaitKeys()
	return c
}

func TestASessionCarriesAndWeighsNothingUntilItsAnswer(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	a, b := r.pair(room)
	r.hears(b, a)
	booked := r.engine.placement.booked()
	c := r.prepare(room, "c", a)

	c.speak()
	r.until("its audio to be dropped", func() bool { return r.counted(DroppedInactive) > 0 })
	r.hears(b, a)
	c.session.SendValue(channel.Messages, []byte("to the member"))
	c.session.shard.call(func() {
		c.session.deliverValue(channel.Messages, []byte("from the member"))
		if out, in := len(c.session.earlyValues), len(c.session.heldValues); out != 1 || in != 1 {
			t.Errorf("%d messages to it and %d from it are held back, want one of each", out, in)
		}
	})
	if now := r.engine.placement.booked(); c.audioReceived > 0 || len(c.events) > 0 || now != booked {
		t.Fatalf("before its answer it had %d packets and %d events, and the bookings went from %v to %v", c.audioReceived, len(c.events), booked, now)
	}

	if err := errors.Join(c.give(c.answer.Marshal(c.offer)), a.negotiate(b, c)); err != nil {
		t.Fatal(err)
	}
	a.receiver.Expect(c.answer.Sent[0].SSRC)
	r.hears(c, a)
	r.hears(a, c)
	if (<-c.events).Kind != Connected || r.engine.placement.booked() == booked {
		t.Error("with its answer it is not connected, or not booked")
	}
}

func TestWhoeverReplaysACheckAndWinsTheHandshakeGetsNoMedia(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	a, b := r.pair(room)
	c := r.prepare(room, "c", a)
	c.answer.Fingerprint = must(transport.NewIdentity()).Fingerprint // the member's own
	if err := c.give(c.answer.Marshal(c.offer)); err != nil {
		t.Fatal(err)
	}
	r.hears(b, a)
	if event := <-c.events; event.Kind != Failed || !errors.Is(event.Err, transport.ErrFingerprint) || c.audioReceived > 0 {
		t.Errorf("got the event %+v, and %d packets", event, c.audioReceived)
	}
}

func TestAnAddressThatNeverRepliesGetsFewClientHellos(t *testing.T) {
	r := newRig(t, 1)
	c := r.openAs(r.room(false), "c", true)
	c.takeOffer()
	r.clients = nil
	c.session.shard.call(func() {}) // so the session is open before its only check
	got := 0
	for _, want := range []int{freeClientHellos, freeClientHellos + clientHellosPerCheck} {
		c.send(c.check())
		r.until("repeats to be held back", func() (held bool) {
			c.session.shard.call(func() { held = c.session.clientHellos > freeClientHellos+2*clientHellosPerCheck })
			for _, p := range c.conn.Receive(r.inbox) {
				if transport.IsClientHello(p.Data) {
					got++
				}
			}
			return held && got >= want
		})
		if got != want {
			t.Fatalf("got %d, want %d", got, want)
		}
	}
}
