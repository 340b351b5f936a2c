package recording

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// restAfterLoss leaves lessons to recorders that can store them. If there is none, the relays raise their alert.
	restAfterLoss = 15 * time.Second
	spoolsEvery   = time.Second
	expireEvery   = time.Hour
	// farewellWithin bounds what a recorder still does once it has been stopped, and its files are stored.
	farewellWithin = 2 * time.Second
)

// Service records the lessons that relays offer it. Any number may serve one cluster. See journal/recording.md.
type Service struct {
	Credentials
	// Reread returns the credentials as they now are. Any goroutine may call it.
	Reread func() (Credentials, error)
	// Follows has it look for the archive wherever the relays' setting comes to be.
	Follows bool
	// OtherSpools, unless nil, lists more directories in which recorders may have left files for this archive.
	OtherSpools func() []string
	// Location is where Archive was opened. From Open on, that takes calls only while the cluster names it.
	Location   string
	Archive    archive.Archive
	MaxLessons int
	// Keep, unless zero, is the age at which recordings are removed.
	Keep time.Duration
	// FFmpeg makes the videos of Links.
	FFmpeg string
	Log    *slog.Logger

	self     atomic.Pointer[identity]
	ledger   *ledger
	record   func(context.Context, Config) (Stats, error)
	tasks    sync.WaitGroup
	stop     context.CancelFunc
	holdings atomic.Pointer[apiclient.Holdings] // another only when they have changed
	bound    *archive.Bound

	studio      *studio
	linkWarning rate.Sometimes

	spoolsMu                     sync.Mutex
	spools                       *archive.Spools
	formersDue                   map[archive.Former]time.Time
	spoolDir                     string
	enlisted                     atomic.Bool // the spool, as a holder
	learning, inSpool, inArchive archive.Chore
	// saidSpooled is as the spool was when its generation last advanced.
	saidSpooled atomic.Bool

	mu                 sync.Mutex
	listed             []string                     // relays' URLs, as one last gave them
	relays             map[string]*apiclient.Client // that are asked, by URL; nil while one does not answer
	archives           map[string]string            // that those name
	lessons            map[string]*lessonInHand     // by room
	prompt             map[takeID]time.Time
	replaced           []string
	answeredAt, lostAt time.Time
	failure            error
}

type lessonInHand struct {
	take int64
	stop context.CancelFunc
}

// Open must come before Run. It locks one of the spools in a directory, and returns that one's.
func (s *Service) Open(spools string, limit int64) (dir string, err error) {
	s.bound = archive.Bind(archive.Binding{Kind: room.RecordingsArchive, Archive: s.Archive, Location: s.Location, Offer: s.offerArchive, Log: s.Log})
	s.Archive, s.ledger, s.record = s.bound, newLedger(s.bound), Record
	s.relays, s.lessons, s.prompt = map[string]*apiclient.Client{}, map[string]*lessonInHand{}, map[takeID]time.Time{}
	s.archives = map[string]string{}
	ctx, cancel := context.WithTimeout(context.Background(), callWithin)
	defer cancel()
	_ = s.bound.Check(ctx) // Run goes on trying, and tells
	id, _ := s.bound.Identity()
	label := archive.Label{Recorder: rand.Text(), Place: archive.PlaceOf(s.Location), Archive: id, URL: s.API.URL}
	if s.spools, err = archive.OpenSpools(s.ledger, spools, label, limit, s.Log); err != nil {
		return "", err
	}
	if archive.IsDirectory(s.bound.Archive, s.spools.Dir()) {
		return "", errors.Join(archive.ErrOwnSpool, s.spools.Close())
	}
	s.spoolDir, s.formersDue = s.spools.Dir(), map[archive.Former]time.Time{}
	s.identify()
	s.learning, s.inSpool, s.inArchive = archive.NewChore(), archive.NewChore(), archive.NewChore()
	s.studio, s.linkWarning.Interval = newStudio(s.Archive, s.FFmpeg, filepath.Join(s.spoolDir, archive.Scratch), s.Log), time.Minute
	return s.spoolDir, nil
}

// Run returns once ctx has ended or the cluster refuses this recorder, and all that was recorded is in the archive or the spool.
func (s *Service) Run(ctx context.Context) error {
	ctx, s.stop = context.WithCancel(ctx)
	defer s.stop()
	_ = s.tendSpools(ctx) // before any announcement; its chore tells
	s.tasks.Go(func() { s.spools.Run(ctx) })
	s.follow(ctx, nil)
	go s.bound.Run(ctx) // a file system may hang
	s.followJobs(ctx)
	s.tasks.Go(func() {
		s.studio.run(ctx, func(v video, err error) {
			s.Log.Warn("a link has no video", "lesson", v.lesson.ID.String(), "error", err)
		})
	})
	s.chore(ctx, spoolsEvery, s.tendSpools, "a spool cannot be taken over")
	s.chore(ctx, spoolsEvery, s.markSpool, "the archive does not show this spool")
	s.chore(ctx, recallEvery, s.recallSpools, "the archive's list of spools cannot be checked")
	s.chore(ctx, flushEvery, s.ledger.reviewAll, "the archive cannot be checked for erasures")
	s.chore(ctx, promptEvery, s.announcePromptly, "a recording will be announced later")
	s.chore(ctx, leftoversEvery, s.announceLeftovers, "a recording will be announced later")
	if s.Keep > 0 {
		s.chore(ctx, expireEvery, s.expire, "not all old recordings could be removed")
	}
	s.tasks.Wait()
	s.farewell(context.WithoutCancel(ctx))
	return errors.Join(s.failure, s.spools.Close())
}

// chore does something at once, and then again after each pause, until ctx ends.
func (s *Service) chore(ctx context.Context, pause time.Duration, do func(context.Context) error, failure string) {
	s.tasks.Go(func() {
		warn := rate.Sometimes{Interval: time.Minute}
		for ok := true; ok; ok = wait.Sleep(ctx, pause) {
			if err := do(ctx); err != nil && ctx.Err() == nil {
				warn.Do(func() { s.Log.Warn(failure, "error", err) })
			}
		}
	})
}

// farewell tells the relays what this recorder leaves in its spool, so that they wait for that and for nothing else.
func (s *Service) farewell(ctx context.Context) {
	reviewing, cancel := context.WithTimeout(ctx, farewellWithin/2)
	defer cancel()
	_, _ = s.ledger.reviewAll(reviewing), s.takeStock(ctx) // whoever announces a take checks it again
	ctx, cancel = context.WithTimeout(ctx, farewellWithin/2)
	defer cancel()
	for _, relay := range s.answering() {
		s.tasks.Go(func() { _ = relay.ReportHoldings(ctx, s.self.Load().name, *s.holdings.Load()) }) // or else the last report lapses
	}
	if s.spoolIsEmpty(ctx) {
		s.leaveHolders(ctx)
	}
	s.tasks.Wait()
	if left := s.spools.Bytes(); left > 0 {
		s.Log.Warn("the spool is not empty: another recorder on this machine uploads it", "bytes", left)
	}
}

func (s *Service) tendSpools(ctx context.Context) error {
	s.spoolsMu.Lock()
	defer s.spoolsMu.Unlock()
	var others []string
	if s.OtherSpools != nil {
		others = s.OtherSpools()
	}
	id, all := s.bound.Identity()
	return errors.Join(s.spools.Identified(id, all...), s.spools.Adopt(others...), s.takeStock(ctx), s.forgetFormers(ctx))
}

// takeStock works out the holdings from what is in the spool. It needs spoolsMu held.
func (s *Service) takeStock(ctx context.Context) error {
	listedAt := time.Now()
	rooms, err := s.spools.Folders(ctx, archive.Rooms)
	var spooled []string
	for _, room := range rooms {
		some, failed := s.spools.Folders(ctx, recordingsFolder(archive.RoomOf(room)))
		spooled, err = append(spooled, some...), errors.Join(err, failed)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		for _, f := range s.ledger.release(spooled, listedAt) {
			s.prompt[f.takeID] = time.Now().Add(promptFor)
		}
		s.replaced = slices.Clone(s.spools.Replaced)
	}
	if s.publish(); s.enlisted.Load() && s.mustAdvance() {
		s.learning.Wake()
	}
	return err
}

// publish has the relays told of a change in the holdings. It needs mu held.
func (s *Service) publish() {
	if now := (&apiclient.Holdings{Takes: s.ledger.held(), Replaces: s.replaced, Archive: s.bound.PlaceID()}); !reflect.DeepEqual(now, s.holdings.Load()) {
		s.holdings.Store(now)
	}
}

// start leaves alone a take that it has. Its client is then on its way back.
func (s *Service) start(ctx context.Context, claim apiclient.Claim, trust *tls.Config) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch earlier := s.lessons[claim.Room]; {
	case earlier != nil && claim.Take > earlier.take:
		earlier.stop()
	case earlier != nil || len(s.lessons) >= s.MaxLessons:
		return
	}
	ctx, stop := context.WithCancel(ctx)
	lesson, f := &lessonInHand{claim.Take, stop}, s.ledger.begin(takeID{claim.Room, claim.Take}, claim.Lesson, claim.Created)
	s.lessons[claim.Room] = lesson
	s.publish()
	joined := sync.OnceFunc(func() { s.tasks.Go(func() { s.markAhead(ctx, f) }) })
	s.tasks.Go(func() {
		defer stop()
		s.Log.Info("recording", "room", claim.Room)
		stats, err := s.record(ctx, Config{
			Room: claim.Room, URLs: claim.URLs, Token: claim.Token, TLS: trust, Spool: s.spools.Spool, Log: s.Log, OnLoss: stop,
			Told:   func(p client.Person) bool { joined(); return p.State.Told },
			folder: f, renew: s.renew, ended: s.ledger.end,
		})
		s.Log.Info("stopped recording", "room", claim.Room, "files", stats.Files, "files_lost", stats.FilesLost, "frames_over_limit", stats.FramesOverLimit, "reason", err)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.lessons[claim.Room] == lesson {
			delete(s.lessons, claim.Room)
		}
		if stats.FilesLost > 0 {
			s.lostAt = time.Now()
		}
	})
}

// markAhead spares a session's first files two round trips of their time for a direct write.
func (s *Service) markAhead(ctx context.Context, f folder) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushEvery)
	defer cancel()
	_ = s.ledger.prepare(ctx, f) // each file tries again
}

// expire goes by the earliest of this machine's clock and some relays', so that no one clock can remove a recording early.
func (s *Service) expire(ctx context.Context) error {
	times := []time.Time{time.Now()}
	err := s.askRelays(func(relay *apiclient.Client) (bool, error) {
		claims, err := relay.ClaimLessons(ctx, "", 0)
		if !claims.Time.IsZero() {
			times = append(times, claims.Passed())
		}
		return len(times) > witnesses, err
	})
	if len(times) == 1 {
		return errors.Join(errors.New("no relay has confirmed the time"), err)
	}
	files, err := Expire(ctx, s.Archive, slices.MinFunc(times, time.Time.Compare).Add(-s.Keep))
	if files > 0 {
		s.Log.Info("removed old recordings", "files", files)
	}
	return err
}
