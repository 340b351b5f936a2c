package recording

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: a recorder takes no lesson until its spool is listed as a holder, and confirms a job only once it can add no file that the job voids.

const (
	// followEvery a recorder looks for work. Its claims tell it of a new job at once.
	followEvery = 20 * time.Second
	// quietWithin a session has begun another folder, and its last files are stored.
	quietWithin = 10 * time.Second
)

// registry asks any relay.
type registry struct{ *Service }

func (s registry) Work(ctx context.Context, h room.Holder) (work room.Work, err error) {
	err = s.askRelays(func(relay *apiclient.Client) (_ bool, err error) {
		work, err = relay.Work(ctx, h)
		return err == nil, err
	})
	s.heed(work.Counter.Last)
	return work, err
}

func (s registry) RecallSpools(ctx context.Context, markers []room.SpoolMarker) (spent []room.SpoolMarker, err error) {
	err = s.askRelays(func(relay *apiclient.Client) (_ bool, err error) {
		spent, err = relay.RecallSpools(ctx, markers)
		return err == nil, err
	})
	return spent, err
}

func (s registry) Confirm(ctx context.Context, id string, p room.Progress) error {
	return s.askRelays(func(relay *apiclient.Client) (bool, error) {
		err := relay.Confirm(ctx, id, p)
		return err == nil, err
	})
}

// forget takes a spool off the list, unless that proves to be another than this one has taken over. If it is not this one, this is its heir.
func (s *Service) forget(ctx context.Context, spool archive.Former, heir string) (isGone bool, err error) {
	err = s.askRelays(func(relay *apiclient.Client) (_ bool, err error) {
		if err = relay.ForgetOriginal(ctx, spool.ID, heir, spool.Copy, max(1, spool.Generation)); apiclient.CodeOf(err) == apiclient.CodeRelayAlive {
			return true, nil
		}
		isGone = unlessOlder(err) == nil
		return isGone, unlessOlder(err)
	})
	return isGone, err
}

// forgetFormers looks at each new one at once, and then now and again, since a restore may list it anew. It needs spoolsMu held.
func (s *Service) forgetFormers(ctx context.Context) error {
	var due []archive.Former
	for _, former := range s.spools.Formers {
		if _, known := s.formersDue[former]; !known && former.Copy != room.OwnFolder { // by then the relays no longer hear a recorder that has ended
			s.formersDue[former] = time.Now().Add(recorders.HeardAllAfter + time.Second)
		}
		if time.Now().After(s.formersDue[former]) {
			due = append(due, former)
		}
	}
	if len(due) == 0 || !s.enlisted.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	var list apiclient.HolderList
	err := s.askRelays(func(relay *apiclient.Client) (_ bool, err error) {
		list, err = relay.Holders(ctx)
		return err == nil, err
	})
	for _, former := range due {
		isGone := err == nil
		if isGone && slices.ContainsFunc(list.Holders, func(h room.Holder) bool { return h.ID == former.ID }) {
			isGone, err = s.forget(ctx, former, s.spools.Holder)
			s.learning.Wake()
		}
		if err == nil {
			s.spools.Settle(former, isGone)
			s.formersDue[former] = time.Now().Add(followEvery).Truncate(followEvery)
		}
	}
	return unlessOlder(err)
}

// heed takes the counter that a relay knows.
func (s *Service) heed(counter room.JobNumber) {
	if s.ledger.raise(counter) {
		s.learning.Wake()
	}
}

func (s *Service) spoolIsEmpty(ctx context.Context) bool {
	rooms, err := s.spools.Folders(ctx, archive.Rooms)
	return err == nil && len(rooms) == 0 && len(s.ledger.held()) == 0
}

func (s *Service) hasUnstored() bool {
	return slices.ContainsFunc(s.ledger.held(), func(held apiclient.HeldTake) bool { return held.Unstored })
}

func (s *Service) spoolHolding(ctx context.Context) archive.Holding {
	host, _ := os.Hostname() // it is only shown
	self := s.self.Load()
	spool := room.Holder{ID: self.holder, Kind: room.RecorderSpool, Host: host, Place: s.spoolDir, Spooled: s.hasUnstored()}
	if s.ledger.lastJob() == 0 {
		_ = s.askRelays(func(relay *apiclient.Client) (bool, error) { // or else the spool's registration fails too
			claims, err := relay.ClaimLessons(ctx, "", 0)
			s.heed(claims.Erasure)
			return claims.Erasure > 0, err
		})
	}
	if counter := s.ledger.lastJob(); s.spoolIsEmpty(ctx) {
		spool.Cursor = counter // so that it makes no job pending again
	}
	return archive.Holding{Registry: registry{s}, Holder: spool, Generation: self.generation, Apply: s.applyToSpool}
}

// learnJobs needs no archive, so one that hangs keeps no session in a void folder.
func (s *Service) learnJobs(ctx context.Context) error {
	h, work, err := s.register(ctx)
	jobs := work.Next().Unseen.Jobs
	for _, retry := range work.Next().Retries {
		jobs = append(jobs, retry.Job)
	}
	for _, j := range jobs {
		if h.Holder.With(work.Progress()).Owes(j) {
			s.ledger.learn(j)
		}
	}
	s.inSpool.Wake()
	s.inArchive.Wake()
	return unlessOlder(err)
}

func (s *Service) tendSpool(ctx context.Context) error {
	_, err := s.spoolHolding(ctx).CatchUp(ctx)
	if errors.Is(err, room.ErrClone) {
		s.learning.Wake()
		return nil
	}
	return err
}

func (s *Service) tendArchive(ctx context.Context) error {
	place, err := HoldingOf(registry{s}).At(ctx, s.Archive)
	if err == nil {
		_, err = place.CatchUp(ctx)
	}
	return err
}

func (s *Service) followJobs(ctx context.Context) {
	s.tasks.Go(func() { s.learning.Run(ctx, time.Hour, s.learnJobs) })
	warn := rate.Sometimes{Interval: time.Minute}
	for chore, round := range map[archive.Chore]func(context.Context) error{s.inSpool: s.tendSpool, s.inArchive: s.tendArchive} {
		s.tasks.Go(func() {
			chore.Run(ctx, followEvery, func(within context.Context) error {
				err := unlessOlder(round(within))
				if err != nil && ctx.Err() == nil {
					warn.Do(func() { s.Log.Warn("erasures will be applied later", "error", err) })
				}
				return err
			})
		})
	}
}

// HoldingOf applies jobs to the recordings of an archive, which archive.Holding.At must give it.
func HoldingOf(r archive.Registry) archive.Holding {
	return archive.Holding{Registry: r, Holder: room.Holder{Kind: room.RecordingsArchive}, Notes: archive.RecordingNotes, Apply: Apply}
}

// applyToSpool also purges the archive, since this recorder or the spool's last one may have written there after the others did so.
func (s *Service) applyToSpool(ctx context.Context, _ archive.Archive, j room.Job) error {
	s.ledger.learn(j)
	await := func(busy func(*entry) bool) error {
		ctx, cancel := context.WithTimeout(ctx, quietWithin)
		defer cancel()
		for len(s.ledger.voidedBy(j, busy)) > 0 {
			if !wait.Sleep(ctx, quietWithin/200) {
				return errors.New("files of the room are still being written")
			}
		}
		return nil
	}
	err := await(func(e *entry) bool { return e.live })
	err = cmp.Or(err, s.spools.Edit(func(disk archive.Archive) error { return purge(ctx, disk, j) }))
	err = cmp.Or(err, await(func(e *entry) bool { return e.writesWithout(j) }))
	for _, f := range s.ledger.voidedBy(j, func(e *entry) bool { return len(e.unchecked) > 0 }) {
		err = cmp.Or(err, s.ledger.review(ctx, f))
	}
	// What only these keys forbid is the archive's own to confirm. A locked file is not, since it may have come after the archive's word.
	if failed := Apply(ctx, s.Archive, j); j.Member == "" || !errors.Is(failed, fs.ErrPermission) {
		err = cmp.Or(err, failed)
	}
	if err = cmp.Or(err, s.studio.stopFor(ctx, j)); err == nil {
		s.ledger.applied(j)
	}
	return err
}

// renew gives a session whose folder is void another, and says by which jobs.
func (s *Service) renew(f folder) (next folder, jobs room.Jobs) {
	if jobs = s.ledger.voiding(f); len(jobs) == 0 {
		return f, nil
	}
	return s.ledger.begin(f.takeID, f.lesson, f.created), jobs
}

// unlessOlder passes over a relay of version 0.6, which has no holders and makes no job.
func unlessOlder(err error) error {
	if apiclient.CodeOf(err) == apiclient.CodeNotFound {
		return nil
	}
	return err
}
