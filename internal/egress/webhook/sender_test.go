package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

var secrets = []string{"whsec_" + strings.Repeat("abcd", 11), "whsec_" + strings.Repeat("wxyz", 11)}

// receiver is an application that knows only the second secret. Its answer of 0 is a refused connection, and -1 is silence.
type receiver struct {
	t      *testing.T
	answer func(body string) int

	mu       sync.Mutex
	requests int
	bodies   map[string]string // that it accepted, by ID
	done     int
}

func (r *receiver) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	verifier, _ := standardwebhooks.NewWebhook(secrets[1])
	if err := verifier.Verify(body, request.Header); err != nil {
		r.t.Error(err)
	}
	status := r.answer(string(body))
	r.mu.Lock()
	if r.requests++; status == http.StatusOK {
		r.bodies[request.Header.Get("webhook-id")] = string(body)
	}
	r.mu.Unlock()
	switch status {
	case 0:
		return nil, errors.New("connection refused")
	case -1:
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/login"}}, Body: http.NoBody}, nil
}

func (r *receiver) counts() (requests, accepted, done int) {
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.requests, len(r.bodies), r.done
}

func newReceiver(t *testing.T, answer func(string) int) *receiver {
	return &receiver{t: t, answer: answer, bodies: map[string]string{}}
}

func (r *receiver) sender(ctx context.Context) *Sender {
	s, err := New(Config{URL: "https://app.example/hooks", Secrets: secrets, Transport: r, Done: func(string, uint64) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.done++
	}})
	if err != nil {
		r.t.Fatal(err)
	}
	go s.Run(ctx)
	return s
}

func event(outbox string, number int, kind string) Event {
	return Event{Outbox: outbox, Number: uint64(number), Type: kind, Timestamp: time.Now(), Data: json.RawMessage(`{"room":"maths.41"}`)}
}

func offer(t testing.TB, s *Sender, e Event) {
	if err := s.Offer(e); err != nil {
		t.Fatal(err)
	}
}

func TestEveryEventOutlastsADayOfAnyKindOfFailure(t *testing.T) {
	for _, failure := range []int{0, -1, http.StatusServiceUnavailable, http.StatusInternalServerError, http.StatusFound} {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(24 * time.Hour)
			r := newReceiver(t, func(string) int { return map[bool]int{true: failure, false: http.StatusOK}[time.Now().Before(back)] })
			s := r.sender(t.Context())
			const events = 240
			for n := range events {
				offer(t, s, event(fmt.Sprint(n%7), n, "member.joined"))
				if n == events-1 {
					if _, _, done := r.counts(); done != 0 || s.Stats().Backlog != events {
						t.Errorf("failure %d: %d are done, and the gauge says %+v", failure, done, s.Stats())
					}
				}
				time.Sleep(24 * time.Hour / events)
			}
			most := int(24 * time.Hour / (lastProbe / 2))
			if !s.Stats().ReceiverDown && (failure == http.StatusInternalServerError || failure == http.StatusFound) {
				most = events * int(12*time.Hour/(lastRetry/2))
			}
			time.Sleep(lastRetry + answerWithin)
			if requests, accepted, done := r.counts(); accepted != events || done != events || requests > most || s.Stats().Backlog != 0 {
				t.Errorf("failure %d: %d requests of %d allowed, %d accepted, %d done, %+v", failure, requests, most, accepted, done, s.Stats())
			}
		})
	}
}

func TestARefusedEventDelaysNoOtherAndIsGivenUpAfterThreeDays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReceiver(t, func(body string) int {
			return map[bool]int{true: http.StatusBadRequest, false: http.StatusOK}[strings.Contains(body, "unknown")]
		})
		s := r.sender(t.Context())
		for n := range 10 {
			offer(t, s, event("a", n, "unknown"))
		}
		time.Sleep(GiveUpAfter - time.Minute)
		offer(t, s, event("a", 10, "member.left"))
		if _, accepted, done := r.counts(); accepted != 1 || done != 1 {
			t.Errorf("%d accepted and %d done", accepted, done)
		}
		time.Sleep(time.Minute + lastRetry)
		if _, _, done := r.counts(); done != 11 || s.Stats().GivenUp != 10 {
			t.Errorf("%d done, %+v", done, s.Stats())
		}
	})
}

func TestASuccessorRepeatsAnEventUnderItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReceiver(t, func(string) int { time.Sleep(time.Second); return http.StatusOK })
		const name = "Zoë \"</script>\r\nwebhook-id: x"
		e := event("room.\n/1", 7, "member.joined")
		e.Data, _ = json.Marshal(map[string]string{"name": name})
		first, second := r.sender(t.Context()), r.sender(t.Context())
		offer(t, first, e)
		offer(t, first, e)
		synctest.Wait()
		first.Withdraw(e.Outbox, e.Number)
		time.Sleep(time.Hour)
		offer(t, second, e)
		time.Sleep(time.Hour)
		if requests, accepted, done := r.counts(); requests != 2 || accepted != 1 || done != 1 || first.Stats().BacklogBytes != 0 {
			t.Errorf("%d requests under %d IDs, %d done, %+v", requests, accepted, done, first.Stats())
		}
		var got struct {
			Type      string
			Timestamp time.Time
			Data      struct{ Name string }
		}
		if err := json.Unmarshal([]byte(r.bodies[e.ID()]), &got); err != nil || got.Type != e.Type || !got.Timestamp.Equal(e.Timestamp) || got.Data.Name != name {
			t.Errorf("got %+v, %v", got, err)
		}
		if strings.ContainsAny(e.ID(), ".\n") || e.ID() == event("room.\n/2", 7, "").ID() || e.ID() == event(e.Outbox, 8, "").ID() {
			t.Errorf("the ID is %q", e.ID())
		}
	})
}

func TestAFullBacklogRefusesAtOnceAndShowsInItsGauge(t *testing.T) {
	for size, want := range map[int]int{2: MaxBacklog, 1<<20 - 200: MaxBacklogBytes >> 20} {
		s, _ := New(Config{URL: "http://app.example", Secrets: secrets})
		e := event("a", 0, "t")
		e.Data = json.RawMessage(`"` + strings.Repeat("x", size) + `"`)
		for ; s.Offer(e) == nil; e.Number++ {
		}
		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(s)
		metrics, err := registry.Gather()
		if err != nil || int(metrics[0].Metric[0].Gauge.GetValue()) != want || metrics[1].Metric[0].Gauge.GetValue() < 0.99 || !errors.Is(s.Offer(e), ErrFull) {
			t.Errorf("want a backlog of %d, got %v, %v", want, metrics, err)
		}
		s.Withdraw("a", 0)
		offer(t, s, e)
	}
}

func TestBadSettingsAreRefusedWithoutShowingSecrets(t *testing.T) {
	for _, config := range []Config{{URL: "app.example/hidden", Secrets: secrets}, {URL: "http://a"}, {URL: "http://a", Secrets: []string{"whsec_hidden!"}}} {
		if _, err := New(config); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%+v: %v", config, err)
		}
	}
}

// On the hour, each of 2,000 joins a second may come with a leave, and half a lesson's start and end.
func rush(tb testing.TB, config Config, seconds int) (p99 time.Duration) {
	const perSecond = 6000
	began, lags := time.Now(), make([]time.Duration, seconds*perSecond)
	at := func(n int) time.Time { return began.Add(time.Duration(n) * time.Second / perSecond) }
	var left sync.WaitGroup
	left.Add(len(lags))
	config.Secrets, config.Done = secrets, func(_ string, n uint64) { lags[n] = time.Since(at(int(n))); left.Done() }
	s, err := New(config)
	if err != nil {
		tb.Fatal(err)
	}
	go s.Run(tb.Context())
	for n := range lags {
		time.Sleep(time.Until(at(n)))
		offer(tb, s, event(fmt.Sprint(n/6), n, "member.joined"))
	}
	left.Wait()
	slices.Sort(lags)
	return lags[len(lags)*99/100]
}

func TestARushReachesASlowReceiverThatSometimesFailsWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		r := newReceiver(t, func(string) int {
			time.Sleep(70 * time.Millisecond)
			return map[bool]int{true: http.StatusBadGateway, false: http.StatusOK}[requests.Add(1)%50 == 0]
		})
		if p99 := rush(t, Config{URL: "http://app.example", Transport: r}, 3); p99 > 2*time.Second {
			t.Errorf("the 99th percentile is %v", p99)
		}
	})
}

// Run it with -benchtime 1x. The receiver shares the process, and takes 50 ms.
func BenchmarkRushOverTLS(b *testing.B) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(50 * time.Millisecond) }))
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport)
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = maxInFlight, maxInFlight
	for b.Loop() {
		b.ReportMetric(rush(b, Config{URL: server.URL, Transport: transport}, 10).Seconds()*1000, "p99-ms")
	}
}
