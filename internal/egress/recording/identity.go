package recording

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// identity is a recorder's, until its spool proves to be a clone.
type identity struct {
	name, holder string
	generation   *archive.Generation
	// listedAs is the first generation of this process that the store has noted, or zero. A node of release 0.7 notes none.
	listedAs atomic.Int64
	markedAt time.Time // for markSpool alone
}

// identify needs spoolsMu held, once the service runs.
func (s *Service) identify() {
	s.self.Store(&identity{name: s.spools.Label().Recorder, holder: s.spools.Holder, generation: archive.NewGeneration(s.spools.Generation)})
}

// mustAdvance spares the store the writes of an idle recorder, whose clones lack nothing.
func (s *Service) mustAdvance() bool {
	return s.saidSpooled.Load() != s.hasUnstored() || len(s.ledger.held()) > 0 && s.self.Load().generation.IsDue()
}

// register lists the spool, under a new ID if it is a clone. Calls must not overlap.
func (s *Service) register(ctx context.Context) (h archive.Holding, work room.Work, err error) {
	self := s.self.Load()
	if h = s.spoolHolding(ctx); self.listedAs.Load() != 0 && !s.mustAdvance() {
		work, err = h.Register(ctx)
	} else if work, err = h.Advance(ctx, s.noteGeneration); unlessOlder(err) == nil {
		s.saidSpooled.Store(h.Holder.Spooled)
		s.enlisted.Store(true)
		self.listedAs.CompareAndSwap(0, int64(work.Generation))
	}
	if !errors.Is(err, room.ErrClone) {
		return h, work, err
	}
	s.Log.Warn("this spool is an earlier copy of another, for which erasures wait until it returns or is forgotten", "holder", self.holder)
	s.enlisted.Store(false)
	s.spoolsMu.Lock()
	_ = s.spools.Disown() // tendSpools writes it again, and tells
	s.identify()
	s.spoolsMu.Unlock()
	return s.register(ctx)
}

func (s *Service) noteGeneration(generation room.Millis) error {
	s.spoolsMu.Lock()
	defer s.spoolsMu.Unlock()
	return s.spools.NoteGeneration(generation)
}

// markSpool looks again now and then, since the archive may move, and a running spool may be forgotten.
func (s *Service) markSpool(ctx context.Context) error {
	self := s.self.Load()
	since := room.Millis(self.listedAs.Load())
	if since == 0 || time.Since(self.markedAt) < followEvery {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	err := archive.MarkSpool(ctx, s.Archive, room.SpoolMarker{ID: self.holder, Generation: since})
	if err == nil {
		self.markedAt = time.Now()
	}
	return err
}

// recallEvery spent markers are removed, so that a rebuilt store does not wait for spools that its predecessor had forgotten.
const recallEvery = time.Minute

func (s *Service) recallSpools(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recallEvery)
	defer cancel()
	if !s.enlisted.Load() {
		return nil
	}
	h, err := HoldingOf(registry{s}).At(ctx, s.Archive)
	if err != nil {
		return err
	}
	return h.RecallSpools(ctx)
}

// leaveHolders is for an empty spool. Erasures would otherwise wait for the next recorder there.
func (s *Service) leaveHolders(ctx context.Context) {
	self := s.self.Load()
	if isGone, _ := s.forget(ctx, archive.Former{ID: self.holder, Generation: self.generation.Count()}, ""); isGone {
		_ = archive.MarkSpool(ctx, s.Archive, room.SpoolMarker{ID: self.holder}) // or else the next erasure does
	}
}
