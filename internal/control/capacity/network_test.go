package capacity

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// link is a relay of pairs behind a Valve. A video is 1.6 Mbit/s, and a sound 0.1.
type link struct {
	Valve
	Shedder
	rooms   []Room
	now     time.Duration
	mbit    float64
	changes int
}

func newLink(pairs int, network Network) *link {
	all := media.Load{Out: 2}
	return &link{Valve: Valve{Network: network}, rooms: slices.Repeat([]Room{{Loads: media.Loads{all, all, all, {Out: 1.25}, {Out: 0.5}}}}, pairs)}
}

func (l *link) run(d time.Duration) {
	for range d / Window {
		l.now += Window
		traffic := TrafficOf(l.rooms, 0, 0, Window)
		sounds := 2 * float64(len(l.rooms))
		l.mbit = 0.1*sounds + 1.6*(traffic.Carried-0.25*sounds)/0.75
		traffic.BitsPerSecond = 1e6 * l.mbit * (1 + 0.1*float64(l.now/Window%3-1))
		before := slices.Clone(l.rooms)
		for i := range l.rooms {
			l.rooms[i].Held = media.AllVideo
		}
		HoldTo(l.Opening(l.now, traffic)*traffic.Wanted, l.rooms)
		l.Plan(Measure{Elapsed: Window, Ticks: 20}, l.rooms)
		for i := range l.rooms {
			if l.rooms[i].Limit != before[i].Limit {
				l.changes++
			}
		}
	}
}

func TestARelayShedsToItsCapacityAndTutorsGoLast(t *testing.T) {
	l := newLink(750, Network{Streams: 1000})
	l.run(2 * Window)
	carried := TrafficOf(l.rooms, 0, 0, Window).Carried
	if carried > 1056 || carried < 1000 || slices.ContainsFunc(l.rooms, func(r Room) bool { return r.Limit == media.NoVideo }) {
		t.Errorf("it carries %v of 1,500 streams, or a tutor is paused", carried)
	}
	l.rooms = l.rooms[250:]
	if l.run(2 * Window); TrafficOf(l.rooms, 0, 0, Window).Carried != 1000 {
		t.Error("videos do not come back once they fit")
	}
}

func TestARelayShedsToItsBandwidthAndStaysThere(t *testing.T) {
	for _, pairs := range []int{250, 330, 450, 1500} { // 850 Mbit/s to 5,100
		l := newLink(pairs, Network{BitsPerSecond: 1e9})
		l.run(3 * time.Second)
		if l.mbit > 1000 {
			t.Errorf("%d pairs send %.0f Mbit/s after 3 s", pairs, l.mbit)
		}
		l.run(10 * time.Second)
		settled := l.changes
		if l.run(time.Minute); l.mbit > 960 || l.mbit < 830 || l.changes > settled || pairs == 250 && settled > 0 {
			t.Errorf("%d pairs send %.0f Mbit/s, after %d changes and then %d", pairs, l.mbit, settled, l.changes-settled)
		}
		l.rooms = l.rooms[pairs-200:]
		if l.run(5 * time.Second); l.mbit < 679 {
			t.Errorf("200 of %d pairs are left, and send %.0f Mbit/s", pairs, l.mbit)
		}
	}
}

func TestAStandingQueueCostsVideoByItsLengthAndAllComesBack(t *testing.T) {
	var v Valve
	var now time.Duration
	for _, step := range []struct {
		queue, lasts time.Duration
		least, most  float64
	}{
		{150 * time.Millisecond, 900 * time.Millisecond, 1, 1},
		{150 * time.Millisecond, 1100 * time.Millisecond, 0.7, 0.8},
		{0, 3 * time.Second, 1, 1},
		{time.Second, 700 * time.Millisecond, 0, 0},
		{0, 1250 * time.Millisecond, 0.45, 0.55},
		{time.Second, 700 * time.Millisecond, 0, 0},
		{0, 2500 * time.Millisecond, 0.45, 0.55},
		{time.Second, 700 * time.Millisecond, 0, 0},
		{0, 5 * time.Second, 0.45, 0.55},
		{0, 6 * time.Second, 1, 1},
	} {
		var opening float64
		v.Queue = step.queue
		for end := now + step.lasts; now < end; now += 25 * time.Millisecond {
			opening = v.Opening(now, Traffic{Wanted: 100})
		}
		if opening < step.least || opening > step.most {
			t.Errorf("%+v: %.2f may be sent", step, opening)
		}
	}
}

func TestABrimfulNetworkGivesADeadNeighboursLessonsTheirVideoByDegrees(t *testing.T) {
	for brimful, most := range map[bool]float64{false: 175, true: 115} {
		v := Valve{Brimful: brimful}
		var now time.Duration
		sent := func(wanted float64, after time.Duration) (streams float64) {
			for end := now + after; now < end; now += 25 * time.Millisecond {
				streams = wanted * v.Opening(now, Traffic{Wanted: wanted})
			}
			return streams
		}
		sent(100, 10*time.Second)
		varied, first, later := sent(105, Window), sent(175, 25*time.Millisecond), sent(175, 2*time.Second)
		if varied != 105 || first > most || first < most-10 || later != 175 {
			t.Errorf("with brimful = %v, it sends %.0f streams of 105, then %.0f of 175, and %.0f in the end", brimful, varied, first, later)
		}
	}
}
