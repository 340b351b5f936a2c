package whip

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

const ms = time.Millisecond

// Each case says when a packet comes, given when it was taken, and how it is stamped.
func TestPacketsAreDatedByWhenTheyWereTaken(t *testing.T) {
	const length = 30 * time.Second
	at := func(taken time.Duration, _ bool) time.Duration { return taken }
	for name, c := range map[string]struct {
		comes    func(taken time.Duration, video bool) time.Duration
		stamped  func(taken time.Duration, video bool) time.Duration
		stepsAt  time.Duration // the clock of its reports is set back an hour
		from     time.Duration // when the dates must be right
		mostHeld time.Duration
	}{
		"a store at the start": {comes: func(taken time.Duration, _ bool) time.Duration { return max(taken, 500*ms) }, stamped: at, from: 500 * ms},
		"a slow encoder": {stamped: at, from: 6 * time.Second, comes: func(taken time.Duration, video bool) time.Duration {
			if video {
				return taken + 400*ms
			}
			return taken
		}},
		"a queue of 8 s": {stamped: at, comes: func(taken time.Duration, _ bool) time.Duration {
			if taken > 4*time.Second && taken < 12*time.Second {
				return min(taken+800*ms, 12*time.Second)
			}
			return taken
		}},
		"a flush at the end": {comes: func(taken time.Duration, _ bool) time.Duration { return min(taken, length-900*ms) }, stamped: at, mostHeld: 900 * ms},
		"a microphone that stood still": {comes: at, from: 11 * time.Second, stamped: func(taken time.Duration, video bool) time.Duration {
			if !video && taken > 8*time.Second {
				return taken - 300*ms
			}
			return taken
		}},
		"a clock that is set": {comes: at, stamped: at, stepsAt: 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			began, clocks := time.Now(), [2]clock{{rate: 48_000}, {rate: 90_000}}
			for taken := time.Duration(0); taken < length; taken += 20 * ms {
				for i := range clocks {
					own, video := &clocks[i], i == 1
					timestamp := 1<<32 - 500_000 + wire.Ticks(c.stamped(taken, video), own.rate)
					if taken > time.Second && taken%(5*time.Second) == time.Duration(i)*200*ms { // the first come before the keys
						wall := 100*time.Hour + taken
						if c.stepsAt != 0 && taken > c.stepsAt {
							wall -= time.Hour
						}
						own.onReport(wire.SenderReport{NTP: wire.NTP(wall), Timestamp: timestamp})
					}
					now := began.Add(c.comes(taken, video))
					captured := own.date(now, timestamp, &clocks[1-i])
					if off := captured.Sub(began) - taken; taken >= c.from && off.Abs() > 25*ms || captured.Sub(now) > c.mostHeld+tickEvery {
						t.Fatalf("stream %d's packet of %v is dated %v off, and waits %v", i, taken, off, captured.Sub(now))
					}
				}
			}
		})
	}
}

func TestAPacketThatComesAheadOfItsTimeWaits(t *testing.T) {
	var got int
	q, now := queue{deliver: func(packet, int) { got++ }}, time.Now()
	q.add(now, 1, packet{captured: now}, false)
	if q.add(now, 2, packet{captured: now.Add(time.Second)}, false); got != 1 || !q.holds() {
		t.Errorf("%d went at once", got)
	}
	if q.release(now.Add(time.Second)); got != 2 || q.holds() {
		t.Errorf("%d went in the end", got)
	}
}

// Each pauses for 3 s, and then gains 5%, as ffmpeg -re does. With no reports, its timestamps may have stood still.
func TestASourceThatFellBehindKeepsItsDatesIfItSendsReports(t *testing.T) {
	const pausedAt = 12 * time.Second
	const none, own, another = 0, 1, 2
	for _, reported := range []uint32{none, own, another} {
		began, c, reports := time.Now(), &clock{rate: 48_000}, reported != none
		if s := (Session{streams: []*stream{{clock: c, ssrc: own}}}); reports {
			s.onReport(wire.SenderReport{SSRC: reported})
		}
		for taken := time.Duration(0); taken < pausedAt+8*time.Second; taken += 20 * ms {
			comes, want := taken, taken
			if taken >= pausedAt {
				comes += 3*time.Second - (taken-pausedAt)/21
			}
			if !reports {
				want = comes
			}
			if dated := c.date(began.Add(comes), wire.Ticks(taken, c.rate), new(clock)).Sub(began); (dated - want).Abs() > 25*ms {
				t.Fatalf("with a report of SSRC %d, the packet of %v is dated %v", reported, want, dated)
			}
		}
	}
}
