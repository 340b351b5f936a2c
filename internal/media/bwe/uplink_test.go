package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// sendFrames gives an Uplink so many frames of three packets, ten a second, over 400 kbit/s and behind a standing queue.
func sendFrames(u *Uplink, from time.Duration, frames int, queue time.Duration) (end time.Duration) {
	const size, onWire = 1000, 20 * ms
	for end = from; frames > 0; frames-- {
		for i := range 3 {
			u.OnPacket(end+queue+time.Duration(i+1)*onWire, wire.AbsSendTime(end), size)
		}
		end += unit.Upkeep
		u.Upkeep(end+queue, 50*ms)
	}
	return end
}

func TestBurstsShowTheLinksRateAndNotTheMedias(t *testing.T) {
	u := NewUplink(new(Changes))
	if sendFrames(&u, time.Minute, 10, 0); u.Link() < 390*unit.Kbps || u.Link() > 410*unit.Kbps {
		t.Errorf("the link is taken to carry %v", u.Link())
	}
}

func TestAThinLinksOwnTimeOnTheWireHidesNoStandingQueue(t *testing.T) {
	const queue = 70 * ms
	u := NewUplink(new(Changes))
	if sendFrames(&u, sendFrames(&u, time.Minute, 50, 0), 3, queue); !u.Overflows() {
		t.Errorf("a queue of %v reads as %v", queue, u.Queue())
	}
}

func TestOnlyAQueueProvesAnUplinksRate(t *testing.T) {
	u := NewUplink(new(Changes))
	end := sendFrames(&u, time.Minute, 50, 0)
	unproven := u.Proven()
	if sendFrames(&u, end, 5, 70*ms); unproven != 0 || u.Proven() == 0 {
		t.Errorf("%v is proven without a queue, and %v with one", unproven, u.Proven())
	}
}

func TestAnUplinksFallIsDetectedWithinAnUpkeepAndAStallIsNone(t *testing.T) {
	const size, every, steady = 1000, 5 * ms, 4 * time.Second
	for name, c := range map[string]struct {
		onWire, stall time.Duration
		falls         bool
	}{"to 600 kbit/s": {13 * ms, 0, true}, "to 1.3 Mbit/s": {6 * ms, 0, false}, "a stall": {ms, 300 * ms, false}} {
		u, arrived, onWire, fell := NewUplink(new(Changes)), time.Duration(0), ms, false
		for sent := time.Duration(0); sent < steady+unit.Upkeep; sent += every {
			if sent == steady {
				arrived, onWire = arrived+c.stall, c.onWire
			}
			arrived = max(arrived, time.Minute+sent) + onWire
			u.OnPacket(arrived, wire.AbsSendTime(sent), size)
			if sent%unit.Upkeep == 0 && sent < steady {
				u.Upkeep(arrived, 50*ms)
			}
			fell = fell || u.DetectFall(arrived)
		}
		if fell != c.falls || fell != (u.Estimate() < 600*unit.Kbps) {
			t.Errorf("%s: a fall is %v, and the estimate %v", name, fell, u.Estimate())
		}
	}
}
