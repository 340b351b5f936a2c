package recording

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// flushEvery is the most that is only in memory. It leaves 3 s of the 5 that a death may lose to the upload and the successor.
	flushEvery = 2 * time.Second
	// maxStoring bounds the memory of a lesson whose archive and disk both hang: over 10 s of a full room's files.
	maxStoring = 64 << 20
	// fileWeight is what any file that waits takes beside its data.
	fileWeight = 16 << 10
	// aloneFor is just over the time after which a lesson has ended.
	aloneFor = room.LeaveAfter + time.Second/2
)

// Config says which lesson to record, and where to.
type Config struct {
	Room  string
	URLs  []string
	Token string
	TLS   *tls.Config
	Spool *archive.Spool
	// Told reports whether someone knows of the recording. Nothing is stored of anyone else, not even their name.
	// It is asked at each change of the roster, and must not block.
	Told func(client.Person) bool
	// OnLoss, unless nil, is called for each file that could not be kept. It must not block.
	OnLoss func()
	Log    *slog.Logger

	// A Service gives these.
	folder folder
	renew  func(folder) (folder, room.Jobs)
	// ended is called once for each folder, when all of its files are stored.
	ended func(folder)
}

// Stats counts what one session did.
type Stats struct {
	Files, Bytes uint64 // that the archive or the spool took
	FilesLost    uint64 // that neither did
	// Frames that were dropped: of those who had not been told, of a video that waited for a keyframe, and of a track that made too many files.
	FramesNotTold, FramesUnusable, FramesOverLimit uint64
}

type recorder struct {
	Config
	ending  sync.WaitGroup  // folders
	filling *sync.WaitGroup // the present folder's files; under mu
	warn    rate.Sometimes
	company bool // on the roster; only for the goroutine that polls

	mu      sync.Mutex
	session session
	pending int // bytes
	flushed time.Time
	stats   Stats
}

// Record joins a lesson and records it, until it is over, ctx ends or a relay refuses. It returns once all is stored.
func Record(ctx context.Context, config Config) (Stats, error) {
	if config.Room == "" || config.Spool == nil || config.Told == nil {
		return Stats{}, errors.New("a recorder needs a Room, a Spool and Told")
	}
	r := newRecorder(config)
	sockets := &network{lacksScreen: func(member string) { r.locked(func(now time.Time) { r.session.lackScreen(now, member) }) }}
	lesson, err := client.New(client.Config{
		URLs: config.URLs, Token: config.Token, TLS: config.TLS, MoreSources: true,
		OnFrame:  func(f *client.Frame) { r.locked(func(time.Time) { r.session.add(f) }) },
		OnPeople: r.onPeople, OnStatus: r.onStatus,
	}, sockets)
	if err != nil {
		r.finish()
		return Stats{}, err
	}
	r.session.askForKeyframe = func(id trackID) { _ = lesson.RequestKeyframe(id.member, id.source) } // it is a video
	defer context.AfterFunc(ctx, lesson.Leave)()
	for accompanied := time.Now(); lesson.Status() != client.Closed; {
		if r.company && lesson.Status() == client.Connected {
			accompanied = time.Now()
		} else if time.Since(accompanied) > aloneFor {
			lesson.Leave()
		}
		sockets.poll(lesson)
		r.locked(r.flushIfDue)
	}
	r.locked(r.session.end)
	lesson.Close()
	r.finish()
	r.stats.FramesNotTold, r.stats.FramesUnusable, r.stats.FramesOverLimit = r.session.notTold, r.session.unusable, r.session.overLimit
	if lesson.Err() == nil && !r.session.joined() {
		return r.stats, errors.New("the recorder reached no relay")
	}
	return r.stats, lesson.Err()
}

func newRecorder(config Config) *recorder {
	now := time.Now()
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.renew == nil {
		config.folder, config.ended = newFolder(takeID{room: config.Room}, 0, 0, 0, now), func(folder) {}
		config.renew = func(f folder) (folder, room.Jobs) { return f, nil }
	}
	r := &recorder{Config: config, warn: rate.Sometimes{Interval: time.Minute}, session: newSession(config.folder, now), flushed: now, filling: &sync.WaitGroup{}}
	r.session.store = r.store
	return r
}

// flushIfDue also leaves a folder that an erasure has voided.
func (r *recorder) flushIfDue(now time.Time) {
	if next, jobs := r.renew(r.folder); len(jobs) > 0 {
		r.session.moveTo(now, next, jobs)
		r.endFolder()
		r.folder, r.flushed = next, now
	} else if now.Sub(r.flushed) >= flushEvery-pollEvery {
		r.flushed = now
		r.session.flush(now)
	}
}

func (r *recorder) endFolder() {
	f, files := r.folder, r.filling
	r.filling = &sync.WaitGroup{}
	r.ending.Go(func() {
		files.Wait()
		r.ended(f)
	})
}

// finish returns once all is stored.
func (r *recorder) finish() {
	r.mu.Lock()
	r.endFolder()
	r.mu.Unlock()
	r.ending.Wait()
}

func (r *recorder) locked(do func(now time.Time)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.session.running(now)
	do(now)
}

func (r *recorder) onPeople(people []client.Person) {
	r.company = len(people) > 0
	told, arrived := []person{}, time.Now()
	for _, p := range people {
		if r.Told(p) {
			each := person{Member: p.Member, Name: p.Name, Role: room.Role(p.Role)}
			if p.UnheardMS > 0 {
				each.Unheard = r.session.millis(arrived) - p.UnheardMS
			}
			for _, t := range p.Tracks.All() {
				if t.Sending {
					each.Sending = append(each.Sending, t.ID)
				}
			}
			told = append(told, each)
		}
	}
	r.locked(func(now time.Time) { r.session.note(now, func(s *state) { s.People = told }) })
}

func (r *recorder) onStatus(status client.Status) {
	if status != client.Closed {
		r.locked(func(now time.Time) { r.session.note(now, func(s *state) { s.Connected = status == client.Connected }) })
	}
}

// store is called under the lock.
func (r *recorder) store(f file) {
	if r.pending >= maxStoring {
		r.lose(f, errors.New("too many files wait for the archive and the disk"))
		return
	}
	r.pending += f.size + fileWeight
	r.filling.Go(func() {
		data, err := f.encode()
		if err == nil {
			err = r.Spool.Put(f.name, data)
		}
		r.locked(func(time.Time) {
			if r.pending -= f.size + fileWeight; err != nil {
				r.lose(f, err)
			} else {
				r.stats.Files, r.stats.Bytes = r.stats.Files+1, r.stats.Bytes+uint64(len(data))
			}
		})
	})
}

func (r *recorder) lose(f file, err error) {
	r.stats.FilesLost++
	if f.lost(); r.OnLoss != nil {
		r.OnLoss()
	}
	r.warn.Do(func() {
		r.Log.Error("part of a recording is lost", "room", r.Room, "files", r.stats.FilesLost, "error", err)
	})
}
