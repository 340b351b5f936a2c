package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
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
	removal := l.removeBob(t.Context())
	expectAnswer(t, removal, api.CodePending, "brightrelay relays forget "+l.owner.Name)
	awaitGauge(true)

	eventually(t, "forget", func(ctx context.Context) error {
		return l.other.API().ForgetProcess(ctx, l.owner.Name, api.JoinPending(removal).Started[l.owner.Name])
	})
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

	heal := l.cutOffOwner()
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

// The node that is asked hears no peer, and cannot reach the relay at its URL.
func TestAForgetIsRefusedWhileAnyNodeHearsTheRelay(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 4, "--shards", "1")
	asked, relay := c.Nodes[0], c.Nodes[3]
	members, args := map[string]string{}, asked.Args()
	for entry := range strings.SplitSeq(args[slices.Index(args, "--store-members")+1], ",") {
		name, address, _ := strings.Cut(entry, "=")
		members[name] = address
	}
	rooms := must(store.Open(store.Config{Members: members, Keys: c.Keys}))
	defer rooms.Close()
	process := must(rooms.UpdateRelay(t.Context(), relay.Name, func(r *store.Relay) error { r.URL = "http://" + freeAddress(t); return nil }))
	in, out := asked.Routes(asked.Peers()...)
	c.CutPeerPort(append(in, out...)...)
	forget := func(ctx context.Context) error {
		return asked.API().ForgetProcess(ctx, relay.Name, api.ProcessName(process.Started))
	}
	eventually(t, "refuse", func(ctx context.Context) error {
		err := forget(ctx)
		if err == nil {
			t.Fatal("it was forgotten, though others hear it")
		}
		if api.CodeOf(err) == api.CodeRelayAlive && strings.Contains(err.Error(), "another node hears it") {
			return nil
		}
		return err
	})
	relay.Kill()
	eventually(t, "forget, though the node still hears nobody", forget)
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
