package cluster

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A record may lie in the socket of a paused peer for any time.
func TestNoRecordFromAPeerBringsBackADeletedRoom(t *testing.T) {
	engine, err := shard.Start(shard.Config{Shards: 1, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	type batch = store.Batch[room.Room]
	old := room.Room{ID: "maths", Owner: "other", Standby: "here", Epoch: 1, Revision: 5}
	histories := map[string][]batch{
		"it saw the deletion":         {{Reset: true, Put: []room.Room{old}, Revision: 5}, {Gone: []string{old.ID}, Revision: 6}},
		"its watch was reset":         {{Reset: true, Put: []room.Room{old}, Revision: 5}, {Reset: true, Revision: 9}},
		"it started after a deletion": {{Reset: true, Revision: 9}},
	}
	messages := map[string]func(*Cluster, room.Room) (served bool){
		"tell": func(c *Cluster, r room.Room) bool {
			_, _ = c.onTell(tell{Room: &r, Revision: r.Revision})
			return len(c.heldRooms(func(*room.Room) bool { return true })) > 0
		},
		"mirror": func(c *Cluster, r room.Room) bool {
			_, err := c.onMirror(mirrorRequest{Record: record{r, r.Revision}, Mirror: lesson.Mirror{Room: r.ID, Epoch: r.Epoch}})
			return err == nil
		},
	}
	for history, batches := range histories {
		for message, send := range messages {
			t.Run(history+"/"+message, func(t *testing.T) {
				c := New(Config{Self: store.Relay{Name: "here"}, Keys: nodeBeside(t).config.Keys, Hub: signal.NewHub(signal.Config{Relay: "here", Engine: engine})})
				close(c.joined)
				for _, b := range batches {
					c.applyBatch(b)
				}
				c.planner.Upkeep(c.now()+time.Hour, time.Now(), nil, false)
				if send(c, old) {
					t.Error("the deleted room is back")
				}
				remade := old
				remade.Revision = 10
				if !send(c, remade) {
					t.Error("a record that is ahead of the watch is not served")
				}
			})
		}
	}
}
