package reach

import (
	"testing"
	"time"
)

func TestReachIsProvenOnlyByRepliesThroughTwoConnections(t *testing.T) {
	const firstConnection = int((2*time.Second - UnreachedAfter) / UnreachedEvery)
	ask := func(r *Comparison, now *time.Time, times int, every, sinceHeard time.Duration) (proven bool) {
		for range times {
			*now = now.Add(every)
			proven = r.Missed(*now, NewConnection, sinceHeard < UnreachedEvery) || proven
		}
		return proven
	}
	for name, c := range map[string]struct {
		pause, every, sinceHeard time.Duration
		proven                   bool
	}{
		"the next fails too":        {time.Second, UnreachedEvery, 0, true},
		"a later one does":          {time.Minute, UnreachedEvery, 0, false},
		"its own link is down":      {time.Second, UnreachedEvery, time.Second, false},
		"late questions in a bunch": {time.Second, time.Millisecond, 0, false},
	} {
		r, now := &Comparison{}, time.Now()
		if ask(r, &now, firstConnection, UnreachedEvery, 0) {
			t.Fatal("one connection is a proof")
		}
		if now = now.Add(c.pause); ask(r, &now, firstConnection, c.every, c.sinceHeard) != c.proven {
			t.Errorf("%s: proven is not %v", name, c.proven)
		}
	}
}

func TestSignallingIsProvenOnlyByUnbrokenAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		pause, sinceHeard time.Duration
		proven            bool
	}{
		"it goes on answering":       {0, 0, true},
		"it replaces its socket":     {0, time.Second, true},
		"its own link is down":       {0, 3 * time.Second, false},
		"the asker hears it between": {UnsignalledAfter, 0, false},
	} {
		g, now := &Comparison{}, time.Now()
		ask := func() (proven bool) {
			for end := now.Add(DialLasts * 2 / 3); now.Before(end); now = now.Add(UnreachedEvery) {
				proven = g.Missed(now, Signalling, true) || proven
			}
			return proven
		}
		if ask() {
			t.Fatal("it is proven too soon")
		}
		now = now.Add(c.pause)
		for silent := time.Duration(0); silent < c.sinceHeard; silent += UnreachedEvery {
			now = now.Add(UnreachedEvery)
			g.Missed(now, Signalling, c.sinceHeard <= PongLasts)
		}
		if ask() != c.proven {
			t.Errorf("%s: proven is not %v", name, c.proven)
		}
	}
}
