package member

import (
	"strings"
	"testing"
	"time"
)

func TestALeaderResignsOnceInASpellOfSlowReads(t *testing.T) {
	// Each letter is a read: quick or slow, and a capital if the member leads. After F, which is slow, a handover fails.
	for name, c := range map[string]struct {
		reads string
		want  int
	}{
		"a slow disk":             {"QQSQSQS", 1},
		"one long pause":          {"QQQSSQQQ", 0},
		"now and then":            {strings.Repeat("SQQQQ", 20), 0},
		"a slow follower":         {"ssssss", 0},
		"elected after an outage": {"ssssSQQQ", 0},
		"all members are slow":    {strings.Repeat("SSSSqsqs", 50), 1},
		"two handovers fail":      {"SSFFSSSS", 3},
		"slow again later":        {"SSS" + strings.Repeat("q", 64) + "SSS", 2},
	} {
		var p pace
		var got int
		for _, read := range c.reads {
			took := time.Millisecond
			if read != 'q' && read != 'Q' {
				took = 450 * time.Millisecond
			}
			p.note(took, read < 'a', func() bool { got++; return read != 'F' })
		}
		if got != c.want {
			t.Errorf("%s: it resigned %d times", name, got)
		}
	}
}

func TestFailedReadsRenewTheStreamsUnlessTheMemberIsOnlyBehindInApplying(t *testing.T) {
	for name, c := range map[string]struct {
		commits, backlog uint64 // during each read, and at its end
		want             int
	}{
		"nothing arrives":             {0, 0, 3},
		"commits arrive, but no read": {5, 0, 2},
		"it works through a backlog":  {5, 100, 0},
	} {
		var failed failedReads
		var got int
		for read := range uint64(6) {
			before := 1000 + read*c.commits
			if failed.blameStreams(before, before+c.commits, before+c.commits-c.backlog) {
				got++
			}
		}
		if got != c.want {
			t.Errorf("%s: %d renewals in 6 reads", name, got)
		}
	}
}
