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
				narrow = r.probeRound(b, &count, c.drops)
			}
			if narrow != c.narrow {
				t.Errorf("narrow is %v", narrow)
			}
		})
	}
}

func TestAWidePathIsProbedAgainOnceItLosesPackets(t *testing.T) {
	for _, loses := range []bool{false, true} {
		r := newRig(t, 1)
		_, b := r.pair(r.room(false))
		r.clients = nil
		var count int
		r.probeRound(b, &count, func(int, int, int) bool { return false })
		if loses {
			r.until("a loss", func() bool {
				b.audioIndex++
				b.speak()
				stats, _ := b.session.Stats()
				return stats.Up.Lost > 0
			})
		}
		var narrow, probed bool
		for range 10 {
			narrow = r.probeRound(b, &count, func(down, _, _ int) bool { probed = true; return down > 1180 })
		}
		if narrow != loses || probed != loses {
			t.Errorf("with loss %t, it is probed %t and narrow %t", loses, probed, narrow)
		}
	}
}

// probeRound samples a session, and answers the probes that its path does not drop.
func (r *rig) probeRound(b *client, count *int, drops func(down, up, count int) bool) (narrow bool) {
	b.session.Stats()
	narrow = b.session.Narrow()
	b.session.Probe() // whose reply ends the round
	var answered uint64
	before, _ := b.session.Contact()
	r.until("the round's end", func() (ended bool) {
		for _, p := range b.conn.Receive(r.inbox) {
			reply := transport.AnswerProbe(p.Data, b.answer.ICE)
			id, _ := transport.ReplyID(reply)
			last := reply != nil && probeKind(sentAt(id))%probeKinds == contactProbe
			if *count++; last || reply != nil && !drops(len(p.Data), len(reply), *count) {
				b.send(reply)
				answered++
			}
			ended = ended || last
		}
		return ended
	})
	r.until("the replies", func() bool { now, _ := b.session.Contact(); return now.Replies >= before.Replies+answered })
	return narrow
}
