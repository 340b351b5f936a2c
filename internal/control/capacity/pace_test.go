package capacity

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

func TestWorkGetsTheSpareTimeEvenAtAWrongPrice(t *testing.T) {
	const price = ms
	for _, needs := range []float64{0.3, 0.6, 0.85} {
		for _, cost := range []time.Duration{price, 3 * price} {
			var purse Purse
			var pressure Pressure
			var backlog, done, behind, worst time.Duration
			for now := time.Second; now < 11*time.Second; now += media.TickInterval {
				for purse.Wait(now, Spare(1, 1, 1, float64(pressure), needs, 0)) == 0 {
					purse.Charge(price)
					backlog += cost
				}
				// The kernel gives the other threads two thirds of the core, if they want it.
				other := min(backlog, media.TickInterval*2/3)
				behind += time.Duration(needs * float64(media.TickInterval))
				own := min(behind, media.TickInterval-other)
				backlog, done, behind = backlog-other, done+other, behind-own
				worst = max(worst, behind)
				pressure = pressure.After(own+other, media.TickInterval-own-other)
			}
			if share := done.Seconds() / 10; worst > 50*ms || share < (1-needs)/4 {
				t.Errorf("media %v, cost %v: it fell %v behind, and joins got %.2f", needs, cost, worst, share)
			}
		}
	}
}

func TestPressureOrQueueingShutsTheDoorHoweverManyCoresThereAre(t *testing.T) {
	if pressed, queued := Spare(8, 8, 8, 8, 3, 0), Spare(8, 8, 8, 1, 1, 100*ms); pressed > 0.3 || queued > 0.3 {
		t.Errorf("%v and %v cores are spare", pressed, queued)
	}
}

func TestASaturatedRelayStillOpensItsDoorAndForgivesDebt(t *testing.T) {
	var purse Purse
	purse.Charge(time.Minute)
	now, spare := time.Duration(0), Spare(1, 1, 1, 1, 1, 0)
	for wait := purse.Wait(now, spare); wait > 0 && now < time.Minute; wait = purse.Wait(now, spare) {
		now += wait
	}
	if now > time.Second/2 {
		t.Errorf("the next work began after %v", now)
	}
}

func TestALineServesThoseWhoCanStillFinishFirst(t *testing.T) {
	var line Line[int]
	for who, since := range []time.Duration{0, 100 * ms, 200 * ms, 2000 * ms, 2100 * ms, 2200 * ms} {
		line.Push(since, who)
	}
	var served []int
	left := func(who int) bool { return who == 1 || who == 4 }
	for who, ok := line.Pop(3*time.Second, left); ok; who, ok = line.Pop(3*time.Second, left) {
		served = append(served, who)
	}
	if !slices.Equal(served, []int{3, 5, 2, 0}) {
		t.Errorf("served %v", served)
	}
}

func TestAPatientLineKeepsItsOrder(t *testing.T) {
	line := Line[string]{Patient: true}
	line.Push(0, "early")
	line.Push(time.Minute, "late")
	if who, _ := line.Pop(time.Minute, func(string) bool { return false }); who != "early" {
		t.Errorf("served the %s one", who)
	}
}
