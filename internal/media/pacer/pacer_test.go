package pacer

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const ms = time.Millisecond

// drain sends 1,000-byte packets for as long as the pacer allows.
func drain(p *Pacer) (packets int) {
	for ; p.Open(); packets++ {
		p.Charge(1000)
	}
	return packets
}

func TestPacerKeepsItsRateAndSavesNoMoreThanOneBurst(t *testing.T) {
	var p Pacer
	now, sent := time.Minute, 0
	for range 1000 {
		now += 5 * ms
		p.Refill(now, 3*unit.Mbps, 5*ms)
		sent += drain(&p)
	}
	if sent < 1875 || sent > 1876 || !p.TakeLimited() || p.TakeLimited() {
		t.Errorf("%d packets in 5 s", sent)
	}
	if p.Refill(now+time.Minute, 3*unit.Mbps, 5*ms); drain(&p) != 2 {
		t.Error("a pause ended in more than one burst")
	}
}

func TestWhatDoesNotWaitHoldsUpTheRestOnlyBriefly(t *testing.T) {
	var p Pacer
	now := time.Minute
	p.Refill(now, unit.Mbps, 5*ms)
	p.Charge(1 << 20)
	for start := now; !p.HasSpare(); p.Refill(now, unit.Mbps, 5*ms) {
		if now += 5 * ms; now-start > 130*ms {
			t.Fatal("it is still closed")
		}
	}
}
