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

// The node may be paused while it listens, for long enough that the relay returns, takes lessons and is cut off.
// registerElder stores the entry of a process that has just started.
func (s *site) registerElder(url string) {
	entry := fmt.Appendf(nil, `{"v":1,"name":"elder","url":%q,"started":%q}`, url, time.Now().Format(time.RFC3339Nano))
	const key = "brightrelay/relays/elder"
	s.put(key, string(checksum.Add([]byte(key), entry)))
}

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

	expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "started again")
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
	answer := other.forgetElder(t)
	knownbug.Expect(t, "late-forget", func(t testing.TB) {
		if api.CodeOf(answer) != api.CodeRelayAlive {
			t.Errorf("the repeat got %v", answer)
		}
	})
}

func TestTheRepeatOfAForgetIsAboutTheSameProcess(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	s.restartElderAfterATry(t, n)
	expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "started again after an earlier try")
	expectAnswer(t, n.removeAnn(t), api.CodePending, "")
	if err := n.forgetElder(t); err != nil {
		t.Errorf("a new forget, after that refusal: %v", err)
	}
}
