package shard

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

func TestAShardWithoutTimePausesVideoKeepsAudioAndRecovers(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	s, crowding := r.engine.shards[0], true
	var crowd func()
	crowd = func() {
		if udp.SleepUntil(udp.Now() + capacity.Window); crowding {
			s.commands.Post(crowd)
		}
	}
	s.commands.Post(crowd)
	awaitEvent := func(kind EventKind) {
		r.until("a video to pause or resume", func() bool { return len(b.events) > 0 && (<-b.events).Kind == kind })
	}
	awaitEvent(VideoPaused)
	r.until("the overload to show", func() bool {
		return r.engine.Load().Overloaded && r.engine.Status()[0].Shed > 0 && r.counted(RoomsShed) > 0
	})
	r.until("time that was lost at work to count as used", func() bool { return !s.meter.clocks.knowsQueueing() || s.shared.cpu.Load() > 0.5 })
	r.hears(b, a)
	s.call(func() { crowding = false })
	awaitEvent(VideoResumed)
	r.until("the overload to end", func() bool { return !r.engine.Load().Overloaded })
}

func TestAClassThatGathersOnAnOverbookedRelayGetsSoundAndOnlyTheVideoThatFits(t *testing.T) {
	r := newRig(t, 1)
	room, s := r.room(false), r.engine.shards[0]
	if r.engine.Load(); r.engine.affords.Load() != 0 {
		t.Error("one room overbooks it")
	}
	for range 100 {
		r.engine.OpenRoom(RoomConfig{Members: 8})
	}
	if r.engine.Load(); r.engine.affords.Load() == 0 {
		t.Fatal("a hundred classes do not overbook it")
	}
	r.engine.affords.Store(0.1) // as if they had come
	tutor := r.open(room, "tutor")
	if err := tutor.negotiate(); err != nil {
		t.Fatal(err)
	}
	tutor.connect()
	var since time.Duration
	r.until("the tutor to have waited", func() bool {
		if tutor.speak(); since == 0 && s.shared.carriedBooked.Load() > 0 {
			since = udp.Now()
		}
		return since != 0 && udp.Now()-since > capacity.GathersIn+2*capacity.Window
	})
	student := r.open(room, "student")
	if err := errors.Join(student.negotiate(tutor), tutor.negotiate(student)); err != nil {
		t.Fatal(err)
	}
	student.connect()
	r.until("the video to pause", func() bool { return len(student.events) > 0 && (<-student.events).Kind == VideoPaused })
	r.hears(student, tutor)
	r.engine.affords.Store(0)
	r.until("the video to resume", func() bool { return len(student.events) > 0 && (<-student.events).Kind == VideoResumed })
}

func TestARelayPastItsNetworkPausesVideoKeepsAudioAndIsNotSaturated(t *testing.T) {
	for _, network := range []capacity.Network{{Streams: 1}, {BitsPerSecond: 100}} {
		r := newRig(t, 1)
		a, b := r.pair(r.room(false))
		awaitUnder := func(network capacity.Network, kind EventKind) {
			r.engine.estimating.Lock()
			r.engine.valve.Network = network
			r.engine.estimating.Unlock()
			r.until("a video to pause or resume", func() bool {
				a.speak()
				r.engine.Load()
				return len(b.events) > 0 && (<-b.events).Kind == kind || len(a.events) > 0 && (<-a.events).Kind == kind
			})
		}
		awaitUnder(network, VideoPaused)
		r.until("the network to be the only cause", func() bool { load := r.engine.Load(); return load.Overloaded && !load.Saturated })
		r.hears(b, a)
		awaitUnder(capacity.Network{}, VideoResumed)
	}
}

func TestAShardPastItsLimitRestsBetweenTicks(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	s := r.engine.shards[0]
	s.call(func() {
		for range 100 {
			s.meter.cadence.Follow(1)
		}
		interval, began := s.meter.cadence.Interval(), udp.Now()
		s.meter.from, s.meter.ticks, s.restsUntil = began+time.Hour, 0, 0 // no window ends
		for range 3 {
			s.nextTick = udp.Now()
			s.step()
		}
		if most := 1 + int((udp.Now()-began)/interval); s.meter.ticks < 1 || s.meter.ticks > most {
			t.Errorf("%d ticks, where %d were due", s.meter.ticks, most)
		}
	})
}

func TestOnlyAShardThatIsBehindWithoutUsingItsCoreIsStarved(t *testing.T) {
	r := newRig(t, 1)
	s := r.engine.shards[0]
	s.call(func() {
		for _, c := range []struct {
			shed    int64
			behind  time.Duration
			used    float64
			starved bool
		}{{2, 0, 0.1, false}, {0, time.Second, 0.9, false}, {0, time.Second, 0.1, true}} {
			s.shared.shed.Store(c.shed)
			s.shared.behind.Store(int64(c.behind))
			s.shared.processCPU.Store(c.used * r.engine.cores)
			if load := r.engine.Load(); !load.Overloaded || load.Starved != c.starved {
				t.Errorf("%+v: %+v", c, load)
			}
		}
		for _, c := range []struct {
			shed            int64
			shards, process float64
			saturated       bool
		}{{0, 0.7, 0.8, false}, {0, 0.5, 0.9, true}, {0, 0.8, 0.7, true}, {2, 0.5, 0.6, true}} {
			s.shared.shed.Store(c.shed)
			s.shared.cpu.Store(c.shards * cores)
			s.shared.processCPU.Store(c.process * cores)
			if load := r.engine.Load(); load.Saturated != c.saturated {
				t.Errorf("%+v: %+v", c, load)
			}
		}
	})
}

func TestBookedClassesLeaveMoreCapacityThanBookedPairs(t *testing.T) {
	r := newRig(t, 1)
	idle := r.engine.Load().Capacity
	class := r.engine.OpenRoom(RoomConfig{Members: 8, Standby: true})
	onStandby := r.engine.Load().Capacity
	class.Activate()
	active := r.engine.Load().Capacity
	class.Close()
	// The shard's own few commands cost a little.
	if closed := r.engine.Load().Capacity; onStandby > idle || active < idle+12 || closed > idle {
		t.Errorf("capacity: %d idle, %d with a class on standby, %d with it active, %d after it", idle, onStandby, active, closed)
	}
}

func TestJoinsWaitWhileTheShardsHaveNoTime(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	passIn := func(d time.Duration, opensSession bool) (passed int) {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		defer cancel()
		for ; r.engine.Joins().Wait(ctx) == nil && ctx.Err() == nil; passed++ {
			if r.engine.Joins().Charge(-SessionPrice); opensSession {
				must(room.OpenSession(SessionConfig{}))
			}
		}
		return passed
	}
	s := r.engine.shards[0]
	s.call(func() {
		const window = 200 * time.Millisecond
		s.shared.cpu.Store(r.engine.cores)
		// A slow machine only makes these fewer.
		most := 2 * float64(window) * capacity.Spare(r.engine.cores, r.engine.cores, 1, 0, r.engine.cores, 0)
		if refused := passIn(window, false); float64(refused) > most/float64(DialPrice) {
			t.Errorf("%d dials passed", refused)
		}
		if admitted := passIn(window, true); float64(admitted) > 1+most/float64(SessionPrice) {
			t.Errorf("%d joins passed", admitted)
		}
	})
	if err := r.engine.Joins().Wait(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAProbeThatHasNotRunYetCountsAsQueueing(t *testing.T) {
	var q queueing
	now := udp.Now()
	q.due = now - time.Second
	if got := q.delay(now); got != time.Second {
		t.Errorf("while it waits: %v", got)
	}
	q.finish()
	if got := q.delay(now); got < time.Second {
		t.Errorf("once it has run: %v", got)
	}
}
