package shard

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/transport"
)

func TestAPathIsNarrowOnlyIfItDropsLargePacketsAlone(t *testing.T) {
	for name, c := range map[string]struct {
		drops  func(down, up, count int) bool
		narrow bool
	}{
		"a tunnel":   {func(down, _, _ int) bool { return down > 1180 }, true},
		"an uplink":  {func(_, up, _ int) bool { return up > 1180 }, true},
		"heavy loss": {func(_, _, count int) bool { return count%5 < 3 }, false},
		"an outage":  {func(int, int, int) bool { return true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			_, b := r.pair(r.room(false))
			r.clients = nil
			var count int
			var narrow bool
			for range 8 {
				narrow = b.session.Narrow()
				b.session.Probe() // whose reply ends the round
				var answered uint64
				before, _ := b.session.Contact()
				r.until("the round's end", func() (ended bool) {
					for _, p := range b.conn.Receive(r.inbox) {
						reply := transport.AnswerProbe(p.Data, b.answer.ICE)
						id, _ := transport.ReplyID(reply)
						last := reply != nil && probeKind(sentAt(id))%probeKinds == contactProbe
						if count++; last || reply != nil && !c.drops(len(p.Data), len(reply), count) {
							b.send(reply)
							answered++
						}
						ended = ended || last
					}
					return ended
				})
				r.until("the replies", func() bool { now, _ := b.session.Contact(); return now.Replies >= before.Replies+answered })
			}
			if narrow != c.narrow {
				t.Errorf("narrow is %v", narrow)
			}
		})
	}
}
