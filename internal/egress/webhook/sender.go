package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

const (
	// MaxBacklog limits the events that one Sender holds. A full relay that turns over each hour makes about 130,000 events a day.
	MaxBacklog = 250_000
	// MaxBacklogBytes limits their bodies.
	MaxBacklogBytes = 128 << 20
	// GiveUpAfter outlasts a weekend. It does not count from an event's Timestamp, as a clock that jumps would then lose it.
	GiveUpAfter = 72 * time.Hour
	// unreachableFor spans the time between two probes.
	unreachableFor = 2 * time.Minute
)

// ErrFull leaves an event in its outbox, to be offered again.
var ErrFull = errors.New("the backlog of webhooks is full")

// Config describes a Sender.
type Config struct {
	URL string
	// Secrets each sign every request, so that one can be replaced with no gap.
	Secrets []string
	// Done says that an outbox may drop an event: it was delivered, or given up. Any goroutine may call it.
	Done func(outbox string, number uint64)

	// The rest is optional.
	CurrentSecrets func() []string              // replaces Secrets for each request
	Sending        func(context.Context, Event) // comes before an event's first request, with no Data
	Transport      http.RoundTripper
	Now            func() time.Time // the time of day
	Log            *slog.Logger
}

// Sender delivers each event at least once, in no fixed order. Any goroutine may call it.
type Sender struct {
	config Config
	client http.Client
	work   chan struct{}
	wake   func()
	warn   rate.Sometimes
	// unreachedAt is nil unless the last few tries have failed, and the latest got no connection.
	unreachedAt atomic.Pointer[time.Time]

	mu       sync.Mutex
	outboxes map[string]*outbox
	schedule schedule
	stats    Stats
}

// outbox has one room's events, by number.
type outbox struct {
	record
	events map[uint64]*delivery
}

// Stats has the gauges of the backlog, and counts since the start.
type Stats struct {
	Backlog, BacklogBytes int
	// ReceiverDown says that the last few tries have failed.
	ReceiverDown bool

	Delivered, FailedTries uint64
	GivenUp                uint64 // after GiveUpAfter
	Refused                uint64 // offers that got ErrFull
}

// New returns a Sender that does nothing until Run.
func New(config Config) (*Sender, error) {
	if u, err := url.Parse(config.URL); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("a webhook's URL must be like https://app.example.com/hooks")
	}
	if err := CheckSecrets(config.Secrets); err != nil {
		return nil, err
	}
	if config.CurrentSecrets == nil {
		config.CurrentSecrets = func() []string { return config.Secrets }
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Transport == nil {
		config.Transport = fresh.NewTransport(connections(), nil)
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	s := &Sender{config: config, work: make(chan struct{}, 1), warn: rate.Sometimes{Interval: time.Minute}, outboxes: map[string]*outbox{}}
	s.wake, s.schedule = mailbox.Ring(s.work), schedule{types: map[string]*lane{}, window: newWindow()}
	// A redirect may turn the request into a GET, whose success would pass for a delivery.
	s.client = http.Client{Transport: config.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return s, nil
}

func connections() *http.Transport {
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true,
		MaxConnsPerHost: maxInFlight, MaxIdleConnsPerHost: maxInFlight, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: answerWithin,
		// All requests share one such connection, and their timeouts do not close it.
		HTTP2: &http.HTTP2Config{SendPingTimeout: answerWithin, PingTimeout: answerWithin / 3},
	}
}

// CheckSecrets says why some cannot sign.
func CheckSecrets(secrets []string) error {
	if len(secrets) == 0 {
		return errors.New("webhooks need a secret")
	}
	for i, secret := range secrets {
		if _, err := standardwebhooks.NewWebhook(secret); err != nil {
			return fmt.Errorf("webhook secret %d is not whsec_ and then base64", i+1)
		}
	}
	return nil
}

// Offer queues an event, unless it is queued already. It never waits.
func (s *Sender) Offer(event Event) error {
	event.Timestamp = event.Timestamp.UTC()
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	event.Data = nil
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.find(event.Outbox, event.Number) != nil {
		return nil
	}
	if s.stats.Backlog >= MaxBacklog || s.stats.BacklogBytes+len(body) > MaxBacklogBytes {
		s.stats.Refused++
		return ErrFull
	}
	o := s.outboxes[event.Outbox]
	if o == nil {
		o = &outbox{events: map[uint64]*delivery{}}
		s.outboxes[event.Outbox] = o
	}
	d := &delivery{event: event, body: body, room: &o.record, since: time.Now().Add(-event.Kept)}
	o.events[event.Number] = d
	s.stats.Backlog++
	s.stats.BacklogBytes += len(body)
	s.schedule.add(d)
	s.wake()
	return nil
}

// Withdraw forgets an event that has moved to another node. If it is in flight, it may still arrive.
func (s *Sender) Withdraw(outbox string, number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := s.find(outbox, number); d != nil {
		s.remove(d)
	}
}

func (s *Sender) find(outbox string, number uint64) *delivery {
	if o := s.outboxes[outbox]; o != nil {
		return o.events[number]
	}
	return nil
}

func (s *Sender) remove(d *delivery) {
	d.unqueue()
	events := s.outboxes[d.event.Outbox].events
	if delete(events, d.event.Number); len(events) == 0 {
		delete(s.outboxes, d.event.Outbox)
	}
	s.stats.Backlog--
	s.stats.BacklogBytes -= len(d.body)
}

// Stats may be called at any time.
func (s *Sender) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.ReceiverDown = s.schedule.trouble.failing()
	return stats
}

// Reaches is false while no connection to the receiver can be made. It never waits.
func (s *Sender) Reaches() bool {
	at := s.unreachedAt.Load()
	return at == nil || time.Since(*at) > unreachableFor
}

// Run delivers until ctx ends. It calls Done no more once it has returned.
func (s *Sender) Run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	var tries sync.WaitGroup
	defer tries.Wait()
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		d, wait := s.next()
		if d != nil {
			tries.Go(func() { s.try(ctx, d) })
			continue
		}
		timer.Reset(wait)
		select {
		case <-ctx.Done():
		case <-s.work:
		case <-timer.C:
		}
	}
}

// next takes the event to try now, or says how long to wait.
func (s *Sender) next() (d *delivery, wait time.Duration) {
	now, timeOfDay := time.Now(), s.config.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.schedule.next(now, timeOfDay), s.schedule.idleFor(now)
}

func (s *Sender) try(ctx context.Context, d *delivery) {
	if s.config.Sending != nil && d.tries == 0 {
		s.config.Sending(ctx, d.event)
	}
	result := s.post(ctx, d.event.ID(), d.body)
	if result.err != nil && ctx.Err() != nil {
		return
	}
	expired := result.err != nil && time.Since(d.since) > GiveUpAfter
	done := s.settle(d, result, expired)
	s.wake()
	if expired {
		s.config.Log.Error("gave up on a webhook", "id", d.event.ID(), "body", string(d.body), "error", result.err)
	} else if result.err != nil {
		s.warn.Do(func() {
			s.config.Log.Warn("a webhook failed, and will be repeated", "id", d.event.ID(), "error", result.err)
		})
	}
	if done {
		s.config.Done(d.event.Outbox, d.event.Number)
	}
}

// settle reports whether the event is done.
func (s *Sender) settle(d *delivery, result outcome, expired bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.schedule.ended(d, result, now)
	if result.unreached && s.schedule.trouble.failing() {
		s.unreachedAt.Store(&now)
	} else {
		s.unreachedAt.Store(nil)
	}
	if result.err == nil {
		s.stats.Delivered++
	} else {
		s.stats.FailedTries++
	}
	switch {
	case s.find(d.event.Outbox, d.event.Number) != d: // withdrawn
		return false
	case expired:
		s.stats.GivenUp++
	case result.err != nil:
		s.schedule.retry(d, result.retryAfter, now)
		return false
	}
	s.remove(d)
	return true
}
