package webhook

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// worker takes requests in turn, also those whose caller has hung up.
type worker struct {
	mu     sync.Mutex
	freeAt time.Time
}

func (w *worker) RoundTrip(request *http.Request) (*http.Response, error) {
	w.mu.Lock()
	wait := max(0, time.Until(w.freeAt)) + 200*time.Millisecond
	w.freeAt = time.Now().Add(wait)
	w.mu.Unlock()
	select {
	case <-time.After(wait):
		return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// A burst is 100 s of work, and the lessons after it take a third of the receiver's time.
func TestAReceiverWithOneWorkerCatchesUpWithManySenders(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		synctest.Test(t, func(t *testing.T) {
			app, senders := &worker{}, make([]*Sender, nodes)
			for i := range senders {
				senders[i], _ = New(Config{URL: "http://app.example", Secrets: secrets, Transport: app, Done: func(string, uint64) {}})
				go senders[i].Run(t.Context())
			}
			for n := range 100 + 200 {
				if offerLesson(t, senders[n%nodes], fmt.Sprint(n)); n >= 100 {
					time.Sleep(3 * time.Second)
				}
			}
			var backlog, failed int
			for _, s := range senders {
				backlog, failed = backlog+s.Stats().Backlog, failed+int(s.Stats().FailedTries)
			}
			if backlog > 0 {
				t.Errorf("after ten minutes, %d nodes owe %d events, and %d tries have failed", nodes, backlog, failed)
			}
		})
	}
}

func TestASlowReceiverWithManyWorkersGetsManyRequestsAgainAfterAnOutage(t *testing.T) {
	for failure, within := range map[int]time.Duration{0: 3 * time.Minute, -1: 6 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(time.Minute)
			r := newReceiver(t, func(string) int {
				if time.Now().Before(back) {
					return failure
				}
				time.Sleep(10 * time.Second)
				return http.StatusOK
			})
			s := r.sender(t.Context())
			for n := range 600 {
				offerLesson(t, s, fmt.Sprint(n))
			}
			for time.Since(back) < within && s.Stats().Backlog > 0 {
				time.Sleep(time.Second)
			}
			if _, accepted, _ := r.counts(); accepted != 3000 {
				t.Errorf("failure %d: it has %d events", failure, accepted)
			}
			time.Sleep(time.Hour)
		})
	}
}
