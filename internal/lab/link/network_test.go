package link

import (
	"testing"
	"time"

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
