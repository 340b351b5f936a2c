package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
)

func TestAPacketThatIsReadAfterALaterOneAgesFromItsOwnArrival(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(3 * time.Second)
	receive := func(arrival time.Duration, seq uint16) {
		header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: seq, SSRC: videoSSRC})
		p.publisher.ReceiveHeldRTP(arrival, Held{}, append(header, 0x10, 1)[:payloadSize])
	}
	seq, arrival := p.seq, p.now-50*ms
	receive(p.now, seq+1)
	receive(arrival, seq)
	p.seq += 2
	p.play(200 * ms)
	p.nack(seq)
	if p.play(10 * ms); p.viewed.resends != 1 || p.viewed.latestExpiry > arrival+DefaultBudget.MaxAge {
		t.Errorf("%d resends that expire %v after the arrival", p.viewed.resends, p.viewed.latestExpiry-arrival)
	}
}

func TestARepairedPacketAgesFromTheFirstLaterOneEvenIfThatIsReadSecond(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(3 * time.Second)
	receive := func(arrival time.Duration, seq uint16) {
		header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: seq, SSRC: videoSSRC})
		p.publisher.ReceiveRTP(arrival, append(header, 0x10, 1)[:payloadSize])
	}
	seq, first := p.seq, p.now-5*ms
	receive(p.now, seq+1)
	receive(first, seq+2)
	receive(p.now, seq)
	p.seq += 3
	p.play(200 * ms)
	p.nack(seq)
	if p.play(10 * ms); p.viewed.resends != 1 || p.viewed.latestExpiry > first+DefaultBudget.MaxAge {
		t.Errorf("%d resends that expire %v after the first arrival", p.viewed.resends, p.viewed.latestExpiry-first)
	}
}

func TestTimeHeldInTheKernelAgesAResendAndBarsNoFirstSend(t *testing.T) {
	for held, resends := range map[time.Duration]int{100 * ms: 1, 300 * ms: 0, time.Hour: 0} {
		p := newPair(t, DefaultBudget)
		p.play(3 * time.Second)
		seq, arrival := p.seq, p.now
		header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: seq, SSRC: videoSSRC})
		p.publisher.ReceiveHeldRTP(arrival, Held{Itself: held}, append(header, 0x10, 1)[:payloadSize])
		p.seq++
		p.play(200 * ms)
		p.nack(seq)
		p.play(10 * ms)
		if counted := p.core.Counters; p.viewed.resends != resends || counted[counter.RefusedLate] != uint64(1-resends) ||
			counted[counter.DroppedQueued] != 0 || p.viewed.latestExpiry > max(0, arrival-held+DefaultBudget.MaxAge) {
			t.Errorf("held for %v: %d resends that expire %v after the arrival, and %d late NACKs",
				held, p.viewed.resends, p.viewed.latestExpiry-arrival, counted[counter.RefusedLate])
		}
	}
}

func TestWhatMayWaitOnAnotherConnectionAgesFromThatStall(t *testing.T) {
	const stall = 100 * ms
	for name, c := range map[string]struct {
		asked uint16
		older time.Duration
	}{"before the gap": {0, 0}, "in the gap": {1, stall}, "after the gap": {2, 0}} {
		p := newPair(t, DefaultBudget)
		p.play(3 * time.Second)
		seq, arrival := p.seq, p.now
		for _, n := range []uint16{0, 2, 1} {
			header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: seq + n, SSRC: videoSSRC})
			p.publisher.ReceiveHeldRTP(arrival, Held{Others: stall}, append(header, 0x10, 1)[:payloadSize])
		}
		p.seq += 3
		p.play(200 * ms)
		p.nack(seq + c.asked)
		p.play(10 * ms)
		if older := arrival + DefaultBudget.MaxAge - p.viewed.latestExpiry; p.viewed.resends != 1 || older < c.older || older > c.older+ms {
			t.Errorf("%s: %d resends, dated %v before the arrival", name, p.viewed.resends, older)
		}
	}
}

func TestABackdatedArrivalIsNotTakenForTheLinksLeastDelay(t *testing.T) {
	const onTheWay, pause = 100 * ms, 90 * ms
	p := newPair(t, DefaultBudget)
	for i := range 100 {
		var backdating time.Duration
		if p.now += 10 * ms; i == 80 {
			backdating = pause
		}
		header := wire.AppendRTPHeader(p.buffer, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: p.seq + uint16(i), SSRC: videoSSRC})
		p.publisher.SetBackdating(backdating)
		p.publisher.ReceiveRTP(p.now+onTheWay-backdating, append(wire.AppendAbsSendTime(header, p.now), 0x10, 1)[:payloadSize])
	}
	if wait := p.publisher.up.estimator.LastWait(); wait > ms {
		t.Errorf("packets seem to wait %v", wait)
	}
}
