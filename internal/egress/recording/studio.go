package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// maxOrders videos may wait at one recorder.
	maxOrders = 100
	// A recorder that makes a video says so in the archive each claimSlot. Another begins only after two have passed without that.
	claimSlot = 30 * time.Second
	// failureLasts before a video is tried again.
	failureLasts = time.Minute
)

var errTooManyOrders = fmt.Errorf("%d videos are waiting to be made", maxOrders)

// studio makes videos one at a time, so that they leave the cores to running lessons.
type studio struct {
	exporter Exporter
	log      *slog.Logger
	// dir is in the spool's folder, which erasures wait for.
	dir    string
	orders chan video
	played played

	mu       sync.Mutex
	ordered  map[string]outcome // by folder
	making   string             // the room
	abandon  context.CancelFunc
	finished chan struct{}
}

// outcome is zero while a video waits.
type outcome struct {
	err error
	at  time.Time
}

func newStudio(a archive.Archive, ffmpeg, dir string, log *slog.Logger) *studio {
	return &studio{
		exporter: Exporter{Archive: a, FFmpeg: ffmpeg, Nice: true}, log: log, dir: dir,
		orders: make(chan video, maxOrders), ordered: map[string]outcome{}, played: played{folders: map[[2]string]found{}},
	}
}

// order has a video made, unless that has just failed.
func (s *studio) order(v video) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.ordered, func(_ string, o outcome) bool { return o.err != nil && time.Since(o.at) > failureLasts })
	if known, is := s.ordered[v.folder]; is {
		return known.err
	}
	select {
	case s.orders <- v:
		s.ordered[v.folder] = outcome{}
		return nil
	default:
		return errTooManyOrders
	}
}

func (s *studio) run(ctx context.Context, failed func(video, error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case v := <-s.orders:
			making, abandon := context.WithCancel(ctx)
			s.mu.Lock()
			s.making, s.abandon, s.finished = v.lesson.ID.Room, abandon, make(chan struct{})
			s.mu.Unlock()
			err := s.make(making, v)
			s.mu.Lock()
			if delete(s.ordered, v.folder); err != nil && making.Err() == nil {
				s.ordered[v.folder] = outcome{err, time.Now()}
				failed(v, err)
			}
			abandon()
			s.making = ""
			close(s.finished)
			s.mu.Unlock()
		}
	}
}

// stopFor returns once no video of a job's room is being made that began before the call. Later ones see the job's note.
func (s *studio) stopFor(ctx context.Context, j room.Job) error {
	s.mu.Lock()
	making, abandon, finished := s.making, s.abandon, s.finished
	s.mu.Unlock()
	if making != j.Room {
		return nil
	}
	abandon()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isCurrent reports whether a video is still what its lesson would give.
func (s *studio) isCurrent(ctx context.Context, v video) (bool, error) {
	now, err := findVideo(ctx, s.exporter.Archive, v.lesson.ID, v.member)
	if errors.Is(err, ErrNoRecording) || errors.Is(err, errUnfinished) {
		return false, nil
	}
	return err == nil && now.folder == v.folder, err
}

func (s *studio) make(ctx context.Context, v video) error {
	a := s.exporter.Archive
	if current, err := s.isCurrent(ctx, v); !current {
		return err
	}
	if _, err := v.open(ctx, a); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	cut, err := cutOf(ctx, a, v)
	if err != nil {
		return err
	}
	release, err := s.claim(ctx, v)
	if release == nil {
		return err
	}
	if _, err = v.open(ctx, a); errors.Is(err, errBroken) {
		err = cmp.Or(a.Withdraw(ctx, v.indexName()), fs.ErrNotExist)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = s.export(ctx, v, cut)
	}
	release()
	// An erasure may have passed its folder meanwhile, and an expiry waits for no recorder.
	tidying, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleWithin)
	defer cancel()
	current, unknown := s.isCurrent(tidying, v)
	if !current {
		unknown = cmp.Or(archive.Void(tidying, a, v.folder), unknown)
	}
	return cmp.Or(err, unknown)
}

func cutOf(ctx context.Context, a archive.Archive, v video) (Cut, error) {
	r, err := v.lesson.Read(ctx, a)
	cut := r.Whole()
	if err == nil && v.member != "" {
		cut, err = r.For(v.member)
	}
	if err == nil && !slices.ContainsFunc(cut.Tracks, func(t Track) bool { return len(t.Segments) > 0 }) {
		err = ErrNoRecording
	}
	return cut, err
}

// claim returns nil if another recorder is making the video, or has just tried.
func (s *studio) claim(ctx context.Context, v video) (release func(), err error) {
	a := s.exporter.Archive
	name := func(at time.Time) string { return fmt.Sprint(v.folder, "claim-", at.Truncate(claimSlot).Unix()) }
	now := time.Now()
	files, err := a.Files(ctx, v.folder)
	if err != nil || slices.ContainsFunc(files, func(f archive.File) bool { return f.Name == name(now.Add(-claimSlot)) }) {
		return nil, err
	}
	if err := a.Create(ctx, name(now), nil); errors.Is(err, fs.ErrExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var claiming sync.WaitGroup
	claiming.Go(func() {
		for wait.Sleep(ctx, claimSlot/2) {
			_ = archive.Ensure(ctx, a, name(time.Now()), nil) // or else two make it, and one is used
		}
	})
	return func() { cancel(); claiming.Wait() }, nil
}

func (s *studio) export(ctx context.Context, v video, cut Cut) error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(s.dir)
	path, exporter := filepath.Join(s.dir, "lesson.mp4"), s.exporter
	exporter.Undecodable = func(err error) { // the rest is still worth watching
		s.log.Warn("a link's video lacks something", "lesson", v.lesson.ID.String(), "error", err)
	}
	if err := exporter.Export(ctx, cut, path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return v.store(ctx, exporter.Archive, file)
}
