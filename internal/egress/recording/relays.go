package recording

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// Each relay is asked for claimAtOnce lessons each claimEvery. So few spread a dead recorder's lessons over the others.
	claimEvery, claimAtOnce = 250 * time.Millisecond, 25
	callWithin              = 3 * time.Second
	// Credentials are read again each rereadEvery while calls fail, and seldom otherwise. An idle recorder gives up after refusedFor.
	rereadEvery, refusedFor = 2 * time.Second, 10 * time.Second
)

// Credentials are how a recorder reaches the cluster: API names the first relays, and TLS is for joining lessons.
type Credentials struct {
	API *apiclient.Client
	TLS *tls.Config
}

func (c Credentials) to(url string) Credentials {
	return Credentials{&apiclient.Client{URL: url, Key: c.API.Key, HTTP: c.API.HTTP, Timeout: callWithin}, c.TLS}
}

// follow starts asking the relays that are new. Those that the operator named are always asked, as they lead to the others.
func (s *Service) follow(ctx context.Context, relays []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed = slices.Concat(relays, []string{s.API.URL}, s.API.Others)
	for _, url := range s.listed {
		if _, asked := s.relays[url]; !asked {
			s.relays[url] = nil
			s.tasks.Go(func() { s.keepAsking(ctx, url) })
		}
	}
}

// wanted returns how many lessons to ask a relay for, and whether it is still listed.
func (s *Service) wanted(url string) (lessons int, listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if listed = slices.Contains(s.listed, url); !listed {
		delete(s.relays, url)
		delete(s.archives, url)
	}
	if !s.enlisted.Load() || time.Since(s.lostAt) < restAfterLoss || len(s.holdings.Load().Takes) >= apiclient.MaxHeldTakes {
		return 0, listed
	}
	return min(s.MaxLessons-len(s.lessons), claimAtOnce), listed
}

func (s *Service) keepAsking(ctx context.Context, url string) {
	relay := s.to(url)
	warn, reread := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: rereadEvery}
	var reported *apiclient.Holdings
	var reportedAt time.Time
	readAt := time.Now()
	for ok, unrefusedAt := true, time.Now(); ok; ok = wait.Sleep(ctx, claimEvery) {
		limit, listed := s.wanted(url)
		if !listed {
			return
		}
		err := s.claim(ctx, relay, limit)
		if holdings := s.holdings.Load(); err == nil && (holdings != reported || time.Since(reportedAt) >= recorders.ReportEvery) {
			reported, reportedAt = holdings, time.Now()
			err = relay.API.ReportHoldings(ctx, s.self.Load().name, *holdings)
		}
		if err != nil && ctx.Err() == nil {
			warn.Do(func() { s.Log.Warn("a relay cannot be asked for lessons", "url", url, "error", err) })
		}
		if err != nil || time.Since(readAt) > fresh.RedialEvery {
			reread.Do(func() {
				if read, err := s.Reread(); err == nil { // or else the files are being replaced
					relay.API.HTTP.CloseIdleConnections()
					relay, readAt = read.to(url), time.Now()
				}
			})
		}
		if !isRefusal(err) {
			unrefusedAt = time.Now()
			continue
		}
		if time.Since(unrefusedAt) > refusedFor {
			s.giveUpIfIdle(err)
		}
	}
}

func isRefusal(err error) bool {
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return distrusted || apiclient.CodeOf(err) == apiclient.CodeUnauthorized
}

// giveUpIfIdle ends a recorder that no relay accepts, so that it does not pass for a working one.
func (s *Service) giveUpIfIdle(refusal error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.lessons) == 0 && time.Since(s.answeredAt) > refusedFor {
		s.failure = fmt.Errorf("no relay accepts this recorder's keys: %w", refusal)
		s.stop()
	}
}

func (s *Service) claim(ctx context.Context, relay Credentials, limit int) error {
	claims, err := relay.API.ClaimLessons(ctx, s.self.Load().name, limit)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s.mu.Lock()
	delete(s.archives, relay.API.URL)
	if s.relays[relay.API.URL] = nil; err == nil {
		s.relays[relay.API.URL], s.archives[relay.API.URL], s.answeredAt = relay.API, claims.Archive, time.Now()
		s.bound.Hint(claims.ArchiveID)
	}
	if s.Follows {
		s.bound.Follow(slices.DeleteFunc(slices.Compact(slices.Sorted(maps.Values(s.archives))), func(location string) bool { return location == "" }))
	}
	s.mu.Unlock()
	if s.heed(claims.Erasure); len(claims.Relays) > 0 {
		s.follow(ctx, claims.Relays)
	}
	for _, claim := range claims.Lessons {
		s.start(ctx, claim, relay.TLS)
	}
	return err
}

// offerArchive takes the recorder's own word while all relays are of version 0.6, which names no archive.
func (s *Service) offerArchive(ctx context.Context, offer room.ArchiveName) (answer room.ArchiveAnswer, err error) {
	err = s.askRelays(func(relay *apiclient.Client) (done bool, err error) {
		answer, err = relay.OfferArchive(ctx, offer)
		return err == nil, err
	})
	if apiclient.CodeOf(err) == apiclient.CodeNotFound {
		return room.ArchiveAnswer{Name: offer, Used: true}, nil
	}
	return answer, err
}

// answering returns the relays whose last poll succeeded, in any order, or else those that the operator named.
func (s *Service) answering() (relays []*apiclient.Client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, relay := range s.relays {
		if relay != nil {
			relays = append(relays, relay)
		}
	}
	if relays == nil {
		for _, url := range append([]string{s.API.URL}, s.API.Others...) {
			relays = append(relays, s.to(url).API)
		}
	}
	return relays
}

// askRelays calls one after another until that is done. It fails only if all that it tried did.
func (s *Service) askRelays(call func(*apiclient.Client) (done bool, err error)) (failure error) {
	const mostTries = 2 * witnesses
	relays, answered := s.answering(), false
	for _, relay := range relays[:min(len(relays), mostTries)] {
		done, err := call(relay)
		if answered, failure = answered || err == nil, cmp.Or(failure, err); done {
			break
		}
	}
	if answered {
		return nil
	}
	return failure
}
