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

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// registerElder stores the entry of a process that has just started, and returns its name.
func (s *site) registerElder(url string) (process string) {
	const key = "brightrelay/relays/elder"
	process = api.ProcessName(time.Now())
	s.put(key, string(checksum.Add([]byte(key), fmt.Appendf(nil, `{"v":%d,"name":"elder","url":%q,"started":%q}`, compat.Newest, url, process))))
	return process
}

// startBesideElder returns a node with a room whose changes wait for the relay "elder", which is not registered.
func (s *site) startBesideElder(t *testing.T) *local {
	n := s.start("first")
	makeRoom(t, n.api, "maths", "ann")
	rooms := must(store.Open(store.Config{Members: map[string]string{"first": strings.TrimPrefix(s.store, "first=")}, Keys: s.keys}))
	defer rooms.Close()
	must(rooms.Update(t.Context(), "maths", func(r *room.Room) error {
		r.Epoch, r.Former = 2, []room.Former{{Relay: "elder", Epoch: 1, Clients: []string{"ann/laptop"}}}
		return nil
	}))
	return n
}

// forget repeats the call while a busy node reads a last heartbeat late. An empty process names none.
func (n *local) forget(t *testing.T, relay, process string) (answer error) {
	t.Helper()
	eventually(t, "hear nothing", func(ctx context.Context) error {
		if process == "" {
			answer = n.api.ForgetRelay(ctx, relay)
		} else {
			answer = n.api.ForgetProcess(ctx, relay, process)
		}
		if text := fmt.Sprint(answer); api.CodeOf(answer) == api.CodeUnavailable || strings.Contains(text, "heartbeats") || strings.Contains(text, "hears it") {
			return answer
		}
		return nil
	})
	return answer
}

// Any of the calls may be a late repeat of one that was meant for the process before.
func TestAForgetEndsAWaitOnlyIfItNamesTheLatestProcess(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n, url := s.startBesideElder(t), "http://"+freeAddress(t)
	before, latest := s.registerElder(url), s.registerElder(url)
	advice := "`brightrelay relays forget elder --started " + latest + "`"
	for _, at := range []*local{n, s.start("second"), n} {
		expectAnswer(t, at.forget(t, "elder", ""), api.CodeRelayAwaited, advice)
		expectAnswer(t, at.forget(t, "elder", before), api.CodeRelayAlive, advice)
		expectAnswer(t, at.forget(t, "elder", "none"), api.CodeRelayAlive, advice)
	}
	removal := n.removeAnn(t)
	expectAnswer(t, removal, api.CodePending, advice)
	if err := n.follow(t, removal); err != nil {
		t.Fatal(err)
	}
	n.expectAcknowledged(t)
}

// A released program's restore leaves such rooms.
func TestARelayThatOnlyARoomNamesIsCountedAndCanBeForgotten(t *testing.T) {
	t.Parallel()
	n := newSite(t).startBesideElder(t)
	refusal := n.forget(t, "elder", "")
	expectAnswer(t, refusal, api.CodeRelayAwaited, "--started none")
	expectAnswer(t, n.removeAnn(t), api.CodePending, "--started none")
	eventually(t, "count the room", func(ctx context.Context) error {
		if served, err := metricsOf(ctx, n.api); !strings.Contains(served, `brightrelay_rooms_awaiting_relay{relay="elder"} 1`) {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
	if err := n.follow(t, refusal); err != nil {
		t.Fatal(err)
	}
	n.expectAcknowledged(t)
}

// The node may be paused while it listens, for long enough that the relay returns, takes lessons and is cut off.
func TestARelayThatStartsAgainDuringAForgetIsStillAwaited(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.startBesideElder(t)
	// The node's call comes just when it listens, and the answer does not name the relay.
	stranger := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { s.registerElder("http://" + r.Host) }))
	defer stranger.Close()
	expectAnswer(t, n.forget(t, "elder", s.registerElder(stranger.URL)), api.CodeRelayAlive, "since it has started again")
	expectAnswer(t, n.removeAnn(t), api.CodePending, "")
}

func TestARelayThatHasJustStoppedIsNotTakenForRunning(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	// A busy node may read a last heartbeat late, and must then refuse. Without the wait, every try is refused.
	eventually(t, "forget at once", func(ctx context.Context) error {
		elder := s.start("elder")
		expectAnswer(t, n.api.ForgetRelay(ctx, "elder"), api.CodeRelayAlive, "")
		_, _ = n.api.RelayList(ctx) // which pings it
		elder.stop()
		return n.api.ForgetRelay(ctx, "elder")
	})
}
