package node

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// awaitOwnBook returns once a relay's disk says that it heard someone after a time.
func awaitOwnBook(t *testing.T, n *harness.Node, after time.Time) {
	eventually(t, "save her visit", func(context.Context) error {
		packed, _ := os.ReadFile(filepath.Join(n.DataDir(), "book"))
		if b, err := room.DecodeBook(packed); heardUntil(b).Before(after) {
			return fmt.Errorf("%s has %+v, %w", n.Name, b, err)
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
		awaitOwnBook(t, n, heard)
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
	awaitOwnBook(t, owner, heard)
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

// No relay that has heard Ann outlives her lesson, and her stored visit has no length. So only the book in the store shows it.
func TestALessonThatLosesAllItsRelaysAndTheirDisksIsBilledUntilItsLastPacket(t *testing.T) {
	t.Parallel()
	app := &application{events: map[string]client.WebhookEvent{}}
	receiver := httptest.NewServer(app)
	t.Cleanup(receiver.Close)
	c := harnesstest.Start(t, 6, "--shards", "1", "--webhook-url", receiver.URL)
	app.key.Store(&c.Keys.WebhookKeys[0])
	relays, other := c.Nodes[3:], c.Nodes[0]
	for _, n := range c.Nodes[:3] {
		eventually(t, "set a drain", func(ctx context.Context) error { return n.API().Drain(ctx, n.Name, true) })
	}
	token := makeRoom(t, relays[0].API(), "maths", "ann")["ann"]
	var ann *client.Client
	eventually(t, "join", func(context.Context) (err error) {
		ann, err = client.Join(t.Context(), client.Config{URLs: []string{relays[0].URL}, Token: token, Audio: true})
		return err
	})
	t.Cleanup(ann.Close)
	stored := time.Now().Add(5 * time.Second)
	eventually(t, "back her visit up", func(ctx context.Context) error {
		page, err := other.API().Backup(ctx, "")
		if err == nil && page.Rooms[0].Attendance.Stays[0].Until.Time().Before(stored) {
			return fmt.Errorf("it has %+v", page.Rooms[0].Attendance)
		}
		return err
	})
	for _, n := range relays { // first, so that none takes over
		n.Pause()
	}
	died := time.Now()
	for _, n := range relays {
		n.Kill()
	}
	ann.Close()
	check := func(what string, got client.Attendance) {
		if stays := got.Members[0].Stays; len(stays) != 1 || !stays[0].Estimated || stays[0].Until.Before(stored.Truncate(time.Millisecond)) || stays[0].Until.After(died) {
			t.Errorf("she was last heard between %v and %v, and %s has %+v", stored, died, what, stays)
		}
	}
	time.Sleep(4 * time.Second) // which an estimate would bill
	var read client.Attendance
	eventually(t, "read the attendance", func(ctx context.Context) (err error) { read, err = other.API().Attendance(ctx, "maths"); return err })
	check("the API", read)
	eventually(t, "forget the relays", func(ctx context.Context) error {
		listed, err := other.API().Relays(ctx)
		for _, relay := range listed {
			if slices.Contains(relays, c.Named(relay.Name)) {
				err = errors.Join(err, other.API().ForgetProcess(ctx, relay.Name, api.ProcessName(relay.Started)))
			}
		}
		return err
	})
	eventually(t, "delete the room", func(ctx context.Context) error { return other.API().DeleteRoom(ctx, "maths") })
	check("the bill", *app.await(t, "lesson.started", "member.joined ann", "member.left ann", "lesson.ended", "report.ready")["lesson.ended"].Data.Attendance)
}
