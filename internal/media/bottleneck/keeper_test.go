package bottleneck

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// crowd is people on one network, with their relays' ends.
type crowd struct {
	keeper    *Keeper
	reporters []Reporter
	round     int
	reports   int
}

func newCrowd(people int) *crowd {
	return &crowd{keeper: NewKeeper(1), reporters: make([]Reporter, people)}
}

// play runs some rounds of downlinks, and returns the most people that had a share in any.
func (c *crowd) play(rounds int, sample func(person int) Sample) (most int) {
	for range rounds {
		c.round++
		for i := range c.reporters {
			r := Report{Person: uint64(i), Samples: [directions]Sample{Down: sample(i)}}
			if shares, due := c.reporters[i].Next(r.Samples); due {
				r.Shares, c.reports = shares, c.reports+1
				c.reporters[i].OnVerdict(c.keeper.Hear(time.Hour+time.Duration(c.round)*Round, &r))
			}
		}
		most = max(most, c.held())
	}
	return most
}

func (c *crowd) held() (people int) {
	for i := range c.reporters {
		if c.reporters[i].Shares()[Down].Rate > 0 {
			people++
		}
	}
	return people
}

// strangers have queues that fill and drain by themselves, spikes, bursts of loss, or none of those.
func strangers(people int) func(int) Sample {
	random, queues := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, people)
	return func(i int) Sample {
		s := Sample{Sent: 40, Rate: unit.Mbps}
		switch i % 4 {
		case 0:
			if queues[i] += time.Duration(5+i%20) * ms; queues[i] > 250*ms || random.IntN(20) == 0 {
				queues[i] = queues[i] * 6 / 10
			}
			s.Wait = queues[i]
		case 1:
			if random.IntN(10) == 0 {
				s.Wait = time.Duration(random.IntN(150)) * ms
			}
		case 2:
			s.Wait, s.Lost = time.Duration(random.IntN(6))*ms, random.IntN(2)*random.IntN(24)
		}
		return s
	}
}

// sawtooth is a queue that some people have in common.
func (c *crowd) sawtooth(period int) Sample {
	return Sample{Wait: time.Duration(c.round%period) * 15 * ms, Sent: 40, Rate: unit.Mbps}
}

func TestThousandsOfStrangersOnOneNetworkAreNotGrouped(t *testing.T) {
	for _, people := range []int{8, 60, 3000} {
		if most := newCrowd(people).play(300, strangers(people)); most > 0 {
			t.Errorf("%d of %d had a share", most, people)
		}
	}
}

func TestALastBurstOfLossIsNoSwampedLinkOnceNothingIsSent(t *testing.T) {
	c := newCrowd(16)
	most := c.play(census*3, func(i int) Sample {
		switch last := census + i; {
		case c.round < last:
			return Sample{Lost: 1, Sent: 20, Rate: leastShare}
		case c.round == last:
			return Sample{Lost: 8, Sent: 20, Rate: leastShare}
		}
		return Sample{Rate: leastShare}
	})
	if most > 0 {
		t.Errorf("%d had a share", most)
	}
}

// jitter is a wait that all have in common, and that is too short for a queue.
func (c *crowd) jitter() time.Duration { return time.Duration(c.round/leastRounds%2) * 4 * ms }

func TestLossWithNoQueueGivesAShareOnlyIfAllHaveItTogether(t *testing.T) {
	for _, people := range []int{8, 16, 60} {
		random, radios, policed := rand.New(rand.NewPCG(1, 2)), newCrowd(people), newCrowd(people)
		if most := radios.play(300, func(int) Sample {
			return Sample{Wait: radios.jitter(), Lost: random.IntN(2) * random.IntN(21), Sent: 40, Rate: unit.Mbps}
		}); most > 0 {
			t.Errorf("%d of %d on radios had a share", most, people)
		}
		if most := policed.play(census*2, func(int) Sample {
			return Sample{Wait: policed.jitter(), Lost: 3 + random.IntN(5), Sent: 40, Rate: unit.Mbps}
		}); most < people {
			t.Errorf("%d of %d behind a policer had a share", most, people)
		}
	}
}

func TestTwoSchoolsAmongStrangersGetAGroupEach(t *testing.T) {
	const school, people = 25, 500
	c, others := newCrowd(people), strangers(people)
	c.play(60, func(i int) Sample {
		if i < 2*school {
			return c.sawtooth(7 + 4*(i/school))
		}
		return others(i)
	})
	sizes := map[uint32]int{}
	for i := range 2 * school {
		sizes[c.reporters[i].Shares()[Down].Group]++
	}
	if first := c.reporters[0].Shares()[Down].Group; len(sizes) != 2 || sizes[first] != school || sizes[0] > 0 || c.held() > 2*school+people/100 {
		t.Errorf("the schools' groups have %v, and %d people a share", sizes, c.held())
	}
}

func TestANewKeeperGoesOnFromTheSharesInTheReports(t *testing.T) {
	c := newCrowd(20)
	c.play(census+leastRounds*2, func(int) Sample { return c.sawtooth(7) })
	before := c.reporters[1].Shares()[Down]
	c.keeper = NewKeeper(2)
	c.play(window, func(int) Sample { return Sample{Sent: 40, Rate: before.Rate.Times(0.8)} })
	if after := c.reporters[1].Shares()[Down]; c.held() < 19 || after.Group != before.Group || after.Rate < before.Rate || after.Rate > before.Rate*1.1 {
		t.Errorf("%d have a share, which went from %+v to %+v", c.held(), before, after)
	}
}

func TestAShareLapsesWithNoWordFromAKeeper(t *testing.T) {
	var r Reporter
	r.OnVerdict(Verdict{Company: true, Shares: [directions]Share{Up: {Rate: unit.Mbps}}})
	for round := range window + 1 {
		if r.Next([directions]Sample{}); (r.Shares()[Up].Rate > 0) != (round < window) {
			t.Fatalf("after %d rounds the shares are %v", round+1, r.Shares())
		}
	}
}

func TestWhoeverIsCalmOrAloneIsReportedOnlyInACensus(t *testing.T) {
	calm, alone := newCrowd(100), newCrowd(1)
	for c, sample := range map[*crowd]Sample{calm: {Sent: 40}, alone: {Wait: 200 * ms, Sent: 40}} {
		c.play(window, func(int) Sample { return sample })
		c.reports = 0
		if c.play(3*census, func(int) Sample { return sample }); c.reports != 3*len(c.reporters) {
			t.Errorf("%d people cost %d reports", len(c.reporters), c.reports)
		}
	}
}

func TestAKeeperForgetsANetworkThatIsNoLongerReported(t *testing.T) {
	k := NewKeeper(1)
	k.Hear(time.Hour, &Report{Network: 1})
	if k.Hear(time.Hour+time.Minute, &Report{Network: 2}); len(k.networks) != 1 {
		t.Errorf("it holds %d networks", len(k.networks))
	}
}

func TestReportsAndVerdictsAreSmallAndCrossWhole(t *testing.T) {
	sample := Sample{Wait: 31 * ms, Fell: 2 * ms, Lost: 3, Sent: 60, Rate: 700 * unit.Kbps}
	shares := [directions]Share{Down: {Group: 1 << 31, Rate: 800 * unit.Kbps, Wait: 25 * ms, Full: true}}
	reports := Reports{{Network: 1 << 63, Person: 1 << 31, Samples: [directions]Sample{sample, sample}, Shares: shares}, {}}
	packed, _ := reports.MarshalBinary()
	var gotReports Reports
	if err := gotReports.UnmarshalBinary(packed); err != nil || !reflect.DeepEqual(gotReports, reports) || len(packed) > 55 {
		t.Errorf("%d bytes gave %+v: %v", len(packed), gotReports, err)
	}
	if gotReports.UnmarshalBinary(packed[:20]) == nil {
		t.Error("half a report was read")
	}
	verdicts := Verdicts{{Shares: shares, Company: true}, {}}
	packed, _ = verdicts.MarshalBinary()
	var gotVerdicts Verdicts
	if err := gotVerdicts.UnmarshalBinary(packed); err != nil || !reflect.DeepEqual(gotVerdicts, verdicts) {
		t.Errorf("got %+v: %v", gotVerdicts, err)
	}
}

func TestANetworkIsASitesPrefix(t *testing.T) {
	for pair, same := range map[[2]string]bool{
		{"192.0.2.1", "::ffff:192.0.2.200"}: true, {"192.0.2.1", "198.51.100.1"}: false,
		{"2001:db8:1:1::1", "2001:db8:1:2::9"}: true, {"2001:db8:1::1", "2001:db8:2::1"}: false,
	} {
		if (NetworkOf(netip.MustParseAddr(pair[0])) == NetworkOf(netip.MustParseAddr(pair[1]))) != same {
			t.Errorf("%v: want the same network to be %v", pair, same)
		}
	}
}

// BenchmarkKeeper gives the cost of one person in one round, where three in four have trouble.
func BenchmarkKeeper(b *testing.B) {
	const people = 3000
	c, sample := newCrowd(people), strangers(people)
	for b.Loop() {
		c.play(1, sample)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/people, "ns/person")
}

func TestAShareLapsesWhileNobodyUsesIt(t *testing.T) {
	const within = int(32 * time.Second / Round)
	for name, calm := range map[string]Sample{"sound alone": {Sent: 10, Rate: leastShare / 2}, "nothing": {}} {
		c := newCrowd(8)
		if c.play(census*2, func(int) Sample { return c.sawtooth(10) }); c.held() == 0 {
			t.Fatal("nobody has a share")
		}
		if c.play(within, func(int) Sample { return calm }); c.held() > 0 {
			t.Errorf("with %s, %d still have a share", name, c.held())
		}
	}
}
