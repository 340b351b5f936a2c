// Package webhook delivers events to an application, as Standard Webhooks.
//
// It stores nothing. An event stays in its outbox, which is in its room's record, until the Sender reports it
// done. Whoever owns the room offers all that the outbox holds, so a successor repeats what a dead
// owner had not finished, under the same IDs. See journal/webhooks.md.
package webhook

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"
)

// Event is one thing that happened.
type Event struct {
	// Outbox is unique to a room and its creation, and Number to the event within it.
	Outbox string `json:"-"`
	Number uint64 `json:"-"`
	// Name, if set, takes Number's place in the ID. It has no dot.
	Name string `json:"-"`
	// Kept is how long it is known to have waited before it is offered, by monotonic clocks.
	Kept time.Duration `json:"-"`
	// Source is for Config.Sending.
	Source any `json:"-"`

	Type      string          `json:"type"`
	Timestamp time.Time       `json:"timestamp"`
	Data      json.RawMessage `json:"data"`
}

// ID is the same for each repeat, from any node. The hash keeps out the dots that a signature's text is split by.
func (e Event) ID() string {
	outbox := sha256.Sum256([]byte(e.Outbox))
	return fmt.Sprintf("msg_%x_%s", outbox[:16], cmp.Or(e.Name, fmt.Sprint(e.Number)))
}
