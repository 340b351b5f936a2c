package webhook

import (
	"cmp"
	"container/heap"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

const (
	// MaxBacklog limits the events that one Sender holds. A full relay that turns over each hour makes about 130,000 events a day.
	MaxBacklog = 250_000
	// MaxBacklogBytes limits their bodies.
	MaxBacklogBytes = 128 << 20
	// GiveUpAfter outlasts a weekend. It does not count from an event's Timestamp, as a clock that jumps would then lose it.
	GiveUpAfter = 72 * time.Hour

	// maxInFlight carries 6,000 events a second to a receiver that takes 80 ms for each.
	maxInFlight = 512
	// An event that failed waits from firstRetry to lastRetry, twice as long each time.
	firstRetry, lastRetry = time.Second, 10 * time.Minute
	// After downAfter failures in a row the receiver is down, and gets one try at a time, firstProbe to lastProbe apart.
	downAfter             = 3
	firstProbe, lastProbe = 250 * time.Millisecond, 30 * time.Second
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
	Transport http.RoundTripper
	Now       func() time.Time // the time of day
	Log       *slog.Logger
}

// Sender delivers each event at least once, in no fixed order. Any goroutine may call it.
type Sender struct {
	config  Config
	signers []*standardwebhooks.Webhook
	client  http.Client
	work    chan struct{}
	wake    func()
	warn    rate.Sometimes

	mu       sync.Mutex
	outboxes map[string]map[uint64]*delivery
	queue    queue // those that are not in flight
	inFlight int
	stats    Stats

	failures  int // in a row, of the receiver
	probes    int // that have failed since it went down
	nextProbe time.Time
}

type delivery struct {
	since time.Time // when it began to wait
	event Event     // without its Data
	body  []byte
	due   time.Time
	tries int
	index int // in the queue, or -1
}

// Stats has the gauges of the backlog, and counts since the start.
type Stats struct {
	Backlog, BacklogBytes int
	ReceiverDown          bool

	Delivered, FailedTries uint64
	GivenUp                uint64 // after GiveUpAfter
	Refused                uint64 // offers that got ErrFull
}

// New returns a Sender that does nothing until Run.
func New(config Config) (*Sender, error) {
	if u, err := url.Parse(config.URL); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("a webhook's URL must be like https://app.example.com/hooks")
	}
	if len(config.Secrets) == 0 {
		return nil, errors.New("webhooks need a secret")
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Transport == nil {
		config.Transport = &http.Transport{
			Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true,
			MaxConnsPerHost: maxInFlight, MaxIdleConnsPerHost: maxInFlight, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: answerWithin,
		}
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	s := &Sender{config: config, work: make(chan struct{}, 1), warn: rate.Sometimes{Interval: time.Minute}, outboxes: map[string]map[uint64]*delivery{}}
	s.wake = mailbox.Ring(s.work)
	// A redirect may turn the request into a GET, whose success would pass for a delivery.
	s.client = http.Client{Transport: config.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for i, secret := range config.Secrets {
		signer, err := standardwebhooks.NewWebhook(secret)
		if err != nil {
			return nil, fmt.Errorf("webhook secret %d is not whsec_ and then base64", i+1)
		}
		s.signers = append(s.signers, signer)
	}
	return s, nil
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
	if s.outboxes[event.Outbox][event.Number] != nil {
		return nil
	}
	if s.stats.Backlog >= MaxBacklog || s.stats.BacklogBytes+len(body) > MaxBacklogBytes {
		s.stats.Refused++
		return ErrFull
	}
	if s.outboxes[event.Outbox] == nil {
		s.outboxes[event.Outbox] = map[uint64]*delivery{}
	}
	d := &delivery{event: event, body: body, due: time.Now(), since: time.Now().Add(-event.Kept)}
	s.outboxes[event.Outbox][event.Number] = d
	s.stats.Backlog++
	s.stats.BacklogBytes += len(body)
	heap.Push(&s.queue, d)
	s.wake()
	return nil
}

// Withdraw forgets an event that has moved to another node. If it is in flight, it may still arrive.
func (s *Sender) Withdraw(outbox string, number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d := s.outboxes[outbox][number]; d != nil {
		s.remove(d)
	}
}

func (s *Sender) remove(d *delivery) {
	if d.index >= 0 {
		heap.Remove(&s.queue, d.index)
	}
	outbox := s.outboxes[d.event.Outbox]
	if delete(outbox, d.event.Number); len(outbox) == 0 {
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
	stats.ReceiverDown = s.down()
	return stats
}

func (s *Sender) down() bool { return s.failures >= downAfter }

// Run delivers until ctx ends. It calls Done no more once it has returned.
func (s *Sender) Run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	var tries sync.WaitGroup
	defer tries.Wait()
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		d, probe, wait := s.next()
		if d != nil {
			tries.Go(func() { s.try(ctx, d, probe) })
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
func (s *Sender) next() (d *delivery, probe bool, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 || s.inFlight >= maxInFlight || s.down() && s.inFlight > 0 {
		return nil, false, lastRetry
	}
	if wait = time.Until(s.queue[0].due); s.down() {
		wait = max(wait, time.Until(s.nextProbe))
	}
	if wait > 0 {
		return nil, false, wait
	}
	s.inFlight++
	return heap.Pop(&s.queue).(*delivery), s.down(), 0
}

func (s *Sender) try(ctx context.Context, d *delivery, probe bool) {
	result := s.post(ctx, d.event.ID(), d.body)
	if result.err != nil && ctx.Err() != nil {
		return
	}
	expired := result.err != nil && time.Since(d.since) > GiveUpAfter
	done := s.settle(d, result, probe, expired)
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
func (s *Sender) settle(d *delivery, result outcome, probe, expired bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inFlight--
	if result.down {
		if s.failures++; probe {
			s.probes++
		}
		s.nextProbe = time.Now().Add(backOff(firstProbe, lastProbe, s.probes, result.retryAfter))
	} else {
		s.failures, s.probes = 0, 0
	}
	if result.err == nil {
		s.stats.Delivered++
	} else {
		s.stats.FailedTries++
	}
	switch {
	case s.outboxes[d.event.Outbox][d.event.Number] != d: // withdrawn
		return false
	case expired:
		s.stats.GivenUp++
	case result.err != nil:
		d.due = time.Now().Add(backOff(firstRetry, lastRetry, d.tries, result.retryAfter))
		d.tries++
		heap.Push(&s.queue, d)
		return false
	}
	s.remove(d)
	return true
}

// backOff is spread, so that a cluster's relays do not all come back at once.
func backOff(first, last time.Duration, failures int, asked time.Duration) time.Duration {
	const mostDoublings = 20
	wait := min(first<<min(failures, mostDoublings), last)
	return max(wait/2+rand.N(wait/2), min(asked, last))
}

// queue is a heap, with the delivery that is due first on top.
type queue []*delivery

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].due.Before(q[j].due) }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *queue) Push(x any) {
	d := x.(*delivery)
	d.index, *q = len(*q), append(*q, d)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	d := (*q)[last]
	d.index, (*q)[last], *q = -1, nil, (*q)[:last]
	return d
}
