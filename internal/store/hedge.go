package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// minHedgeDelay is far above a healthy write, and short beside an election.
	minHedgeDelay = 100 * time.Millisecond
	// resendAfter is when a member that has not answered is asked again: a write
	// on its way to the leader can vanish without an error.
	resendAfter = time.Second
	// refusalPause is when a member that has refused is asked again.
	refusalPause = 25 * time.Millisecond
	// suspicionLasts spans a few repeats of Suspect.
	suspicionLasts = 100 * time.Millisecond
)

// UnavailableError is an ErrUnavailable whose cause is not a lost quorum, so it has words of its own.
type UnavailableError string

func (u UnavailableError) Error() string { return string(u) }
func (UnavailableError) Unwrap() error   { return ErrUnavailable }

// ErrFull refuses a write, while reads go on.
const ErrFull UnavailableError = "the store is at its quota: database space exceeded"

const (
	errOverloaded UnavailableError = "the store has more changes than it can take"
	errCorrupt    UnavailableError = "the store has raised etcd's alarm for corrupt data"
)

// hedgeDelay follows how long answers take. Copies help when one member is slow.
// When all are, copies would multiply their load and keep them so.
func (s *Store) hedgeDelay(ctx context.Context) time.Duration {
	return min(max(s.lateAnswer(ctx), minHedgeDelay), resendAfter)
}

// writing, in a context, marks a call that waits for the disks. Beside slow ones it takes several times as long as a read.
type writing struct{}

func (s *Store) lateAnswer(ctx context.Context) time.Duration {
	usual := s.latency.Load()
	if ctx.Value(writing{}) != nil && time.Since(s.opened)-time.Duration(s.wroteAt.Load()) < CallTimeout {
		usual = max(usual, s.writeLatency.Load())
	}
	return 3 * time.Duration(usual)
}

// Busy reports whether answers have been slow, so that work that can wait should.
func (s *Store) Busy() bool { return time.Duration(s.latency.Load()) > minHedgeDelay/2 }

// Behind reports whether they have been so slow that more work would make calls of two steps miss their time.
// If so, it also says how long ago the latest call began that a quorum has answered.
func (s *Store) Behind() (bool, time.Duration) {
	if ago, ok := s.confirmedAgo(); ok && time.Duration(s.latency.Load()) > CallTimeout/5 {
		return true, ago
	}
	return false, 0
}

// mayLackLeader reports whether a member's node has seemed dead, and nothing has been answered, since a time.
func (s *Store) mayLackLeader(since time.Time) bool {
	return !s.answeredSince(since) && slices.ContainsFunc(s.endpoints, func(e *endpoint) bool {
		at := e.suspectedAt.Load()
		return at != nil && at.After(since)
	})
}

func (s *Store) noteAnswer(ctx context.Context, endpoint int, took time.Duration) {
	const weight = 8 // so that one call that sat through an election adds little
	s.endOutage()
	s.preferred.Store(int32(endpoint))
	add := func(mean *atomic.Int64) { mean.Add((int64(took) - mean.Load()) / weight) }
	if add(&s.latency); ctx.Value(writing{}) != nil {
		add(&s.writeLatency)
		s.wroteAt.Store(int64(time.Since(s.opened)))
	}
}

// schedule decides when one call is sent to which endpoint.
type schedule struct {
	next      int         // the endpoint whose turn it is
	due       time.Time   // of the next copy
	sentAt    time.Time   // of the last one, or zero after a refusal
	notBefore []time.Time // by endpoint
}

// newSchedule puts off the members whose nodes seem dead, as if they had just been asked. A takeover's
// calls come at that very moment, and each copy for a silent member would cost them a hedgeDelay.
func (s *Store) newSchedule(now time.Time) schedule {
	p := schedule{next: int(s.preferred.Load()), notBefore: make([]time.Time, len(s.endpoints))}
	for i, e := range s.endpoints {
		if at := e.suspectedAt.Load(); at != nil && now.Sub(*at) < suspicionLasts {
			p.notBefore[i] = now.Add(resendAfter)
		}
	}
	if p.when().After(now) { // then this node is the one that is cut off
		clear(p.notBefore)
	}
	return p
}

// when returns the time of the next copy.
func (p *schedule) when() time.Time {
	if free := slices.MinFunc(p.notBefore, time.Time.Compare); free.After(p.due) {
		return free
	}
	return p.due
}

// take returns the endpoint for a copy. It must not be called before when.
func (p *schedule) take(now time.Time, delay time.Duration) int {
	i := p.next % len(p.notBefore)
	for p.notBefore[i].After(now) {
		i = (i + 1) % len(p.notBefore)
	}
	p.next, p.sentAt, p.due, p.notBefore[i] = i+1, now, now.Add(delay), now.Add(resendAfter)
	return i
}

func (p *schedule) refused(now time.Time, endpoint int, pause time.Duration) {
	p.sentAt, p.due, p.notBefore[endpoint] = time.Time{}, now, now.Add(pause)
}

// hedged returns the first answer to a call that is safe to send many times. It
// sends a copy to the next endpoint whenever one refuses or is slow. Earlier copies
// stay open, since they may yet be answered.
func hedged[T any](ctx context.Context, s *Store, call func(context.Context, pb.KVClient) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	type answer struct {
		value    T
		err      error
		endpoint int
		took     time.Duration
	}
	var none T
	if !s.replaced.Load() && !s.awaitOutage(ctx) {
		s.counters.unavailable.Add(1)
		return none, s.whyUnavailable()
	}
	answers, began := make(chan answer), time.Now()
	plan := s.newSchedule(began)
	send := func() {
		sent := time.Now()
		i := plan.take(sent, s.hedgeDelay(ctx))
		go func() {
			value, err := call(ctx, s.kvOf(s.endpoints[i]))
			select {
			case answers <- answer{value, err, i, time.Since(sent)}:
			case <-ctx.Done():
			}
		}()
	}
	var lastRefusal error
	refusers, isOverloaded := map[int]bool{}, false
	if s.replaced.Load() {
		return none, ErrUnavailable
	}
	for send(); !s.replaced.Load(); {
		select {
		case a := <-answers:
			if a.err == nil {
				s.noteAnswer(ctx, a.endpoint, a.took)
				return a.value, nil
			}
			if err := final(a.err); err != nil {
				s.endOutage()
				if errors.Is(err, ErrUnavailable) {
					s.counters.unavailable.Add(1)
					s.warning.Do(func() { s.log.Warn("the store refuses calls", "reason", err) })
				}
				return a.value, err
			}
			lastRefusal = a.err
			plan.refused(time.Now(), a.endpoint, s.pauseAfterRefusal())
			if errors.Is(rpctypes.Error(a.err), rpctypes.ErrTooManyRequests) {
				plan.notBefore[a.endpoint], isOverloaded = time.Now().Add(CallTimeout), true
				s.changes.refused()
			}
			// Each further copy would add to the load.
			if refusers[a.endpoint] = true; isOverloaded && len(refusers) == len(s.endpoints) {
				s.counters.unavailable.Add(1)
				return none, errOverloaded
			}
		case <-wait.After(time.Until(plan.when())):
			// Answers may have slowed since the last copy left. In a rush, one more of every change would double the queue.
			// Other calls wait likewise, unless the copy may have gone to a leader that has died.
			if usual := plan.sentAt.Add(s.lateAnswer(ctx)); usual.After(time.Now()) && (ctx.Value(refusable{}) != nil || !s.mayLackLeader(plan.sentAt)) {
				plan.due = usual
				continue
			}
			s.counters.hedges.Add(1)
			send()
		case <-ctx.Done():
			s.noteTimeout(time.Since(began))
			s.counters.unavailable.Add(1)
			if lastRefusal != nil { // it may be a wrong address or certificate
				s.warning.Do(func() {
					s.log.Warn("the store does not answer", "reason", s.whyUnavailable(), "last_refusal", lastRefusal)
				})
			}
			return none, s.whyUnavailable()
		}
	}
	return none, ErrUnavailable
}

// final returns the error to give up with, or nil if another try may succeed.
func final(err error) error {
	switch known := rpctypes.Error(err); {
	case errors.Is(known, rpctypes.ErrCompacted), errors.Is(known, rpctypes.ErrFutureRev):
		return ErrCompacted
	case errors.Is(known, rpctypes.ErrNoSpace):
		return ErrFull
	case errors.Is(known, rpctypes.ErrCorrupt):
		return errCorrupt
	}
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.PermissionDenied {
		return fmt.Errorf("store: %w", err)
	}
	return nil
}

// IsPassing reports whether a call failed only because the store was slow or silent, so that the next may succeed.
func IsPassing(err error) bool {
	cause, named := errors.AsType[UnavailableError](err)
	return errors.Is(err, ErrUnavailable) && (!named || cause == errOverloaded)
}

// WhyUnavailable is the error for a caller that has given up waiting for a call.
func (s *Store) WhyUnavailable() error { return s.whyUnavailable() }
