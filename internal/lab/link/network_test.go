package link

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// begin is when the measured time of these tests starts.
const begin = 7 * time.Second

// campus builds two pairs whose students share a link, and returns a tutor and a student.
func campus(t *testing.T, events string) (n *Network, tutor, student *Access) {
	t.Helper()
	s, err := scenario.Parse([]byte(`
duration: 60s
links:
  wide: {delay: 30ms, down: 100Mbps, up: 100Mbps}
shared:
  campus: {down: 10Mbps, up: 2x}
rooms:
  - {name: pairs, count: 2, people: [{link: clean}, {link: wide, via: campus}]}
events: [` + events + "]"))
	if err != nil {
		t.Fatal(err)
	}
	n = NewNetwork(s)
	n.Begin(begin)
	people := s.Lessons()[0].People
	return n, n.Access(people[0]), n.Access(people[1])
}

func TestMultiplesAreOfTheNominalRateOnTheLink(t *testing.T) {
	_, tutor, student := campus(t, "")
	const nominal = 1_564_000 + 230*68*8
	down, _ := tutor.Down.State(0)
	up, _ := student.SharedUp.State(0)
	near(t, "2x of one stream", down, 2*nominal, 1e-9)
	near(t, "2x of two publishers", up, 2*2*nominal, 1e-9)
}

func TestSharedOutageHappensAtTheRelaysEnd(t *testing.T) {
	_, _, student := campus(t, "{at: 1s, outage: campus, for: 300ms}")
	down, up := student.NewPipes()
	// Down, the shared link comes first. Up, it comes after the 30 ms of the access link.
	for pipe, firstLost := range map[*Pipe]time.Duration{down: 1000 * ms, up: 970 * ms} {
		got := map[time.Duration]bool{}
		for now := begin; now < begin+3*time.Second; now += 10 * ms {
			pipe.Send(now, Packet{Size: 100, Tag: uint64(now - begin)})
			for p, ok := pipe.Receive(now); ok; p, ok = pipe.Receive(now) {
				got[time.Duration(p.Tag)] = true
			}
		}
		for sent := time.Duration(0); sent < 2*time.Second; sent += 10 * ms {
			if lost := sent >= firstLost && sent < firstLost+300*ms; got[sent] == lost {
				t.Errorf("loss from %v: the packet of %v arrived: %v", firstLost, sent, got[sent])
			}
		}
	}
}

func TestOverlappingChangesEachEndByThemselves(t *testing.T) {
	_, tutor, _ := campus(t, `
    {at: 1s, set_link: clean, to: {down: 1Mbps}, for: 3s},
    {at: 2s, set_link: clean, to: {up: 2Mbps}},
    {at: 3s, set_link: clean, to: {down: 3Mbps}, for: 2s}`)
	normal := 2 * scenario.DefaultMedia.WireBps()
	for second, want := range [][2]float64{{normal, 4e6}, {1e6, 4e6}, {1e6, 2e6}, {3e6, 2e6}, {3e6, 2e6}, {normal, 2e6}} {
		now := begin + time.Duration(second)*time.Second
		down, _ := tutor.Down.State(now)
		up, _ := tutor.Up.State(now)
		if got := [2]float64{down, up}; got != want {
			t.Errorf("second %d: rates %v, want %v", second, got, want)
		}
	}
}

func TestPeakLoadFindsABurstAcrossAnyBoundary(t *testing.T) {
	n, _, student := campus(t, "")
	offer(student.SharedDown, 0, begin, ms/10) // the warm-up does not count
	offer(student.SharedDown, begin+950*ms, begin+1050*ms, ms/4)
	r := n.SharedReport("campus")
	near(t, "peak load", r.PeakLoad, 4, 0.01)
	near(t, "queue drops", r.QueueDrops, 0.5, 0.02) // of 400, 100 leave and 100 wait
	if loads := n.SharedLoad("campus"); len(loads) < 10 || loads[8] != 0 || loads[9] < 1.99 {
		t.Errorf("loads = %v", loads)
	}
}

func TestOutageLossesAreNotQueueDrops(t *testing.T) {
	n, _, student := campus(t, "{at: 1s, outage: campus, for: 1s}")
	near(t, "delivered", deliveredShare(offer(student.SharedDown, begin, begin+4*time.Second, 2*ms)), 0.75, 0.01)
	if r := n.SharedReport("campus"); r.QueueDrops != 0 || n.LastOutageEnd("campus") != 2*time.Second {
		t.Errorf("report = %+v", r)
	}
}

func TestCrossTrafficLoadsTheLinkWhileItLasts(t *testing.T) {
	n, _, student := campus(t, "{at: 1s, cross_traffic: campus, rate: 7Mbps, for: 5s}")
	offer(student.SharedDown, begin, begin+6*time.Second, 2*ms)
	near(t, "peak load", n.SharedReport("campus").PeakLoad, 1.2, 0.02)
	if _, queued := student.SharedDown.State(begin + 6*time.Second); queued < 90*ms {
		t.Errorf("the queue holds %v", queued)
	}
	if share := deliveredShare(offer(student.SharedDown, begin+6100*ms, begin+9*time.Second, 2*ms)); share != 1 {
		t.Errorf("afterwards, %v got through", share)
	}
}

func TestCompetingFlowFillsWhatIsFreeAndBacksOff(t *testing.T) {
	n, _, student := campus(t, "{at: 0s, competing_flow: campus}")
	share := deliveredShare(offer(student.SharedDown, begin, begin+60*time.Second, 2500*time.Microsecond)) // 4 Mbit/s
	near(t, "the flow's rate", n.Competition().Kbps(), 6000, 0.05)
	if share < 0.99 {
		t.Errorf("the flow left %v of the media", share)
	}
}

func TestALinkFollowsItsTraceFromTheStartOfTheMeasuredTime(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"dip.trace": "0 8000 8000\n1000 80 8000\n2000 0 0\n",
		"s.yaml": `
duration: 60s
links: {traced: {up: 1Mbps, trace: dip.trace, buffer: 5000, delay: 0ms}}
rooms: [{name: pair, people: [{link: clean}, {link: traced}]}]
events: [{at: 5s, set_link: traced, to: {down: 800kbps}, for: 1s}]`,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(filepath.Join(dir, "s.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	n := NewNetwork(s)
	n.Begin(begin)
	student := n.Access(s.Lessons()[0].People[1])
	const size = 1000 - wire.IPOverhead
	for _, c := range []struct {
		what      string
		at, takes time.Duration
	}{
		{"the mean, before the start", -500 * ms, 1980 * time.Microsecond},
		{"the first line", 500 * ms, ms},
		{"the second line", 1200 * ms, 100 * ms},
		{"the second lap", 3200 * ms, 100 * ms},
		{"an event's rate", 5200 * ms, 10 * ms},
		{"the trace again", 7200 * ms, 100 * ms},
	} {
		now := begin + c.at
		near(t, c.what, (student.Down.Admit(now, size, false).Due - now).Seconds(), c.takes.Seconds(), 1e-3)
		near(t, "the uplink's own rate", (student.Up.Admit(now, size, false).Due - now).Seconds(), 0.008, 1e-3)
	}
	passed := 0
	for range 10 {
		passed += student.Down.Admit(begin+9100*ms, size-10, false).Copies
	}
	if passed != 5 {
		t.Errorf("a buffer of 5,000 bytes took %d packets of 990", passed)
	}
}
