package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

func TestALargeGapIsAskedForLessOftenThanItsResendsCanLeave(t *testing.T) {
	lossy := Publisher{MaxAge: 400 * ms, RTT: 110 * ms, Loss: 0.07, KnowsRTT: true}
	if one, many := lossy.repeat(1), lossy.repeat(40); one > 15*ms || many < 40*ms {
		t.Errorf("one packet is asked for every %v, and forty every %v", one, many)
	}
}

func TestAPublisherBehindALongQueueIsSeldomAskedAgain(t *testing.T) {
	full := Publisher{MaxAge: 2 * time.Second, RTT: 200 * ms, Queue: 170 * ms, Loss: 0.07, KnowsRTT: true}
	if repeat := full.repeat(1); repeat < full.RTT+full.Queue || repeat > full.MaxAge/4 {
		t.Errorf("a packet is asked for every %v", repeat)
	}
}

func TestAPublisherIsNotAskedAgainWhileABurstHoldsUpItsResends(t *testing.T) {
	ample := Publisher{MaxAge: 400 * ms, RTT: 35 * ms, LastWait: 80 * ms, Loss: 0.02, Rate: 5 * unit.Mbps, KnowsRTT: true}
	thin := ample
	thin.Rate = 700 * unit.Kbps // One frame makes that wait.
	if ample.repeat(1) < ample.RTT+ample.LastWait || thin.repeat(1) > thin.RTT {
		t.Errorf("an ample link is asked every %v, and a thin one every %v", ample.repeat(1), thin.repeat(1))
	}
}

func TestAThinUplinkIsAskedForAFewPacketsAtATimeFromTheOldest(t *testing.T) {
	memory := new(history.Pool).NewHistory()
	packets, gaps := memory.NewLog(), Gaps{}
	first := packets.Place(0)
	packets.Advance(time.Minute, first+100, history.Missing, 0, false)
	gaps.Add(first, first+100)
	asked := func(after time.Duration, rate unit.Rate) []uint16 {
		from := Publisher{MaxAge: time.Second, RTT: 65 * ms, Rate: rate, Video: true, KnowsRTT: true}
		return gaps.Due(time.Minute+after, &packets, from, nil, nil).Seqs
	}
	if seqs := asked(0, 500*unit.Kbps); !slices.Equal(seqs, []uint16{0, 1, 2, 3, 4}) {
		t.Errorf("asked first for %v", seqs)
	}
	packets.Hold(time.Minute, first, []byte{0}, 0)
	gaps.Fill()
	if seqs := asked(5*ms, 500*unit.Kbps); !slices.Equal(seqs, []uint16{5}) {
		t.Errorf("asked for %v once one had come", seqs)
	}
	if seqs := asked(100*ms, 20*unit.Mbps); len(seqs) != 99 {
		t.Errorf("asked an ample link for %d", len(seqs))
	}
}
