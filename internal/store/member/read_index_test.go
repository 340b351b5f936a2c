package member

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// indexAmong is member a's. Raft's own way never answers.
func indexAmong(others string, own standing, leader string, ask func(name string) standing) *readIndex {
	x := &readIndex{
		own: func() (standing, string) { return own, leader }, ask: ask, turns: map[string]chan struct{}{},
		viaRaft: func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	}
	for _, name := range others {
		x.turns[string(name)] = make(chan struct{}, 1)
	}
	return x
}

func TestOnlyAQuorumInTheLeadersTermGivesAReadItsIndex(t *testing.T) {
	leads, follows, later := standing{1, 5, 90}, standing{1, 5, 0}, standing{1, 6, 0}
	for name, c := range map[string]struct {
		own     standing
		leader  string
		others  string
		answers map[string]standing
		want    uint64
	}{
		"a follower and its leader":              {follows, "b", "bc", map[string]standing{"b": leads}, 90},
		"a leader and one follower":              {leads, "a", "bc", map[string]standing{"c": follows}, 90},
		"a leader that is cut off":               {leads, "a", "bc", nil, 0},
		"a leader that has been replaced":        {leads, "a", "bc", map[string]standing{"b": {1, 6, 95}, "c": later}, 0},
		"a follower that has voted since":        {later, "b", "bc", map[string]standing{"b": leads}, 0},
		"a leader with no commit in its term":    {follows, "b", "bc", map[string]standing{"b": follows, "c": follows}, 0},
		"the leader of another store":            {follows, "b", "bc", map[string]standing{"b": {2, 5, 90}}, 0},
		"a member that knows no leader":          {follows, "", "bc", map[string]standing{"b": leads}, 0},
		"three of five":                          {follows, "b", "bcde", map[string]standing{"b": leads, "e": follows}, 90},
		"two of five, while three have moved on": {follows, "b", "bcde", map[string]standing{"b": leads, "c": later, "d": later, "e": later}, 0},
		"four of five without their leader":      {follows, "b", "bcde", map[string]standing{"c": follows, "d": follows, "e": follows}, 0},
	} {
		x := indexAmong(c.others, c.own, c.leader, func(name string) standing { return c.answers[name] })
		if got := x.confirm(t.Context()); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestAReadWaitsForAllThatWasCommittedBeforeItCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip, lag = 10 * time.Millisecond, 30 * time.Millisecond
		began, questions := time.Now(), atomic.Int32{}
		commit := func() uint64 { return 1 + uint64(time.Since(began).Milliseconds()) }
		x := indexAmong("bc", standing{1, 5, 0}, "b", func(string) standing {
			defer time.Sleep(trip)
			questions.Add(1)
			return standing{1, 5, commit()}
		})
		x.applied = func(index uint64) <-chan struct{} {
			done := make(chan struct{})
			time.AfterFunc(time.Until(began.Add(time.Duration(index)*time.Millisecond+lag)), func() { close(done) })
			return done
		}
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() {
				came := time.Now()
				if err := x.await(t.Context()); err != nil || time.Since(came) < lag || time.Since(came) > lag+trip+time.Millisecond {
					t.Errorf("a read took %v, and gave %v", time.Since(came), err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if reads.Wait(); questions.Load() > 12 {
			t.Errorf("they asked %d times", questions.Load())
		}
	})
}

func TestAMemberThatHangsGetsOneQuestionAndHoldsUpNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hanging atomic.Int32
		x := indexAmong("bc", standing{1, 5, 90}, "a", func(name string) standing {
			if time.Sleep(time.Millisecond); name == "b" {
				hanging.Add(1)
				time.Sleep(readTimeout)
			}
			return standing{1, 5, 0}
		})
		began := time.Now()
		for range 100 {
			if index, err := x.find(); index != 90 || err != nil {
				t.Fatal(index, err)
			}
		}
		if took := time.Since(began); took > 100*time.Millisecond || hanging.Load() != 1 {
			t.Errorf("they took %v, and %d questions hang", took, hanging.Load())
		}
		time.Sleep(readTimeout)
	})
}

func TestReadsGoByRaftWhileQuestionsGetNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 5 * time.Millisecond
		var lost atomic.Bool
		x := indexAmong("bc", standing{1, 5, 0}, "b", func(string) standing { time.Sleep(readTimeout); return standing{} })
		x.viaRaft = func(context.Context) error {
			if time.Sleep(trip); lost.Load() {
				return errors.New("no leader")
			}
			return nil
		}
		for _, want := range []time.Duration{heartbeat + trip, trip, trip} {
			began := time.Now()
			if _, err := x.find(); err != nil || time.Since(began) != want {
				t.Errorf("a round took %v and not %v, and gave %v", time.Since(began), want, err)
			}
		}
		lost.Store(true)
		if x.await(t.Context()) == nil {
			t.Error("a read went on with no quorum")
		}
		time.Sleep(readTimeout)
	})
}
