package node

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// awaitPulse returns once the store knows that a lesson ran after a time.
func (s *site) awaitPulse(after time.Time) {
	etcd := s.etcd()
	eventually(s.t, "get a pulse", func(ctx context.Context) error {
		var pulse struct{ At time.Time }
		found, err := etcd.Range(ctx, &pb.RangeRequest{Key: []byte(layout.Pulse)})
		if len(found.GetKvs()) == 0 || json.Unmarshal(found.Kvs[0].Value, &pulse) != nil || pulse.At.Before(after) {
			return fmt.Errorf("the last was at %v, %w", pulse.At, err)
		}
		return nil
	})
}

// The only node has nowhere to hand its lesson, so its disk is left as a crash or a snapshot would show it.
func TestADiskShowsUntilWhenItsLessonRanAndTakesNoLaterOneForIt(t *testing.T) {
	t.Parallel()
	s, dir := newSite(t), t.TempDir()
	first := s.start("first", "--data-dir", dir, "--drain-timeout", "1s")
	tokens := makeRoom(t, first.api, "maths", "ann", "bob")
	join := func(n *local, member string) {
		eventually(t, "join", func(context.Context) error {
			joined, err := client.Join(t.Context(), client.Config{URLs: []string{n.url}, Token: tokens[member], Audio: true})
			if err == nil {
				t.Cleanup(joined.Close)
			}
			return err
		})
	}
	join(first, "ann")
	running := time.Now().Add(3 * time.Second)
	s.awaitPulse(running)
	first.stop()
	latest := time.Now().Add(store.PulseEvery)

	saved := must(store.Salvage(t.Context(), dir)).Rooms[0].Attendance
	if until := saved.Stays[len(saved.Stays)-1].Until.Time(); until.Before(running) || until.After(latest) {
		t.Errorf("a visit that ended between %v and %v is salvaged as %+v", running, latest, saved)
	}

	s.clock = func() time.Time { return time.Now().Add(time.Minute) }
	first = s.start("first", "--data-dir", dir)
	join(first, "bob")
	records := s.openStore()
	defer records.Close()
	var now room.Room
	eventually(t, "read the room", func(ctx context.Context) (err error) { now, err = records.Get(ctx, "maths"); return err })
	if saved.Started == 0 || now.Attendance.Started <= saved.Started {
		t.Errorf("%+v would be billed under the ID of %+v", now.Attendance, saved)
	}
	var read client.Attendance
	eventually(t, "read the attendance", func(ctx context.Context) (err error) { read, err = first.api.Attendance(ctx, "maths"); return err })
	if visits := read.Members[0].Stays; visits[len(visits)-1].Until.After(latest) {
		t.Errorf("the cluster had stopped by %v, and the visits are %+v", latest, visits)
	}
}

func TestAnOwnerStoresThatItsLessonHasOutlastedAStop(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first", "--drain-timeout", "1s")
	token := makeRoom(t, n.api, "maths", "ann")["ann"]
	var ann *client.Client
	eventually(t, "join", func(context.Context) (err error) {
		ann, err = client.Join(t.Context(), client.Config{URLs: []string{n.url}, Token: token, Audio: true})
		return err
	})
	defer ann.Close()
	s.awaitPulse(time.Now().Add(2 * store.PulseEvery)) // the writes of her join are over

	resumed := time.Now()
	noted, etcd := must(json.Marshal(store.Stop{Stopped: resumed.Add(-time.Minute), Resumed: resumed})), s.etcd()
	eventually(t, "note a stop", func(ctx context.Context) error {
		_, err := etcd.Put(ctx, &pb.PutRequest{Key: []byte(layout.Pulse), Value: checksum.Add([]byte(layout.Pulse), noted)})
		return err
	})
	records := s.openStore()
	defer records.Close()
	eventually(t, "store her visit again", func(ctx context.Context) error {
		r, err := records.Get(ctx, "maths")
		if err == nil && r.Attendance.Observed < room.MillisOf(resumed) {
			return fmt.Errorf("the cluster resumed at %v, and the record has %+v", resumed, r.Attendance)
		}
		return err
	})
}
