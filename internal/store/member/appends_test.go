package member

import (
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

type entryCounter struct {
	rafthttp.Transporter
	messages, entries int
}

func (c *entryCounter) Send(messages []*raftpb.Message) {
	for _, m := range messages {
		c.messages, c.entries = c.messages+1, c.entries+len(m.Entries)
	}
}

func TestALeaderRepeatsEntriesOnlyOnceTheirFollowerHasShownThatItLacksThem(t *testing.T) {
	var link entryCounter
	appends := &singleAppends{Transporter: &link}
	expect := func(when string, to, term uint64, entries int) {
		t.Helper()
		link = entryCounter{}
		for range 100 { // replies to heartbeats
			appends.Send([]*raftpb.Message{{Type: new(raftpb.MsgApp), To: &to, Term: &term, Index: new(uint64(7)), Entries: make([]*raftpb.Entry, 3)}})
		}
		if link.messages != 100 || link.entries != entries {
			t.Errorf("%s: %d messages had %d entries", when, link.messages, link.entries)
		}
	}
	answer := func(index uint64) {
		appends.received(&raftpb.Message{Type: new(raftpb.MsgAppResp), From: new(uint64(1)), Term: new(uint64(2)), Index: &index})
	}
	expect("at first", 1, 2, 3)
	expect("to another follower", 2, 2, 3)
	answer(6)
	expect("after an earlier append's answer", 1, 2, 0)
	answer(7)
	expect("after they were lost", 1, 2, 3)
	expect("in another term", 1, 3, 3)
}
