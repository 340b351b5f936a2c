package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store"
)

func expectAnswer(t *testing.T, err error, code api.Code, words string) {
	t.Helper()
	if api.CodeOf(err) != code || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want %s with %q", err, code, words)
	}
}

func metricsOf(ctx context.Context, client *api.Client) (string, error) {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, client.URL+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+client.Key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	served, err := io.ReadAll(response.Body)
	return string(served), err
}

// The dead relay embeds a member of the store.
func TestAWaitForADeadRelayNamesItAndEndsWhenItIsForgotten(t *testing.T) {
	t.Parallel()
	l := startLesson(t, false)
	awaitGauge := func(want bool) {
		eventually(t, "count the rooms that wait", func(ctx context.Context) error {
			served, err := metricsOf(ctx, l.other.API())
			if strings.Contains(served, fmt.Sprintf("brightrelay_rooms_awaiting_relay{relay=%q} 1", l.owner.Name)) != want {
				return errors.New("not yet")
			}
			return err
		})
	}
	l.owner.Kill()
	l.expectRemovalPending()
	expectAnswer(t, l.removeBob(t.Context()), api.CodePending, "brightrelay relays forget "+l.owner.Name)
	awaitGauge(true)

	eventually(t, "forget", func(ctx context.Context) error { return l.other.API().ForgetRelay(ctx, l.owner.Name) })
	eventually(t, "acknowledge", l.removeBob)
	awaitGauge(false)

	// A new machine takes its place in the store, which then survives the loss of another.
	if err := errors.Join(l.owner.Restart(harness.EmptyDisk), l.owner.AwaitReady(t.Context())); err != nil {
		t.Fatal(err)
	}
	l.other.Kill()
	awaitRoom(t, l.owner.API(), "maths", "keep the removal", func(r api.Room) bool { return len(r.Members) == 1 })
}

func TestARelayThatCanStillBeHeardIsNotForgotten(t *testing.T) {
	t.Parallel()
	l := startLesson(t, false)
	expectRefusal := func(sign string) {
		eventually(t, "hear that "+sign, func(ctx context.Context) error {
			err := l.other.API().ForgetRelay(ctx, l.owner.Name)
			if err == nil {
				t.Fatalf("it was forgotten, though %s", sign)
			}
			if api.CodeOf(err) == api.CodeRelayAlive && strings.Contains(err.Error(), sign) {
				return nil
			}
			return err
		})
	}
	expectRefusal("it answers heartbeats")

	heal := l.owner.Isolate()
	l.switchOver("ann")
	expectRefusal("it answers at " + l.owner.URL)
	heal()
	if err := errors.Join(l.owner.AwaitReady(t.Context()), syscall.Kill(l.owner.PID(), syscall.SIGSTOP)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "reach the member again", func(ctx context.Context) error {
		return expectStatus(http.DefaultClient, l.other.URL+"/readyz", http.StatusOK)
	})
	time.Sleep(time.Second) // for its last heartbeat to age, and for a new connection to its member
	expectRefusal("its member of the store answers")
}

func TestANodeThatHearsNoPeerForgetsNoRelay(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 4, "--shards", "1")
	deaf, silent := c.Nodes[0], c.Nodes[3]
	in, out := deaf.Routes(deaf.Peers()...)
	heal := c.CutPeerPort(append(in, out...)...)
	silent.Kill()
	process := must(deaf.API().Relays(t.Context()))[silent.Index]
	eventually(t, "refuse", func(ctx context.Context) error {
		err := deaf.API().ForgetProcess(ctx, process)
		if err == nil {
			t.Fatal("it was forgotten, though the node could not know whether others hear it")
		}
		if api.CodeOf(err) == api.CodeUnavailable && strings.Contains(err.Error(), "hears none of the others") {
			return nil
		}
		return err
	})
	heal()
	eventually(t, "forget", func(ctx context.Context) error { return deaf.API().ForgetProcess(ctx, process) })
}

func TestACutOffNodeDoesNotGiveItsListOfRelaysAsCurrent(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 4, "--shards", "1")
	sound, cut, gone := c.Nodes[0], c.Nodes[1], c.Nodes[3]
	gone.Kill()
	heal := cut.Isolate()
	eventually(t, "forget", func(ctx context.Context) error {
		if err := sound.API().ForgetRelay(ctx, gone.Name); api.CodeOf(err) != api.CodeNotFound {
			return cmp.Or(err, errors.New("it was still there"))
		}
		return nil
	})
	if list, err := cut.API().RelayList(t.Context()); err != nil || !list.Stale || len(list.Relays) != 4 {
		t.Errorf("while it is cut off: %+v, %v", list, err)
	}
	heal()
	eventually(t, "confirm the list", func(ctx context.Context) error {
		list, err := cut.API().RelayList(ctx)
		if err != nil || list.Stale {
			return fmt.Errorf("%+v, %w", list, err)
		}
		if len(list.Relays) != 3 {
			t.Errorf("it confirmed %+v", list)
		}
		return nil
	})
}

// The elder is only an entry in the registry, as a node of the last release is while it is cut off.
func TestDuringAnUpgradeAChangeWaitsForEveryRelay(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	s.start("second")
	placeRoom(t, n.api, "maths", makeRoom(t, n.api, "maths", "ann", "bob")["ann"])
	if err := n.api.RemoveMember(t.Context(), "maths", "bob"); err != nil {
		t.Fatal(err)
	}

	stranger := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) // has its address now
	defer stranger.Close()
	rooms := must(store.Open(store.Config{Members: map[string]string{"first": strings.TrimPrefix(s.store, "first=")}, Keys: s.keys}))
	defer rooms.Close()
	must(rooms.UpdateRelay(t.Context(), "elder", func(r *store.Relay) error {
		r.URL, r.PeerAddr, r.TwoStandbys, r.Started = stranger.URL, freeAddress(t), true, time.Now()
		r.StoreOnly = r.Started.Add(-time.Hour) // it has been rolled back
		return nil
	}))
	eventually(t, "see the elder", func(ctx context.Context) error {
		if relays, err := n.api.Relays(ctx); len(relays) < 3 {
			return fmt.Errorf("%v, %w", relays, err)
		}
		return nil
	})
	expectAnswer(t, n.api.RemoveMember(t.Context(), "maths", "ann"), api.CodePending, "relays forget elder")
	makeRoom(t, n.api, "next-week", "cat")
	eventually(t, "show the wait", func(ctx context.Context) error {
		if served, err := metricsOf(ctx, n.api); !strings.Contains(served, `brightrelay_rooms_awaiting_relay{relay="elder"} 1`) {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})

	eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "elder") })
	eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "ann") })
}
