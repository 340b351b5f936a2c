package report

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: a part carries the counter that its relay knew at its first entry, and gets no entry once the relay knows of a job that voids it.

const (
	// followEvery a relay looks for jobs of which nobody has told it.
	followEvery = 10 * time.Second
	// helpAfter a relay is told of a job, it applies that to the archive too. By then the node that told it has, if it can.
	helpAfter = time.Second
	// remembersFor outlasts a silent member's connection.
	remembersFor = 10 * time.Minute
)

// learned is a job, and when this relay came to know of it.
type learned struct {
	room.Job
	at time.Time
}

// writing is a write that may yet leave a file which a later job voids.
type writing struct {
	place archive.Archive
	room  string
	knew  room.JobNumber
}

var errWriting = errors.New("a report of the room is still being written")

// learn reads the jobs up to a number, or else up to the present.
func (k *Keeper) learn(ctx context.Context, upTo room.JobNumber) error {
	_, err := archive.InTurn(ctx, k.learning, func() (Reply, error) {
		var jobs room.Jobs
		for k.Counter() < upTo {
			work, err := k.Registry.JobsAfter(ctx, max(k.Counter(), jobs.Last()))
			if err != nil {
				return Reply{}, err
			}
			if jobs = append(jobs, work.Jobs...); !work.More || len(work.Jobs) == 0 {
				k.namedSince.Store(int64(work.Counter.Since))
				k.know(jobs, work.Counter.Last, work.Counter.Dropped)
				break
			}
		}
		return Reply{}, nil
	})
	return err
}

// Counter is the number up to which this relay knows every job.
func (k *Keeper) Counter() room.JobNumber { return room.JobNumber(k.counter.Load()) }

func (k *Keeper) know(jobs room.Jobs, counter, dropped room.JobNumber) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.Counter() == 0 { // what this process has heard so far came after the jobs that it finds at its start
		k.restamp(counter)
	}
	for _, j := range jobs {
		if !slices.ContainsFunc(k.jobs[j.Room], func(l learned) bool { return l.Number == j.Number }) {
			k.jobs[j.Room] = append(k.jobs[j.Room], learned{j, time.Now()})
			k.drafted.learn(j)
		}
	}
	for key, p := range k.open {
		if len(jobs) > 0 && k.erasedLocked(key.room).voids(p.stamp(), p.Period) {
			delete(k.open, key)
			k.sealed = append(k.sealed, p)
		}
	}
	if dropped > k.droppedJobs {
		for id := range k.jobs {
			k.jobs[id] = slices.DeleteFunc(k.jobs[id], func(l learned) bool { return l.Number <= dropped && time.Since(l.at) > time.Hour })
		}
		maps.DeleteFunc(k.jobs, func(_ string, left []learned) bool { return len(left) == 0 })
		k.droppedJobs = dropped
	}
	maps.DeleteFunc(k.moves, func(_ memberOf, move quality.Entry) bool {
		return k.config.Now().Sub(move.Event.Time).Abs() > remembersFor
	})
	k.counter.Store(int64(max(k.Counter(), counter)))
}

func (k *Keeper) restamp(counter room.JobNumber) {
	k.firstCounter = counter
	for key, p := range k.open {
		if key.process == k.process {
			p.Erasure = counter
		}
	}
	for i := range k.unsent.Entries {
		k.unsent.Entries[i].Erasure = int64(counter)
	}
}

func (k *Keeper) erased(id string) Erased {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.erasedLocked(id)
}

func (k *Keeper) erasedLocked(id string) Erased {
	e := Erased{Until: k.dated[id]}
	for _, l := range k.jobs[id] {
		e.Jobs = append(e.Jobs, l.Job)
	}
	return e
}

// isErased reports whether an entry's member has not been heard since a job took them. It needs mu held.
func (k *Keeper) isErased(e quality.Entry) bool {
	return e.Unheard > 0 && slices.ContainsFunc(k.jobs[e.Room], func(l learned) bool {
		return time.Since(l.at) <= e.Unheard && l.Takes(e.Person.ID) && l.Voids(room.Stamp{Room: e.Room, Lesson: room.Millis(e.Lesson)})
	})
}

// passMove holds a move back until its member proves to have outlasted an erasure, and then returns it. It needs mu held.
func (k *Keeper) passMove(e quality.Entry) (move quality.Entry, ok bool) {
	who := memberOf{e.Room, e.Person.ID}
	if !k.isErased(e) {
		move, ok = k.moves[who]
		delete(k.moves, who)
	} else if e.Event != nil && e.Event.Type == quality.Moved {
		e.Unheard = 0
		k.moves[who] = e
	}
	return move, ok
}

// begin notes a write until end is called.
func (k *Keeper) begin(place archive.Archive, id string) (end func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	w := &writing{place, id, k.Counter()}
	k.writing[w] = true
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.writing, w)
	}
}

func (k *Keeper) isWriting(which func(*writing) bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(k.writing)), which)
}

// heed returns nil once this relay knows of a job, and no write that began before that is under way.
func (k *Keeper) heed(ctx context.Context, id string, number room.JobNumber) error {
	if err := k.learn(ctx, number); err != nil {
		return err
	} else if k.Counter() < number {
		return errors.New("this relay's store has no such job")
	} else if k.isWriting(func(w *writing) bool { return w.room == id && w.knew < number }) {
		return errWriting
	}
	return nil
}

// Spread tells every running relay of a job, and names those that may still have the room's reports in memory.
// One that is paused or cut off finds the archive's note when it writes, or else is a holder.
func (k *Keeper) Spread(ctx context.Context, j room.Job) (behind []string, err error) {
	k.archiveChore.Wake()
	alive, _, err := k.Cluster.Living(ctx)
	if err != nil {
		return nil, err
	}
	g := &gathered{}
	k.askRelays(ctx, g, append(alive, k.config.Relay), Request{Room: j.Room, Job: j.Number})
	return slices.Sorted(slices.Values(g.missing)), nil
}

func (k *Keeper) onJob(ctx context.Context, r Request) error {
	k.diskChore.Wake()
	time.AfterFunc(helpAfter, k.archiveChore.Wake)
	return k.heed(ctx, r.Room, r.Job)
}

// followJobs raises the counter to the time once, so that a store which has gone back gives no number twice.
func (k *Keeper) followJobs(ctx context.Context) {
	raised := false
	archive.NewChore().Run(ctx, followEvery, func(ctx context.Context) (err error) {
		if !raised {
			_, err = k.Registry.RaiseCounter(ctx, room.JobCounter{Last: room.JobNumber(k.config.Now().UnixMilli())})
			raised = err == nil
		}
		return cmp.Or(k.learn(ctx, room.MaxJobNumber), err)
	})
}
