package node

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// awaitOwnPulse returns once a relay's disk says that it served Ann without the store after a time.
func awaitOwnPulse(t *testing.T, n *harness.Node, after time.Time) {
	eventually(t, "serve the lesson alone", func(context.Context) error {
		var pulse map[string]room.LastSeen
		text, _ := os.ReadFile(filepath.Join(n.DataDir(), "pulse"))
		if json.Unmarshal(text, &pulse) != nil || pulse["maths"]["ann"].Time().Before(after) {
			return fmt.Errorf("its pulse is %s", text)
		}
		return nil
	})
}

func TestAStandbyKeepsOnDiskTheVisitsThatItHearsWithoutTheStore(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 5, "--shards", "1")
	members, relays := c.Nodes[:3], c.Nodes[3:]
	for _, n := range members {
		eventually(t, "set a drain", func(ctx context.Context) error { return n.API().Drain(ctx, n.Name, true) })
	}
	token := makeRoom(t, relays[0].API(), "maths", "ann")["ann"]
	var ann *client.Client
	eventually(t, "join", func(context.Context) (err error) {
		ann, err = client.Join(t.Context(), client.Config{URLs: []string{relays[0].URL}, Token: token, Audio: true})
		return err
	})
	t.Cleanup(ann.Close)
	awaitRoom(t, relays[0].API(), "maths", "get a standby", func(r api.Room) bool { return r.Standby != "" })
	for _, n := range members {
		n.Kill()
	}
	heard := time.Now().Add(2 * time.Second)
	for _, n := range relays {
		eventually(t, "save her visit", func(context.Context) error {
			var saved []struct{ Spans []room.Span }
			text, _ := os.ReadFile(filepath.Join(n.DataDir(), "unbilled"))
			if json.Unmarshal(text, &saved) != nil || len(saved) != 1 || saved[0].Spans[len(saved[0].Spans)-1].Until.Time().Before(heard) {
				return fmt.Errorf("%s has %q", n.Name, text)
			}
			return nil
		})
	}
}

func TestARelayThatRestartsAfterLosingItsRoomBillsWhatOnlyItHeard(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 4, "--shards", "1")
	owner, others := c.Nodes[3], c.Nodes[:3] // those hold the store
	drainOthers := func(drain bool) {
		for _, n := range others {
			eventually(t, "set a drain", func(ctx context.Context) error { return n.API().Drain(ctx, n.Name, drain) })
		}
	}
	drainOthers(true)
	tokens := makeRoom(t, owner.API(), "maths", "ann", "bob")
	join := func(n *harness.Node, member string) (joined *client.Client) {
		eventually(t, "join", func(context.Context) (err error) {
			joined, err = client.Join(t.Context(), client.Config{URLs: []string{n.URL}, Token: tokens[member], Audio: true})
			return err
		})
		t.Cleanup(joined.Close)
		return joined
	}
	ann := join(owner, "ann")
	drainOthers(false)
	awaitRoom(t, owner.API(), "maths", "get a standby", func(r api.Room) bool { return r.Standby != "" })
	for _, n := range others {
		n.Kill()
	}
	heard := time.Now().Add(8 * time.Second)
	awaitOwnPulse(t, owner, heard.Add(8*time.Second)) // by then the store takes it for a stop
	owner.Kill()
	ann.Close()

	for _, n := range others {
		must(0, n.Restart(harness.KeptDisk))
	}
	join(others[0], "bob")
	must(0, owner.Restart(harness.KeptDisk))
	eventually(t, "bill her time", func(ctx context.Context) error {
		read, err := others[0].API().Attendance(ctx, "maths")
		if err != nil {
			return err
		}
		if visits := read.Members[0].Stays; visits[len(visits)-1].Until.Before(heard) {
			return fmt.Errorf("she was heard at %v, and her visits are %+v", heard, visits)
		}
		return nil
	})
}
