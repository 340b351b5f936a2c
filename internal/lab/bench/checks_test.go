package bench

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/media"
)

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// pair is a lesson of two whose media goes straight from one to the other, in
// made-up time, except while the relay that is not there is down.
type pair struct {
	*lesson
	down bool
	seq  [2]uint16
}

func newPair(t *testing.T) *pair {
	t.Helper()
	s := parse(t, "{name: pair, duration: 20s, rooms: [{name: pair, count: 1, people: [{count: 2, link: clean}]}]}")
	r := &run{scenario: s, network: link.NewNetwork(s), relays: &relays{}, people: map[int]*person{}}
	w := &worker{run: r, now: time.Second}
	l := &pair{lesson: newLesson(w, cast.NewLesson(s, s.Lessons()[0]))}
	w.lessons = []*lesson{l.lesson}
	w.measure(standin.Span{From: w.now, To: w.now + s.Duration})
	l.created(media.DefaultBudget)
	l.owner = "n0"
	for _, p := range l.people {
		p.leg, p.epoch = &leg{}, 1
		p.legs = []*leg{p.leg}
		p.standin.Join(w.now)
	}
	l.connect()
	return l
}

func (l *pair) connect() {
	l.down = false
	for _, p := range l.people {
		p.standin.Connect(wireTo{l, 1 - p.seat})
	}
}

func (l *pair) play(d time.Duration) {
	w := l.worker
	for end := w.now + d; w.now < end; w.now += tick {
		for _, p := range l.people {
			p.standin.Tick(w.now)
		}
	}
}

func (l *pair) judge() report.Promises {
	l.worker.finish()
	return l.score().Promises
}

type wireTo struct {
	*pair
	seat int
}

func (w wireTo) WriteVideo(now time.Duration, stream endpoint.Stream, timestamp uint32, marker bool, payload []byte) {
	w.seq[w.seat]++
	packet := &endpoint.Packet{Payload: payload, Stream: stream}
	packet.Seq, packet.Timestamp, packet.Marker = w.seq[w.seat], timestamp, marker
	w.carry(now, packet)
}

func (w wireTo) WriteAudio(now time.Duration, _ uint32, _ uint8, payload []byte) {
	w.carry(now, &endpoint.Packet{Payload: payload, Stream: endpoint.Stream{Track: client.Microphone}})
}

func (w wireTo) carry(now time.Duration, packet *endpoint.Packet) {
	if to := w.people[w.seat]; !w.down {
		to.leg.tap.lastHeard = now
		to.standin.Receive(now, packet)
	}
}

func wantViolations(t *testing.T, promise report.Promise, count uint64, words string) {
	t.Helper()
	if promise.Checked == 0 || promise.Violations != count || count > 0 && !strings.Contains(promise.Examples[0], words) {
		t.Errorf("got %+v, want %d violations that say %q", promise, count, words)
	}
}

func TestResumeIsTimedFromTheFault(t *testing.T) {
	for _, c := range []struct {
		outage     time.Duration
		violations uint64
	}{{2900 * time.Millisecond, 0}, {3010 * time.Millisecond, 2}} {
		l := newPair(t)
		l.play(time.Second)
		l.worker.fault(l.worker.now, "n0")
		l.down = true
		l.play(c.outage)
		l.connect()
		l.play(time.Second)
		wantViolations(t, l.judge().Resume, c.violations, "resumed 3.0")
	}
}

func TestNeverResumingIsAViolationEvenIfNoEventAnnouncedTheFault(t *testing.T) {
	for _, announced := range []bool{true, false} {
		l := newPair(t)
		for _, p := range l.people {
			p.down = &link.Pipe{}
		}
		l.play(time.Second)
		if announced {
			l.worker.fault(l.worker.now, "n0")
		}
		l.down = true
		l.play(4 * time.Second)
		wantViolations(t, l.judge().Resume, 2, "never resumed")
	}
}

func TestEachMoveCountsOnceEvenIfItEndsAtTheSameRelay(t *testing.T) {
	l := newPair(t)
	for _, step := range []struct {
		seat  int
		relay string
		epoch uint64
		moves int
	}{
		{0, "n0", 1, 0}, {1, "n0", 1, 0},
		{0, "n1", 2, 1}, {1, "n1", 3, 1}, // the first had only guessed the epoch
		{0, "n1", 3, 1}, // and learns it on a new connection
		{1, "n1", 5, 2}, {0, "n1", 5, 2},
	} {
		p := l.people[step.seat]
		l.servedBy(p, step.relay, step.epoch)
		if p.relay, p.epoch = step.relay, step.epoch; l.moves != step.moves {
			t.Errorf("%+v: %d moves", step, l.moves)
		}
	}
}

func TestAStreamMustStartAtAKeyframe(t *testing.T) {
	keyframe, delta := []byte{0x10, 0x10, 0, 0}, []byte{0x10, 0x11, 0, 0}
	for name, c := range map[string]struct {
		seqs       []uint16
		payloads   [][]byte
		violations uint64
	}{
		"in order":                  {[]uint16{65535, 0}, [][]byte{keyframe, delta}, 0},
		"keyframe overtaken":        {[]uint16{0, 65535}, [][]byte{delta, keyframe}, 0},
		"no keyframe first":         {[]uint16{7, 8}, [][]byte{delta, keyframe}, 1},
		"older packet after itself": {[]uint16{0, 65535}, [][]byte{keyframe, delta}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := newPair(t)
			l.worker.fault(l.worker.now, "n0")
			var start streamStart
			for i, seq := range c.seqs {
				start.add(seq, c.payloads[i])
			}
			l.people[0].leg.tap.starts = []streamStart{start}
			wantViolations(t, l.judge().Resume, c.violations, "does not start a keyframe")
		})
	}
}

func TestAnOldRelaysPacketMustNotBePlayedAfterANewOnes(t *testing.T) {
	const oldSSRC, newSSRC = 1, 2
	for violations, order := range [][]uint32{{oldSSRC, oldSSRC, newSSRC}, {oldSSRC, newSSRC, oldSSRC}} {
		l := newPair(t)
		l.worker.fault(l.worker.now, "n0")
		l.people[1].published = map[uint32]uint64{oldSSRC: 1, newSSRC: 2}
		for _, ssrc := range order {
			l.people[0].played(&client.Packet{Member: l.people[1].member, Video: true, SSRC: ssrc})
		}
		wantViolations(t, l.judge().Resume, uint64(violations), "old relay")
	}
}

func TestMediaAfterAnAcknowledgedRemovalIsAViolation(t *testing.T) {
	for violations, after := range []time.Duration{0, time.Microsecond} {
		l := newPair(t)
		p := l.people[0]
		p.removal = removal{asked: true, acknowledged: l.worker.now}
		p.lastMedia = l.worker.now + after
		wantViolations(t, l.judge().Durable, uint64(violations), "after their removal")
	}
}

func TestComingBackAndBeingForgottenAreViolations(t *testing.T) {
	l := newPair(t)
	l.record.returnAttempted("someone", false)
	l.record.returnAttempted("someone", true)
	wantViolations(t, l.judge().Durable, 1, "came back")

	l = newPair(t)
	l.people[0].refusal = &client.Error{Code: client.CodeRemoved}
	wantViolations(t, l.judge().Durable, 1, "is a member")
}

func TestARoomMustReadAsItWasAcknowledged(t *testing.T) {
	before := api.Room{Members: []api.Member{{ID: "a"}, {ID: "b"}}, Budget: api.Budget{Ratio: 0.5, MaxAgeMS: 400}}
	after := api.Room{Members: before.Members[:1], Budget: api.Budget{Ratio: 0.1, MaxAgeMS: 400}}
	for name, c := range map[string]struct {
		room       api.Room
		err        error
		violations uint64
		words      string
	}{
		"as acknowledged":    {after, nil, 0, ""},
		"the member is back": {api.Room{Members: before.Members, Budget: after.Budget}, nil, 1, "members [a b]"},
		"the budget is back": {api.Room{Members: after.Members, Budget: before.Budget}, nil, 1, "Ratio:0.5"},
		"the room is lost":   {api.Room{}, &api.Error{Code: api.CodeNotFound}, 1, "gone"},
		"no answer":          {api.Room{}, errors.New("timeout"), 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var r record
			r.created(before)
			r.beginChange()
			r.beginChange()
			r.removalAcknowledged("b")
			r.verify("room", func() (api.Room, error) { return before, nil }) // one change is still pending
			r.budgetAcknowledged("room", budgetOf(after.Budget), budgetOf(after.Budget))
			r.verify("room", func() (api.Room, error) { return c.room, c.err })
			wantViolations(t, r.findings(), c.violations, c.words)
		})
	}
}

func TestOneThreadsLagIsNotHiddenByTheOthers(t *testing.T) {
	var all, prompt, stalled histogram
	for i := range 1000 {
		prompt.add(0)
		stalled.add(time.Duration(i/980) * 80 * time.Millisecond)
	}
	for _, h := range []histogram{prompt, stalled, prompt} {
		all.keepWorse(h)
	}
	if got := all.percentile(99); got != 81 {
		t.Errorf("the lag is %d ms, want 81", got)
	}
}
