package recording

import (
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// Each relay is asked for claimAtOnce lessons each claimEvery. So few spread a dead recorder's lessons over the others.
	claimEvery, claimAtOnce = 250 * time.Millisecond, 25
	callWithin              = 3 * time.Second
	// restAfterLoss leaves lessons to recorders that can store them. If there is none, the relays raise their alert.
	restAfterLoss = 15 * time.Second
	expireEvery   = time.Hour
)

// Service records the lessons that relays offer it. Any number may serve one cluster. See journal/recording.md.
type Service struct {
	API *apiclient.Client
	TLS *tls.Config
	// Location is where Archive was opened.
	Location   string
	Archive    archive.Archive
	Spool      *archive.Spool
	MaxLessons int
	// Keep, unless zero, is the age at which recordings are removed.
	Keep time.Duration
	Log  *slog.Logger

	tasks sync.WaitGroup

	mu      sync.Mutex
	relays  []string        // as a relay last listed them
	asked   map[string]bool // by URL
	lessons map[string]bool // by room
	lostAt  time.Time
}

// Run returns once ctx has ended, and all that was recorded is in the archive or the spool.
func (s *Service) Run(ctx context.Context) {
	s.asked, s.lessons = map[string]bool{}, map[string]bool{}
	s.tasks.Go(func() { s.Spool.Run(ctx) })
	s.tasks.Go(func() { s.announceLeftovers(ctx) })
	if s.Keep > 0 {
		s.tasks.Go(func() { s.expire(ctx) })
	}
	s.follow(ctx, nil)
	s.tasks.Wait()
}

// follow starts asking the relays that are new. Those that the operator named are always asked, as they lead to the others.
func (s *Service) follow(ctx context.Context, relays []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relays = slices.Concat(relays, []string{s.API.URL}, s.API.Others)
	for _, url := range s.relays {
		if !s.asked[url] {
			s.asked[url] = true
			s.tasks.Go(func() { s.keepAsking(ctx, url) })
		}
	}
}

// wanted returns how many lessons to ask a relay for, and whether it is still listed.
func (s *Service) wanted(url string) (lessons int, listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if listed = slices.Contains(s.relays, url); !listed {
		delete(s.asked, url)
	}
	if time.Since(s.lostAt) < restAfterLoss {
		return 0, listed
	}
	return min(s.MaxLessons-len(s.lessons), claimAtOnce), listed
}

func (s *Service) keepAsking(ctx context.Context, url string) {
	relay, warn := &apiclient.Client{URL: url, Key: s.API.Key, HTTP: s.API.HTTP, Timeout: callWithin}, rate.Sometimes{Interval: time.Minute}
	for ok := true; ok; ok = wait.Sleep(ctx, claimEvery) {
		limit, listed := s.wanted(url)
		if !listed {
			return
		}
		claims, err := relay.ClaimLessons(ctx, limit)
		if err != nil && ctx.Err() == nil {
			warn.Do(func() { s.Log.Warn("a relay cannot be asked for lessons", "url", url, "error", err) })
		}
		if len(claims.Relays) > 0 {
			s.follow(ctx, claims.Relays)
		}
		for _, claim := range claims.Lessons {
			s.start(ctx, claim)
		}
	}
}

// start leaves alone a lesson that it has. Its client is then on its way back.
func (s *Service) start(ctx context.Context, claim apiclient.Claim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.lessons[claim.Room] && len(s.lessons) < s.MaxLessons {
		s.lessons[claim.Room] = true
		s.tasks.Go(func() { s.record(ctx, claim) })
	}
}

func (s *Service) record(ctx context.Context, claim apiclient.Claim) {
	recording, stop := context.WithCancel(ctx)
	defer stop()
	var marking sync.WaitGroup
	mark := sync.OnceFunc(func() { marking.Go(func() { s.mark(ctx, claim.Room, time.Now()) }) })
	s.Log.Info("recording", "room", claim.Room)
	stats, err := Record(recording, Config{
		Room: claim.Room, URLs: claim.URLs, Token: claim.Token, TLS: s.TLS, Spool: s.Spool, Log: s.Log, OnLoss: stop,
		Told: func(p client.Person) bool {
			if p.State.Told {
				mark()
			}
			return p.State.Told
		},
	})
	s.Log.Info("stopped recording", "room", claim.Room, "files", stats.Files, "files_lost", stats.FilesLost, "reason", err)
	s.mu.Lock()
	if delete(s.lessons, claim.Room); stats.FilesLost > 0 {
		s.lostAt = time.Now()
	}
	s.mu.Unlock()
	marking.Wait()
	s.announce(ctx, claim.Room)
}

func (s *Service) records(room string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lessons[room]
}

func (s *Service) expire(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, expireEvery) {
		if files, err := Expire(ctx, s.Archive, time.Now().Add(-s.Keep)); err != nil && ctx.Err() == nil {
			s.Log.Error("not all old recordings could be removed", "error", err)
		} else if files > 0 {
			s.Log.Info("removed old recordings", "files", files)
		}
	}
}
