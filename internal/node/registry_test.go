package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
)

// garble stores a record that cannot be read.
func (s *site) garble(key string) { s.put(key, `{"v":1,"na`) }

func (s *site) put(key, value string) {
	conn := must(grpc.NewClient("passthrough:///"+strings.TrimPrefix(s.store, "first="), grpc.WithTransportCredentials(credentials.NewTLS(s.keys.ClientTLS()))))
	defer conn.Close()
	must(pb.NewKVClient(conn).Put(s.t.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(value)}))
}

func TestARelayWhoseEntryCannotBeReadJoinsOrIsForgotten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	for _, name := range []string{"returns", "gone"} {
		s.garble("brightrelay/relays/" + name)
	}
	s.start("returns")
	eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "gone") })
	if err := n.api.ForgetRelay(t.Context(), "gone"); api.CodeOf(err) != api.CodeOf(api.ErrNoRelay) {
		t.Errorf("forgetting it again: %v", err)
	}
}

// registerElder stores the entry of a process that has just started.
func (s *site) registerElder(url string) { s.registerElderAt(url, time.Now()) }

func (s *site) registerElderAt(url string, started time.Time) {
	entry := fmt.Appendf(nil, `{"v":1,"name":"elder","url":%q,"started":%q}`, url, started.Format(time.RFC3339Nano))
	const key = "brightrelay/relays/elder"
	s.put(key, string(checksum.Add([]byte(key), entry)))
}

// The node may be paused while it listens, for long enough that the relay returns, takes lessons and is cut off.
func TestARelayThatStartsAgainDuringAForgetIsStillAwaited(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	// The node's call comes just when it listens, and the answer does not name the relay.
	stranger := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { s.registerElder("http://" + r.Host) }))
	defer stranger.Close()
	page := carriedBy("elder", "maths", nil)
	page.NoWait = true
	expectAnswer(t, n.restore(t, page), api.CodePending, "elder")
	s.registerElder(stranger.URL)

	expectAnswer(t, n.forgetProcess(t, n.listedElder(t)), api.CodeRelayAlive, "since it has started again")
	expectAnswer(t, n.removeAnn(t), api.CodePending, "")
}

// restartElderAfterATry has a caller give up on forgetting a relay, which then starts again.
func (s *site) restartElderAfterATry(t *testing.T, n *local) {
	t.Helper()
	// The caller gives up just when the node listens.
	firstTry, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	stranger := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		giveUp()
		<-r.Context().Done()
	}))
	t.Cleanup(stranger.Close)
	page := carriedBy("elder", "maths", nil)
	page.NoWait = true
	expectAnswer(t, n.restore(t, page), api.CodePending, "elder")
	s.registerElder(stranger.URL)
	if err := api.Retry(firstTry, func() error { return n.api.ForgetRelay(firstTry, "elder") }); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first try got %v", err)
	}
	s.registerElder(stranger.URL)
}

func TestTheRepeatOfAForgetAtAnotherNodeIsAboutTheSameProcess(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n, other := s.start("first"), s.start("second")
	s.restartElderAfterATry(t, n)
	expectAnswer(t, other.forgetElder(t), api.CodeRelayAlive, "started again")
	if err := n.forgetElder(t); err != nil {
		t.Errorf("a new forget, after that refusal: %v", err)
	}
}

func TestTheRepeatOfAForgetIsAboutTheSameProcess(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	s.restartElderAfterATry(t, n)
	expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "meant for the process before")
	expectAnswer(t, n.removeAnn(t), api.CodePending, "")
	if err := n.forgetElder(t); err != nil {
		t.Errorf("a new forget, after that refusal: %v", err)
	}
}

func TestTheRepeatOfAForgetWhoseRefusalWasLostIsAboutTheSameProcess(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	s.restartElderAfterATry(t, n)
	expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "meant for the process before") // the caller never gets this answer
	repeat := n.forgetElder(t)
	knownbug.Expect(t, "late-forget", func(t testing.TB) {
		if repeat == nil {
			t.Error("the second repeat forgot the relay's next process")
		}
	})
}

func (n *local) listedElder(t *testing.T) (elder api.Relay) {
	t.Helper()
	eventually(t, "list the elder", func(ctx context.Context) error {
		relays, err := n.api.Relays(ctx)
		if err != nil || relays[0].Name != "elder" {
			return fmt.Errorf("%v, %w", relays, err)
		}
		elder = relays[0]
		return nil
	})
	return elder
}

func (n *local) forgetProcess(t *testing.T, process api.Relay) error {
	return onceSilent(t, func(ctx context.Context) error { return n.api.ForgetProcess(ctx, process) })
}

func (n *local) forgetSilentElder(t *testing.T) error {
	return onceSilent(t, func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "elder") })
}

// onceSilent repeats a forget while a busy node reads a last heartbeat late.
func onceSilent(t *testing.T, forget func(context.Context) error) (answer error) {
	t.Helper()
	eventually(t, "hear nothing", func(ctx context.Context) error {
		if answer = forget(ctx); api.CodeOf(answer) == api.CodeUnavailable || strings.Contains(fmt.Sprint(answer), "heartbeats") {
			return answer
		}
		return nil
	})
	return answer
}

// The first try may have gone to a node that was cut off, or its answer may have been lost.
func TestAForgetThatMayBeMeantForAnEarlierProcessIsRefusedOnce(t *testing.T) {
	t.Parallel()
	restored := func(page api.BackupPage) func(*testing.T, *site, *local) {
		page.NoWait = true
		return func(t *testing.T, _ *site, n *local) { expectAnswer(t, n.restore(t, page), api.CodePending, "") }
	}
	for earlier, play := range map[string]func(*testing.T, *site, *local){
		"is registered":  func(_ *testing.T, s *site, _ *local) { s.start("elder").stop() },
		"is left out":    restored(api.BackupPage{Rooms: []room.Room{}, Origin: &store.Origin{Store: "other", Relays: []string{"elder"}}}),
		"carried a room": restored(carriedBy("elder", "maths", nil)),
		"is forgotten": func(t *testing.T, s *site, n *local) {
			s.start("elder").stop()
			if err := n.forgetSilentElder(t); err != nil {
				t.Fatalf("forgetting the first process of a name: %v", err)
			}
		},
	} {
		t.Run("it "+earlier, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			n := s.start("first")
			play(t, s, n)
			s.start("elder").stop()
			expectAnswer(t, n.forgetSilentElder(t), api.CodeRelayAlive, "meant for the process before")
			if err := n.forgetSilentElder(t); err != nil {
				t.Errorf("a new forget, after that refusal: %v", err)
			}
		})
	}
}

func TestAProcessIsYoungIfItWasSeenToAppearWhateverItsClockSays(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	s.registerElderAt("http://"+freeAddress(t), time.Now().Add(-time.Hour))
	n.listedElder(t)
	expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "meant for the process before")

	s.registerElderAt("http://"+freeAddress(t), time.Now().Add(-time.Hour))
	if err := s.start("second").forgetElder(t); err != nil {
		t.Errorf("at a node that has only the date to go by: %v", err)
	}
}

func TestAForgetThatNamesItsProcessMeetsNoOther(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	elder := s.start("elder")
	before := elder.listedElder(t)
	elder.stop()
	elder = s.start("elder")
	latest := elder.listedElder(t)
	elder.stop()
	for range 2 {
		expectAnswer(t, n.forgetProcess(t, before), api.CodeRelayAlive, "since it has started again")
	}
	if err := n.forgetProcess(t, latest); err != nil {
		t.Error(err)
	}
}
