package webhook

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var kinds = []string{"lesson.started", "member.joined", "member.left", "lesson.ended"}

// It has one worker, and like most servers also handles a request whose caller has hung up.
func TestASlowReceiverCatchesUpAfterABurst(t *testing.T) {
	const each, burst, later = 200 * time.Millisecond, 500, 1000
	var requests, accepted int
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var free time.Time
		r := newReceiver(t, func(string) int {
			mu.Lock()
			wait := max(0, time.Until(free)) + each
			free = time.Now().Add(wait)
			mu.Unlock()
			if wait >= answerWithin {
				return -1
			}
			time.Sleep(wait)
			return http.StatusOK
		})
		ctx, stop := context.WithCancel(t.Context())
		s := r.sender(ctx)
		for n := range burst + later {
			if offer(t, s, event(fmt.Sprint(n/5), n, kinds[n%len(kinds)])); n >= burst {
				time.Sleep(3 * each)
			}
		}
		requests, accepted, _ = r.counts()
		stop()
		time.Sleep(answerWithin)
	})
	if accepted != burst+later {
		t.Errorf("it has accepted %d of %d requests", accepted, requests)
	}
}
