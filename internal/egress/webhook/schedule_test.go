package webhook

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func offerLesson(t *testing.T, s *Sender, room string) {
	for n, kind := range []string{"lesson.started", "member.joined", "member.left", "lesson.ended", "report.ready"} {
		e := event(room, n, kind)
		e.Data = json.RawMessage(`"` + room + `"`)
		offer(t, s, e)
	}
}

func TestAReceiverThatFailsSomeTypesOrRoomsGetsTheRestAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		fails func(body string) bool
		want  int
	}{
		"one type":    {func(body string) bool { return strings.Contains(body, "report.ready") }, 4},
		"all but one": {func(body string) bool { return !strings.Contains(body, "lesson.ended") }, 1},
		"some rooms":  {func(body string) bool { return strings.Contains(body, "early") }, 5},
	} {
		for _, failure := range []int{-1, http.StatusBadGateway, http.StatusInternalServerError} {
			for _, lessons := range []int{1, 20, 600} {
				synctest.Test(t, func(t *testing.T) {
					r := newReceiver(t, func(body string) int { return map[bool]int{true: failure, false: http.StatusOK}[test.fails(body)] })
					s := r.sender(t.Context())
					for n := range lessons {
						offerLesson(t, s, fmt.Sprint("early", n))
					}
					time.Sleep(3 * time.Minute)
					offerLesson(t, s, "later")
					time.Sleep(time.Second)
					synctest.Wait()
					r.mu.Lock()
					defer r.mu.Unlock()
					if got := strings.Count(fmt.Sprint(r.bodies), "later"); got != test.want {
						t.Errorf("%s, failure %d, after %d lessons: %d of %d events came", name, failure, lessons, got, test.want)
					}
				})
			}
		}
	}
}

func TestAReceiverThatFailsEverythingGetsOnlyProbes(t *testing.T) {
	for _, failure := range []int{0, -1, http.StatusTooManyRequests, http.StatusInternalServerError} {
		synctest.Test(t, func(t *testing.T) {
			r := newReceiver(t, func(string) int { return failure })
			s := r.sender(t.Context())
			requestsAfter := func(phase string) int {
				for n := range 60 {
					offerLesson(t, s, fmt.Sprint(phase, n))
					time.Sleep(5 * time.Second)
				}
				requests, _, _ := r.counts()
				return requests
			}
			before := requestsAfter("first")
			if got, due := requestsAfter("then")-before, int(5*time.Minute/lastProbe); got < due-1 || got > 2*due+1 {
				t.Errorf("failure %d: %d requests in five minutes", failure, got)
			}
		})
	}
}

func TestAReceiverThatIsDownHalfOfTheTimeGetsEventsWhenItIsNextUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, lessons = 8 * time.Second, 1000
		began := time.Now()
		r := newReceiver(t, func(string) int {
			return map[bool]int{true: http.StatusServiceUnavailable, false: http.StatusOK}[time.Since(began)%period < period/2]
		})
		s := r.sender(t.Context())
		for n := range lessons {
			for number := range 1 + n%2*4 {
				offer(t, s, event(fmt.Sprint(n), number, "member.left"))
			}
			time.Sleep(period - time.Nanosecond)
			if synctest.Wait(); s.Stats().Backlog > 0 {
				t.Fatalf("events still wait after period %d", n)
			}
			time.Sleep(time.Nanosecond)
		}
	})
}

func TestARoomWhoseRequestsHaveJustBegunToHangHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := hangingOn(t, "stuck")
		s := r.sender(t.Context())
		for n := range 8 {
			e := event("stuck", n, "member.joined")
			e.Data = json.RawMessage(`"stuck"`)
			offer(t, s, e)
		}
		time.Sleep(time.Second)
		offer(t, s, event("sound", 0, "member.joined"))
		time.Sleep(time.Second)
		if _, accepted, _ := r.counts(); accepted != 1 {
			t.Error("the other room's event waits")
		}
	})
}

func TestOnceSomeRoomsAreSeenToHangARowOfThemHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := hangingOn(t, "stuck")
		s := r.sender(t.Context())
		for round := range 4 { // all before the first timeout
			for n := range 1 + round {
				offerLesson(t, s, fmt.Sprint("stuck", round, "-", n))
				time.Sleep(time.Second)
			}
			offerLesson(t, s, fmt.Sprint("sound", round))
			time.Sleep(time.Second)
			if _, accepted, _ := r.counts(); accepted != 5*(round+1) {
				t.Fatalf("round %d: %d events came", round, accepted)
			}
		}
	})
}

func TestSeveralRoomsThatBeginToHangAtOnceHoldUpNoOther(t *testing.T) {
	var accepted int
	synctest.Test(t, func(t *testing.T) {
		r := hangingOn(t, "stuck")
		s := r.sender(t.Context())
		for n := range 8 {
			offerLesson(t, s, fmt.Sprint("stuck", n))
			time.Sleep(time.Second)
		}
		offerLesson(t, s, "sound")
		time.Sleep(time.Second)
		_, accepted, _ = r.counts()
	})
	knownbug.Expect(t, "rooms-that-hang-at-once-pass-for-a-queue", func(t testing.TB) {
		if accepted != 5 {
			t.Errorf("%d of 5 events came", accepted)
		}
	})
}

func hangingOn(t *testing.T, room string) *receiver {
	return newReceiver(t, func(body string) int {
		return map[bool]int{true: -1, false: http.StatusOK}[strings.Contains(body, room)]
	})
}
