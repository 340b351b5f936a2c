package report

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
)

const (
	// copyEvery and a sample's length are what a relay's death takes from a report.
	copyEvery, copyWithin = time.Second, 2 * time.Second
	// A relay looks for a better partner this often, and sooner while it has none.
	reviewEvery, searchEvery = 30 * time.Second, 2 * time.Second
	// maxUnsent is 20 s of a full relay's entries.
	maxUnsent = 20_000
)

// Request is one node's call to another's Keeper. With only a Room, it asks for the names of that room's parts.
type Request struct {
	// Copy is a Copy in gob, which takes a third of JSON's time and bytes.
	Copy []byte `json:"copy,omitempty"`

	Room  string          `json:"room,omitempty"`
	Read  *quality.Period `json:"read,omitempty"`
	Erase time.Time       `json:"erase,omitzero"`
}

// Reply answers a Request.
type Reply struct {
	Names  []string          `json:"names,omitempty"`
	Erased time.Time         `json:"erased,omitzero"`
	Parts  map[string][]byte `json:"parts,omitempty"`
}

// Copy is what a relay has added and archived since its last one.
type Copy struct {
	Relay    string
	Entries  []quality.Entry
	Archived []Archived
}

// Archived says that a room's entries up to a time need no copy any more.
type Archived struct {
	Room  string
	Until time.Time
}

type partner struct {
	name     string
	reviewAt time.Time
}

func (k *Keeper) copy(ctx context.Context) {
	if now := time.Now(); now.After(k.partner.reviewAt) {
		k.partner = partner{reviewAt: now.Add(searchEvery)}
		relays := k.Cluster.Partners()
		if i := slices.IndexFunc(relays, func(relay string) bool { return k.send(ctx, relay, Copy{}) == nil }); i >= 0 {
			k.partner = partner{relays[i], now.Add(reviewEvery)}
		}
	}
	k.mu.Lock()
	unsent := k.unsent
	k.unsent = Copy{}
	k.mu.Unlock()
	if k.partner.name != "" {
		if len(unsent.Entries)+len(unsent.Archived) == 0 || k.send(ctx, k.partner.name, unsent) == nil {
			return
		}
		k.partner = partner{}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	entries := slices.Concat(unsent.Entries, k.unsent.Entries)
	k.unsent.Entries = entries[max(0, len(entries)-maxUnsent/2):] // for the next partner
}

func (k *Keeper) send(ctx context.Context, relay string, c Copy) error {
	ctx, cancel := context.WithTimeout(ctx, copyWithin)
	defer cancel()
	c.Relay = k.config.Relay
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(c)
	if err == nil {
		_, err = k.Cluster.AskKeeper(ctx, relay, Request{Copy: data.Bytes()})
	}
	return err
}

// Answer serves another node's Request, or this one's.
func (k *Keeper) Answer(ctx context.Context, r Request) (Reply, error) {
	switch {
	case r.Copy != nil:
		return Reply{}, k.hold(r.Copy)
	case !r.Erase.IsZero():
		return Reply{}, k.eraseOwn(ctx, r.Room, r.Erase)
	case r.Read != nil:
		return k.readOwn(ctx, r.Room, *r.Read)
	default:
		return k.listOwn(ctx, r.Room)
	}
}

func (k *Keeper) hold(data []byte) error {
	if len(k.places()) == 0 {
		return errors.New("this node has neither an archive nor a data directory")
	}
	var c Copy
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&c); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, e := range c.Entries {
		if e.Sample != nil || e.Event != nil { // a later release may have other kinds
			k.add(c.Relay, e)
		}
	}
	for _, done := range c.Archived {
		if p := k.open[source{done.Room, c.Relay}]; p != nil {
			*p = *p.unpacked()
			if p.keepOnly(quality.Period{From: done.Until.Add(time.Millisecond), Until: p.Until}); p.size() == 0 {
				delete(k.open, source{done.Room, c.Relay})
			}
		}
	}
	return nil
}
