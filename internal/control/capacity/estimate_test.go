package capacity

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// relay models shards whose lessons begin to cost a moment after they are admitted.
type relay struct {
	*Estimator
	price  float64 // of a pair's stream, in truth
	share  float64 // of its capacity, up to which it admits
	weight float64 // of what its lessons forward, over what they are booked as
	now    time.Duration

	booked, playing Lessons
	joining         []Lessons // by window
	usage           Usage
	bounds          Bounds
}

func newRelay(cores int, price float64) *relay {
	const joinTakes = 4 // windows
	return &relay{Estimator: NewEstimator(float64(cores), cores), price: price, share: 1, weight: 1, joining: make([]Lessons, joinTakes)}
}

func (l *Lessons) add(o Lessons) { l.Streams, l.People = l.Streams+o.Streams, l.People+o.People }

func (l Lessons) times(x float64) Lessons { return Lessons{l.Streams * x, l.People * x} }

func (r *relay) cpu() float64 {
	const ticks = 0.04
	return ticks*min(r.shards, r.playing.People/2) + r.price*r.weight*r.playing.asPairs()
}

// offer has so many rooms of a size arrive evenly over a time, and returns how many were refused.
func (r *relay) offer(rooms, size int, over time.Duration) (refused int) {
	room, windows := Lessons{float64(size * (size - 1)), float64(size)}, int(over/Window)
	for i := range windows {
		r.now += Window
		r.playing.add(r.joining[0])
		r.usage.Follow(Usage{r.cpu(), r.playing.times(r.weight), r.playing.asPairs()}, Window)
		var admitted Lessons
		for n := rooms*(i+1)/windows - rooms*i/windows; ; n-- {
			if r.bounds = r.Bounds(r.now, r.usage, r.booked); n == 0 {
				break
			} else if r.booked.Streams+room.Streams > min(r.share*float64(r.bounds.Capacity), float64(r.bounds.Limit)) {
				refused++
			} else {
				r.booked.add(room)
				admitted.add(room)
			}
		}
		r.joining = append(r.joining[1:], admitted)
	}
	return refused
}

func (r *relay) wait(d time.Duration) { r.offer(0, 2, d) }

func TestNoCrowdFillsARelayPastItsTarget(t *testing.T) {
	for _, cores := range []int{1, 3, 16} {
		for _, price := range []float64{0.0012, 0.002, 0.003} {
			for _, size := range []int{2, 5, 8} {
				for _, over := range []time.Duration{Window, 3 * time.Second, time.Minute} {
					r := newRelay(cores, price)
					r.offer(6000*cores/size/size, size, over)
					r.wait(time.Second)
					// A crowd that is in before it costs anything is taken at the prior price.
					most := max(targetBusy, price*priorStreams) + 0.05
					if busy := r.cpu() / float64(cores); busy > most || busy < 0.3 {
						t.Errorf("%d cores at %v, rooms of %d over %v: %.2f busy", cores, price, size, over, busy)
					}
				}
			}
		}
	}
}

func TestWhatFitsIsAdmitted(t *testing.T) {
	for _, c := range []struct {
		cores       int
		price       float64
		rooms, size int
		over        time.Duration
	}{
		{1, 0.003, 7, 8, Window},               // more streams than the prior, but cheap ones
		{12, 0.0015, 1900, 2, 6 * time.Second}, // fast cores
		{1, 0.0002, 800, 2, 8 * time.Second},   // thin media
	} {
		if refused := newRelay(c.cores, c.price).offer(c.rooms, c.size, c.over); refused > 0 {
			t.Errorf("%+v: %d refused", c, refused)
		}
	}
}

func TestARelayIsFillingOnlyJustAfterACrowd(t *testing.T) {
	for _, c := range []struct {
		cores       int
		over, since time.Duration
		want        bool
	}{{8, 5 * time.Second, time.Second, true}, {8, 5 * time.Second, 10 * time.Second, false}, {8, time.Minute, 0, false}, {1, 5 * time.Second, 0, false}} {
		r := newRelay(c.cores, 0.002)
		r.offer(100*c.cores, 2, c.over)
		if r.wait(c.since); r.Filling(r.booked) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestThePriceOfACrowdsJoinsIsSoonForgotten(t *testing.T) {
	r := newRelay(8, 0.0028)
	r.offer(1000, 2, 4*time.Second)
	r.price = 0.0034 // with its joins
	r.wait(time.Second)
	full := r.bounds.Limit
	r.price = 0.002
	if r.wait(1500 * ms); r.bounds.Limit < full*5/4 {
		t.Errorf("the limit went from %d to %d", full, r.bounds.Limit)
	}
}

func TestSpareTimeIsPricedAsPairs(t *testing.T) {
	r := newRelay(4, 0.003)
	r.offer(16, 8, 10*time.Second)
	r.wait(10 * time.Second)
	r.offer(2000, 2, Window)
	if r.wait(time.Second); r.cpu() > 4*0.8 {
		t.Errorf("pairs filled a relay of classes to %.2f cores", r.cpu())
	}
}

func TestTicksOnManyNearlyIdleShardsAreNotTakenForThePrice(t *testing.T) {
	r := newRelay(32, 0.002)
	r.wait(Window)
	prior := r.bounds.Capacity
	r.offer(32, 2, time.Second)
	if r.wait(time.Minute); r.bounds.Capacity < prior*8/10 {
		t.Errorf("one pair on each shard took the capacity from %d to %d", prior, r.bounds.Capacity)
	}
}

func TestTheFirstJoinsAreNotTakenForThePrice(t *testing.T) {
	classes := Lessons{Streams: 7 * 56, People: 7 * 8}
	if got := NewEstimator(1, 1).Bounds(time.Second, Usage{0.1, Lessons{6, 4}, 5}, classes).Limit; got < 7*56 {
		t.Errorf("capacity %d", got)
	}
}

func TestOnePairOnASlowMachineDoesNotShutItToAClass(t *testing.T) {
	e, pair := NewEstimator(1, 1), Lessons{2, 2}
	for now := Window; now < time.Minute; now += Window {
		e.Bounds(now, Usage{0.3, pair, 2}, pair)
	}
	if limit := e.Bounds(time.Minute, Usage{0.35, Lessons{14, 6}, 10}, Lessons{14, 6}).Limit; limit < 14+6*5 {
		t.Errorf("the limit is %d", limit)
	}
}

func TestThePriceOutlastsTheLessonsWithinReason(t *testing.T) {
	for price, want := range map[float64]float64{0.002: 0.002, 0.005: 0.005, 0.0002: leastPrice, 0.05: mostPrice} {
		t.Run(fmt.Sprint(price), func(t *testing.T) {
			r := newRelay(16, price)
			r.booked = Lessons{12 / price, 12 / price}
			r.playing = r.booked
			r.wait(time.Hour)
			r.booked, r.playing = Lessons{}, Lessons{}
			r.wait(time.Hour)
			if share := float64(r.bounds.Limit) * want / (16 * targetBusy); share < 0.88 || share > 1.05 {
				t.Errorf("an idle relay has the limit %d", r.bounds.Limit)
			}
		})
	}
}

func TestACoreThatChangesSpeedIsNotFilledByItsBestMoments(t *testing.T) {
	const fast, slow = 0.0019, 0.003
	for share, want := range map[float64]float64{2.0 / 3: 2.0 / 3 * takeoverBusy, 1: 0.65} {
		r := newRelay(1, fast)
		r.share = share
		for range 50 {
			for _, r.price = range []float64{fast, slow} {
				r.offer(4, 2, 2*time.Second)
			}
		}
		if r.price = (fast + slow) / 2; math.Abs(r.cpu()-want) > 0.04 {
			t.Errorf("with %.2f for new lessons, it is %.2f busy on average", share, r.cpu())
		}
	}
}

func TestLessonsAdmittedInAFastSpellFitASlowOne(t *testing.T) {
	const fast, slow = 0.0019, 0.003
	r := newRelay(1, fast)
	if r.offer(3000, 2, time.Minute); math.Abs(r.cpu()-(1-leastLeft)) > 0.03 {
		t.Errorf("a fast core is %.2f busy", r.cpu())
	}
	if r.price = slow; r.cpu() > keepsUpTo {
		t.Errorf("%v streams need %.2f of a slow core", r.booked.Streams, r.cpu())
	}
}

func TestWhatIsAdmittedLosesNoVideoInADeathOrASlowSpell(t *testing.T) {
	const signalling = 0.27 // of a core
	for _, cores := range []int{1, 2, 6} {
		for _, price := range []float64{0.0011, 0.0024, 0.004} {
			for _, peers := range []float64{0, 1, 2, 4, 16} {
				r, inherited, withSignalling := newRelay(cores, price), 0.0, 1.35
				if peers > 0 {
					r.share, inherited, withSignalling = peers/(peers+1), 1/peers, 1.15
				}
				r.offer(1000*cores, 2, 2*time.Minute)
				load := (r.cpu() + inherited*price*r.playing.asPairs()) / float64(cores)
				for _, need := range []float64{1.5 * load, withSignalling * load / (1 - signalling/float64(cores))} {
					s := newShard(need)
					if s.play(10 * time.Second); s.changes > 0 {
						t.Errorf("%d cores at %v, with %v peers: a need of %.2f pauses videos", cores, price, peers, need)
					}
				}
			}
		}
	}
}

// With two thirds of the capacity for new lessons, as in a cluster of three.
func TestNoLessonIsRefusedWhileTheRelayIsFarFromItsLimit(t *testing.T) {
	for _, cores := range []int{1, 4} {
		for _, price := range []float64{0.0015, 0.0022, 0.003} {
			for _, size := range []int{2, 4, 8} {
				r := newRelay(cores, price)
				r.share = 2.0 / 3
				r.offer(1200*cores/size/size, size, 30*time.Second)
				oneMore := price * float64(size*size) / 2
				if busy := r.cpu() / float64(cores); busy+oneMore/float64(cores) < 0.51 || busy > 0.58 {
					t.Errorf("%d cores at %v, rooms of %d: %.2f busy, and the limit is 0.55", cores, price, size, busy)
				}
			}
		}
	}
}

func TestThePriceIsLearntAtAnyLoad(t *testing.T) {
	for _, price := range []float64{0.0015, 0.005} {
		r := newRelay(8, price)
		r.booked = Lessons{1.6 / price, 1.6 / price}
		r.playing = r.booked
		r.wait(time.Minute)
		r.booked, r.playing = Lessons{}, Lessons{}
		r.wait(time.Minute)
		if share := float64(r.bounds.Limit) * price / (8 * targetBusy); share < 0.8 || share > 1.2 {
			t.Errorf("after a quarter of its time at %v, an idle relay has the limit %d", price, r.bounds.Limit)
		}
	}
}

func TestTutorsWhoWaitAloneLeaveSpaceForClasses(t *testing.T) {
	r := newRelay(1, 0.0015)
	r.share, r.booked, r.playing = 2.0/3, Lessons{3 * 56, 3 * 8}, Lessons{0, 3}
	r.wait(time.Minute)
	if refused := r.offer(4, 8, 20*time.Second); refused > 0 {
		t.Errorf("%d classes were refused", refused)
	}
}

func TestAFullRelayLetsNobodyInAtALull(t *testing.T) {
	r := newRelay(1, 0.0032)
	r.offer(1000, 2, 3*time.Second)
	r.price = 0.0036
	r.wait(time.Second)
	r.price = 0.003
	if refused := r.offer(100, 2, 10*time.Second); refused < 100 {
		t.Errorf("%d more lessons got in", 100-refused)
	}
}

func TestLessonsCountAsWhatTheyForwardAndTeachThePriceOfThat(t *testing.T) {
	const price = 0.0028
	for _, weight := range []float64{0.3, 1.3} { // small tiles; a screen beside each camera
		r := newRelay(4, price)
		r.weight = weight
		r.offer(200, 8, time.Minute)
		r.wait(10 * time.Second)
		if busy := r.cpu() / 4; busy > 0.8 || busy < 0.6 || r.usual < 0.9*price || r.usual > 1.1*price {
			t.Errorf("at a weight of %v it is %.2f busy, and has learnt a price of %.4f", weight, busy, r.usual)
		}
	}
}

func TestWhatIsAdmittedLosesNoVideoInADeathOnCoresThatOthersTakeAThirdOf(t *testing.T) {
	const withSignalling, left = 1.15, 2.0 / 3 * 0.9 // signalling's own threads get a tenth
	for _, price := range []float64{0.0011, 0.0024, 0.004} {
		for _, peers := range []float64{1, 2, 4, 16} {
			r := newRelay(1, price)
			for range 600 {
				r.wait(Window)
				if r.booked.Streams+2 <= float64(r.bounds.Survivable)*peers/(peers+1) {
					r.offer(1, 2, Window)
				}
			}
			load := r.cpu() + price*r.playing.asPairs()/peers
			s := newShard(withSignalling * load / left)
			if s.play(10 * time.Second); s.changes > 0 || load < 0.5 {
				t.Errorf("at %v, with %v peers: a load of %.2f makes %d changes", price, peers, load, s.changes)
			}
		}
	}
}

func TestARelayOfAClusterIsNotFilledAtItsCoresBestMoments(t *testing.T) {
	const fast, slow, peers = 0.0052, 0.0072, 2
	r := newRelay(1, fast)
	for i := range 600 {
		if r.price = fast; i/20%2 == 1 {
			r.price = slow
		}
		if r.wait(Window); r.booked.Streams+2 <= float64(r.bounds.Survivable)*peers/(peers+1) && i%4 == 0 {
			r.offer(1, 2, Window)
		}
	}
	if load := r.cpu() + slow*r.playing.asPairs()/peers; load > 1.05*survivedBusy || load < 0.9*survivedBusy {
		t.Errorf("a death in a slow spell brings it to %.2f", load)
	}
}

func TestWhatIsAdmittedInAFastSpellLosesNoVideoInADeathOnCoresThatOthersTakeAThirdOf(t *testing.T) {
	const fast, slow, peers = 0.0019, 0.003, 2
	const withSignalling, left = 1.15, 2.0 / 3 * 0.9
	r := newRelay(1, fast)
	for range 600 {
		r.wait(Window)
		if r.booked.Streams+2 <= float64(r.bounds.Survivable)*peers/(peers+1) {
			r.offer(1, 2, Window)
		}
	}
	r.price = slow
	load := r.cpu() + slow*r.playing.asPairs()/peers
	s := newShard(withSignalling * load / left)
	s.play(10 * time.Second)
	knownbug.Over(t, "time-that-others-take", "the share of video that is shed", 1-s.carried(), 0, 0.25)
}

func TestVerySlowCoresAreNotPricedAsFasterOnes(t *testing.T) {
	for _, price := range []float64{1.5 * mostPrice, 3 * mostPrice} {
		r := newRelay(1, price)
		r.booked = Lessons{0.4 / price, 0.4 / price}
		r.playing = r.booked
		if r.wait(time.Minute); float64(r.bounds.Survivable)*price > survivedBusy {
			t.Errorf("at %.4f, it plans for %d streams after a death", price, r.bounds.Survivable)
		}
	}
}

func TestAVerySlowCoreIsKnownBeforeItsPriceIsRemembered(t *testing.T) {
	const price = 0.02
	pairs := Lessons{20, 20}
	if b := NewEstimator(1, 1).Bounds(Window, Usage{20 * price, pairs, 20}, pairs); float64(b.Limit)*price > takeoverBusy {
		t.Errorf("it would let a crowd fill it to %d streams", b.Limit)
	}
}
