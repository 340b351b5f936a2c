package report

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// copyEvery and a sample's length are what a relay's death takes from a report.
	copyEvery, copyWithin = time.Second, 2 * time.Second
	// A relay looks for a better partner this often, and sooner while it has none.
	reviewEvery, searchEvery = 30 * time.Second, 2 * time.Second
	// A partner writes what it has of a relay that has sent nothing for silentFor, since its memory may hold the only copy.
	silentFor = 5 * time.Second
	// maxUnsent is 20 s of a full relay's entries.
	maxUnsent = 20_000
)

// Request is one node's call to another's Keeper. With only a Room, it asks for the names of that room's parts.
type Request struct {
	// Copy is a Copy in gob, which takes a third of JSON's time and bytes.
	Copy []byte `json:"copy,omitempty"`

	Room string          `json:"room,omitempty"`
	Read *quality.Period `json:"read,omitempty"`
	// From lets the answer leave out the parts that began earlier. Releases have sent both a name and a time under the key "from".
	From time.Time `json:"since,omitzero"`
	// Job has the relay learn of that one, which is for Room.
	Job room.JobNumber `json:"job,omitempty"`
	// Erase is refused, so that an earlier release does not take its erasure for done.
	Erase time.Time `json:"erase,omitzero"`

	// Offer asks which of some files the relay has on its disk, once it has written those in Give.
	Offer []string          `json:"offer,omitempty"`
	Give  map[string][]byte `json:"give,omitempty"`
}

// Reply answers a Request.
type Reply struct {
	Names []string `json:"names,omitempty"`
	Erased
	Parts map[string][]byte `json:"parts,omitempty"`
	// Archive is the ID of the place that the relay has, beside Names.
	Archive string `json:"archive,omitempty"`
	// Removed has the days of which its disk was too full to keep all.
	Removed []string `json:"removed,omitempty"`
	// Process answers a Copy, which is lost when that process ends.
	Process string `json:"process,omitempty"`
	// Takes answers an Offer, if the relay keeps reports on a disk and is not leaving.
	Takes bool `json:"takes,omitempty"`
}

// Copy is what a relay has added and archived since its last one.
type Copy struct {
	Relay, Process string
	Entries        []quality.Entry
	Archived       []Archived
	// Placeless says that the relay has neither an archive nor a disk.
	Placeless bool
}

// Archived says that the entries that this process made for a room up to a time need no copy any more.
type Archived struct {
	Room  string
	Until time.Time
	// These are its part's.
	Lesson  room.Millis
	Erasure room.JobNumber
}

type partner struct {
	name     string
	reviewAt time.Time
}

func (k *Keeper) copy(ctx context.Context) {
	if now := time.Now(); now.After(k.partner.reviewAt) {
		relays := k.Cluster.Partners()
		if i := slices.IndexFunc(relays, func(relay string) bool { return k.send(ctx, relay, Copy{}) == nil }); i >= 0 {
			k.partner = partner{relays[i], now.Add(reviewEvery)}
		} else {
			k.partner = partner{reviewAt: now.Add(searchEvery)}
			k.noteHolder("")
		}
	}
	k.mu.Lock()
	unsent, relies := k.unsent, k.reliesOnPartner()
	k.unsent = Copy{}
	k.mu.Unlock()
	if k.partner.name != "" {
		if len(unsent.Entries)+len(unsent.Archived) == 0 && !relies || k.send(ctx, k.partner.name, unsent) == nil {
			return
		}
		k.partner = partner{}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	entries := slices.Concat(unsent.Entries, k.unsent.Entries)
	k.unsent.Entries = entries[max(0, len(entries)-maxUnsent/2):] // for the next partner
	k.uncopied = k.uncopied || len(entries) > maxUnsent/2
}

// reliesOnPartner reports whether any of this relay's entries is unwritten. Even an empty Copy then shows each that the other lives. It needs mu held.
func (k *Keeper) reliesOnPartner() bool {
	for from := range k.open {
		if from.process == k.process {
			return true
		}
	}
	return slices.ContainsFunc(k.sealed, func(p *part) bool { return p.Relay == k.config.Relay && !k.isOld(p) })
}

// noteHolder takes the process that gets this relay's copies now, if any. What that lacks is sealed, and so goes to the archive or to two disks at once.
func (k *Keeper) noteHolder(holder string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	lacks := k.holder != "" && k.holder != holder || k.uncopied && holder != ""
	if k.holder = holder; !lacks {
		return
	}
	k.uncopied = false
	for key, p := range k.open {
		if p.Relay == k.config.Relay {
			delete(k.open, key)
			k.sealed = append(k.sealed, p)
		}
	}
	for _, p := range k.sealed {
		if k.config.Archive == nil && p.Relay == k.config.Relay && !k.isOld(p) && !slices.Contains(k.unshared, p) {
			k.unshared = append(k.unshared, p)
		}
	}
}

func (k *Keeper) send(ctx context.Context, relay string, c Copy) error {
	ctx, cancel := context.WithTimeout(ctx, copyWithin)
	defer cancel()
	c.Relay, c.Process, c.Placeless = k.config.Relay, k.process, len(k.places()) == 0
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(c); err != nil {
		return err
	}
	reply, err := k.Cluster.AskKeeper(ctx, relay, Request{Copy: data.Bytes()})
	if err == nil {
		k.noteHolder(relay + " " + reply.Process)
	}
	return err
}

// Answer serves another node's Request, or this one's.
func (k *Keeper) Answer(ctx context.Context, r Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	switch {
	case r.Copy != nil:
		return Reply{Process: k.process}, k.hold(r.Copy)
	case r.Offer != nil:
		return k.take(ctx, r)
	case !r.Erase.IsZero():
		return Reply{}, room.Erasing.Check(room.Erasing.Since - 1)
	case r.Job != 0:
		return Reply{}, k.onJob(ctx, r)
	case r.Read != nil:
		return k.readOwn(ctx, r)
	default:
		return k.listOwn(ctx, r)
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
	if k.stopping.Load() {
		return errors.New("this node is stopping")
	}
	k.heard[c.Process] = time.Now()
	for _, e := range c.Entries {
		if e.Sample != nil || e.Event != nil { // a later release may have other kinds
			k.add(source{e.Room, c.Relay, c.Process, c.Placeless, room.Millis(e.Lesson), room.JobNumber(e.Erasure)}, e)
		}
	}
	for _, done := range c.Archived {
		from := source{done.Room, c.Relay, c.Process, c.Placeless, done.Lesson, done.Erasure}
		if p := k.open[from]; p != nil {
			*p = *p.unpacked()
			if p.keepOnly(quality.Period{From: done.Until.Add(time.Millisecond), Until: p.Until}); p.size() == 0 {
				delete(k.open, from)
			}
		}
	}
	return nil
}
