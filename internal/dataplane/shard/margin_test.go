package shard

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

func TestALateWakeWidensTheMarginOfResends(t *testing.T) {
	conn := newRig(t, 1).socket()
	s, now := &shard{outbox: udp.NewOutbox()}, udp.Now()
	s.noteSleep(now-40*time.Millisecond, now-35*time.Millisecond, now)
	if margin := s.outbox.Margin(); margin < 30*time.Millisecond {
		t.Errorf("the media core would be told of only %v", margin)
	}
	s.outbox.Add([]byte{1}, conn.Addr(), udp.Now()+30*time.Millisecond)
	s.outbox.Add([]byte{2}, conn.Addr(), udp.Now()+time.Minute)
	if conn.Send(s.outbox); s.outbox.Stats.Expired != 1 || s.outbox.Stats.Packets != 1 {
		t.Errorf("%+v", s.outbox.Stats)
	}
}

func TestEachTickTellsTheMediaCoreOfTheMargin(t *testing.T) {
	const waited = 35 * time.Millisecond
	s := newRig(t, 1).engine.shards[0]
	var margin time.Duration
	s.call(func() {
		s.outbox.NoteWait(waited, udp.Now())
		s.tick()
		margin = s.core.SendMargin()
	})
	if margin < waited {
		t.Errorf("it was told of %v", margin)
	}
}
