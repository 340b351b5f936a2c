package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/repair"
)

func TestRepeatedNACKBringsOneResendARoundTrip(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(time.Second)
	seq := p.sentAgo(50 * ms)
	for range 5 {
		p.nack(seq)
		p.play(10 * ms)
	}
	if p.viewed.resends != 1 || p.core.Counters[counter.RefusedDuplicate] != 4 {
		t.Errorf("%d resends, %d duplicates refused", p.viewed.resends, p.core.Counters[counter.RefusedDuplicate])
	}
	p.play(meter.InitialRTT)
	p.nack(seq)
	p.play(10 * ms)
	if p.viewed.resends != 2 {
		t.Errorf("%d resends after a round trip", p.viewed.resends)
	}
}

func TestResendCarriesItsAgeLimitAndALateNACKIsCounted(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(3 * time.Second)
	expiry := p.now - 380*ms + DefaultBudget.MaxAge
	p.nack(p.sentAgo(380 * ms))
	p.play(10 * ms)
	if p.viewed.resends != 1 || p.viewed.latestExpiry != expiry {
		t.Errorf("%d resends, expiring at %v, not %v", p.viewed.resends, p.viewed.latestExpiry, expiry)
	}
	p.nack(p.sentAgo(2*time.Second), p.sentAgo(400*ms))
	p.play(10 * ms)
	if p.viewed.resends != 1 || p.core.Counters[counter.RefusedLate] != 2 {
		t.Errorf("%d resends, %d late NACKs", p.viewed.resends, p.core.Counters[counter.RefusedLate])
	}
}

func TestLoweredBudgetBindsBankedTokensAndQueuedResends(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(3 * time.Second)
	p.nack(run(p.sentAgo(200*ms), 20)...)
	p.room.SetBudget(Budget{Ratio: 0, BurstBytes: 3000, MaxAge: 400 * ms})
	p.play(time.Second)
	if p.viewed.resentBytes > 3000 || p.core.Counters[counter.RefusedBudget] == 0 {
		t.Errorf("%d bytes resent, %d refused", p.viewed.resentBytes, p.core.Counters[counter.RefusedBudget])
	}
}

func TestBucketStartsEmptyAndUnsentMediaEarnsNothing(t *testing.T) {
	p := newPair(t, Budget{Ratio: 0.25, BurstBytes: 1 << 20, MaxAge: 400 * ms})
	p.play(100 * ms)
	p.viewer.Unsent(4000)
	if got, want := p.viewer.Stats().Tokens, (p.viewed.mediaBytes-4000)/4; got != want {
		t.Errorf("%d tokens, want %d", got, want)
	}
}

func TestANewConnectionLeavesTheBurstToTheOneBeforeAndASilentOneSpendsNothing(t *testing.T) {
	const burst = 64 << 10
	p := newPair(t, Budget{Ratio: 1, BurstBytes: burst, MaxAge: 2 * time.Second})
	p.play(time.Second)
	if tokens := p.viewer.Stats().Tokens; tokens != burst/8 {
		t.Errorf("%d tokens while a former owner may be spending, want %d", tokens, burst/8)
	}
	for range 20 {
		p.nack(p.sentAgo(100 * ms))
		p.play(100 * ms)
	}
	if tokens := p.viewer.Stats().Tokens; tokens != burst*7/8 {
		t.Errorf("%d tokens once it has settled, want %d", tokens, burst*7/8)
	}
	if p.play(1100 * ms); p.viewer.down.bucket.Spend(1, 0) {
		t.Error("a client that may have left for another relay can be resent to")
	}
}

func TestUnaffordableGapCostsNoTokenAndBringsAKeyframe(t *testing.T) {
	p := newPair(t, Budget{Ratio: 0.01, BurstBytes: 3000, MaxAge: 400 * ms})
	p.play(3 * time.Second)
	asked := p.core.Counters[counter.KeyframesRequested]
	p.nack(run(p.sentAgo(200*ms), 20)...)
	p.play(20 * ms)
	if p.viewed.resends != 0 || p.core.Counters[counter.KeyframesRequested] != asked+1 {
		t.Errorf("%d resends, %d keyframes asked for", p.viewed.resends, p.core.Counters[counter.KeyframesRequested]-asked)
	}
}

func TestAgeOfAPacketThatTheRelayDroppedRunsFromBeforeTheDrop(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(time.Second)
	before, dropped := p.now, p.seq
	p.now += 200 * ms
	p.core.Overflowed(p.now)
	p.seq++
	p.publish(false)
	p.seq = dropped
	p.publish(false)
	p.seq++
	p.play(10 * ms)
	p.now += meter.InitialRTT // so that the NACK cannot have crossed the packet
	p.nack(dropped)
	p.play(10 * ms)
	if p.viewed.resends != 1 || p.viewed.latestExpiry != before+DefaultBudget.MaxAge {
		t.Errorf("%d resends, expiring %v after the last packet before the drop", p.viewed.resends, p.viewed.latestExpiry-before)
	}
}

func TestPublisherWhoRestartsItsNumberingIsToldToReconnect(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(3 * time.Second)
	sent := p.viewed.mediaBytes
	p.seq -= 10_000
	p.play(time.Second)
	if !p.published.desynced || p.viewed.mediaBytes != sent {
		t.Errorf("desynced: %v, with %d more bytes forwarded", p.published.desynced, p.viewed.mediaBytes-sent)
	}
}

func TestHistoryFollowsTheAgeLimitAndIsFreedOnClose(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(10 * time.Second)
	const pageSize, needed = 16 << 10, int(maxQueued/TickInterval) * (wire.FixedHeaderSize + payloadSize)
	if held := p.core.HistoryBytes(); held < needed || held > needed+3*pageSize {
		t.Errorf("%d bytes held for %d of media", held, needed)
	}
	p.room.Close()
	if held := p.core.HistoryBytes(); held != 0 {
		t.Errorf("%d bytes held after Close", held)
	}
}

func TestForwardingAndRepairDoNotAllocate(t *testing.T) {
	p := newPair(t, DefaultBudget)
	second := func() {
		for range 10 {
			p.play(100 * ms)
			p.nack(p.sentAgo(2*time.Second), p.sentAgo(50*ms))
		}
	}
	for range 3 {
		second()
	}
	if allocations := testing.AllocsPerRun(5, second); allocations != 0 || p.viewed.resends == 0 {
		t.Errorf("%v allocations a second, with %d resends", allocations, p.viewed.resends)
	}
}

// The input is packets, each led by its length, a choice of receiver, and a wait.
func FuzzNoPacketBreaksTheCoreOrItsBudget(f *testing.F) {
	record := func(to byte, packet []byte) []byte { return append([]byte{byte(len(packet)), to, 9}, packet...) }
	report, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: 90, Arrivals: []time.Duration{ms, 0, 0, 90 * ms}})
	keyframe := append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.VP8.PayloadType, Seq: 1200, SSRC: videoSSRC}), 0x10, 0)
	f.Add(append(record(0, report), record(0, wire.AppendNACK(nil, 1, videoSSRC, run(1080, 20)))...))
	f.Add(append(record(1, wire.AppendAbsSendTime(keyframe[:12:12], time.Second)), record(1, keyframe)...))
	f.Add(append(record(0, wire.AppendPLI(nil, 1, videoSSRC)), record(2, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: videoSSRC}))...))
	f.Fuzz(func(t *testing.T, input []byte) {
		budget := Budget{Ratio: 0.1, BurstBytes: 5000, MaxAge: 400 * ms}
		p := newPair(t, budget)
		p.play(500 * ms)
		for len(input) >= 3 && len(input) >= 3+int(input[0]) {
			packet := input[3:][:input[0]]
			receive := [...]func(time.Duration, []byte){p.viewer.ReceiveRTCP, p.publisher.ReceiveRTP, p.publisher.ReceiveRTCP}
			receive[input[1]%3](p.now, append([]byte(nil), packet...))
			p.play(time.Duration(input[2]) * ms)
			input = input[3+len(packet):]
		}
		p.play(2 * time.Second)
		if float64(p.viewed.resentBytes) > budget.Ratio*float64(p.viewed.mediaBytes) {
			t.Errorf("%d bytes resent for %d of media", p.viewed.resentBytes, p.viewed.mediaBytes)
		}
	})
}

func BenchmarkLateNACK(b *testing.B) {
	for name, age := range map[string]time.Duration{"forgotten": 3 * time.Second, "remembered": 900 * ms} {
		b.Run(name, func(b *testing.B) {
			p := newPair(b, DefaultBudget)
			p.play(4 * time.Second)
			const numbers = 85
			nack := wire.AppendNACK(nil, 1, videoSSRC, run(p.sentAgo(age), numbers))
			for b.Loop() {
				p.viewer.feedbackLimit = meter.Allowance{}
				p.viewer.ReceiveRTCP(p.now, nack)
			}
			if refused := p.core.Counters[counter.RefusedLate]; refused != uint64(b.N)*numbers {
				b.Fatalf("%d refusals", refused)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*numbers), "ns/refusal")
		})
	}
}

func TestAgeOfAResendAheadOfTheStreamRunsFromBeforeTheDrop(t *testing.T) {
	p := newPair(t, DefaultBudget)
	p.play(time.Second)
	before, dropped := p.now, p.seq
	p.now += 300 * ms
	p.core.Overflowed(p.now)
	rtx := wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.VP8.RTXPayloadType, SSRC: videoSSRC + 1})
	p.publisher.ReceiveRTP(p.now, append(rtx, byte(dropped>>8), byte(dropped), 0x10, 1))
	p.seq++
	p.play(10 * ms)
	p.nack(dropped)
	p.play(10 * ms)
	if p.viewed.resends != 1 || p.viewed.latestExpiry != before+DefaultBudget.MaxAge {
		t.Errorf("%d resends, expiring %v after the last packet before the drop", p.viewed.resends, p.viewed.latestExpiry-before)
	}
}

// A plain repeat looks like a new packet, but does not show that nothing later was dropped.
func TestAgeOfADroppedPacketIsNotResetByARepeatOfAnEarlierOne(t *testing.T) {
	p := newPair(t, DefaultBudget)
	for range 300 { // Enough loss that the relay asks for what is overdue.
		p.play(2 * TickInterval)
		p.seq++
	}
	p.publish(true)
	p.publisher.up.videos[0].midFrame = true // or its quiet would be no sign of loss
	before, dropped := p.now, p.seq+1
	p.room.Tick(p.now + 2*repair.QuietAfter)
	p.now += 100 * ms
	p.core.Overflowed(p.now)
	p.now += 10 * ms
	p.publish(false)
	p.now += 10 * ms
	p.seq += 100
	p.publish(false)
	video := p.publisher.up.videos[0]
	if born := video.packets.At(video.packets.Place(dropped)).Born(); born != before {
		t.Errorf("its age runs from %v after the last packet before the drop", born-before)
	}
}

func TestStretchedTicksKeepUpButAPauseEndsInNoBurst(t *testing.T) {
	// sentAfter is how many packets leave in a tick that comes so late, with many waiting.
	sentAfter := func(gap time.Duration) int {
		p := newPair(t, DefaultBudget)
		p.play(3 * time.Second)
		for range 20 {
			p.publish(false)
		}
		before := p.viewed.mediaBytes
		p.room.Tick(p.now + gap)
		return (p.viewed.mediaBytes - before) / payloadSize
	}
	usual := sentAfter(TickInterval)
	// The publisher sends one packet for each TickInterval.
	for _, ticks := range []int{4, 12} {
		if stretched := sentAfter(time.Duration(ticks) * TickInterval); stretched < ticks {
			t.Errorf("%d packets after %d ticks' time", stretched, ticks)
		}
	}
	if woken := sentAfter(200 * ms); woken > usual {
		t.Errorf("%d packets after a pause, and %d in a usual tick", woken, usual)
	}
}

func TestPacketsThatWaitInTheSocketAreNotAskedFor(t *testing.T) {
	// askedIn is how many packets a lossy publisher is asked for in a tick that comes late, in mid-frame.
	askedIn := func(unread time.Duration) uint64 {
		p := newPair(t, DefaultBudget)
		for range 40 {
			p.play(45 * ms)
			p.seq++
		}
		p.play(600 * ms) // those are given up
		p.publisher.up.videos[0].midFrame = true
		before := p.core.Counters[counter.UplinkNACKed]
		p.now += 40 * ms
		p.core.ReadUntil(p.now - unread)
		p.room.Tick(p.now)
		return p.core.Counters[counter.UplinkNACKed] - before
	}
	if silent, unread := askedIn(0), askedIn(30*ms); silent == 0 || unread > 0 {
		t.Errorf("%d packets were asked of a silent publisher, and %d of one that was not listened to", silent, unread)
	}
}

func TestARelayThatIsShortAsksForNothingWhileItsSocketOverflows(t *testing.T) {
	for _, thrifty := range []bool{false, true} {
		p := newPair(t, DefaultBudget)
		p.play(time.Second)
		p.core.SetThrifty(thrifty)
		p.core.Overflowed(p.now)
		p.seq += 5
		p.play(50 * ms)
		during := p.core.Counters[counter.UplinkNACKed]
		if p.play(100 * ms); (during == 0) != thrifty || p.core.Counters[counter.UplinkNACKed] == 0 {
			t.Errorf("thrifty is %v: it asked for %d packets at once, and %d in all", thrifty, during, p.core.Counters[counter.UplinkNACKed])
		}
	}
}

func TestThriftReachesEachViewersRepair(t *testing.T) {
	p := newPair(t, DefaultBudget)
	for _, thrifty := range []bool{true, false} {
		p.core.SetThrifty(thrifty)
		if p.play(200 * ms); p.viewer.down.repair.Thrifty != thrifty {
			t.Errorf("it is not %v", thrifty)
		}
	}
}

func TestTheSendersMarginReachesEachViewersRepair(t *testing.T) {
	p := newPair(t, DefaultBudget)
	for _, margin := range []time.Duration{30 * ms, 0} {
		p.core.SetSendMargin(margin)
		if p.play(200 * ms); p.viewer.down.repair.SendMargin != margin {
			t.Errorf("it is %v, want %v", p.viewer.down.repair.SendMargin, margin)
		}
	}
}

// A stopped stream is kept in step by its newest packet, unless that has been passed over.
func TestStreamThatJumpsAndThenFallsSilentSendsNothingMore(t *testing.T) {
	p := newPair(t, Budget{MaxAge: 2 * time.Second})
	p.play(3 * time.Second)
	for range 20 { // These use up the pacer's credit.
		p.publish(false)
	}
	p.room.Tick(p.now)
	sent := p.viewed.mediaBytes
	p.seq += keepInStep
	p.publish(true)
	p.room.Tick(p.now)
	for wait := longestQueued; wait < 2*time.Second; wait += TickInterval {
		p.room.Tick(p.now + wait)
	}
	if p.viewed.mediaBytes != sent {
		t.Errorf("%d more bytes forwarded", p.viewed.mediaBytes-sent)
	}
}

func TestSubscriberDoesNotStartAtAKeyframeWhoseChainIsBroken(t *testing.T) {
	p := newPair(t, Budget{MaxAge: 50 * ms})
	var viewed recorder
	late := p.room.Join(p.now, PeerConfig{Output: &viewed})
	p.viewer.Leave()
	p.play(time.Second)
	p.publish(true)
	p.seq++
	p.play(250 * ms)
	camera := p.publisher.up.videos[0]
	camera.giveUp(p.now, camera.gaps.Oldest()) // By itself it would ask until the keyframe is too old to start on.
	late.viewAll(p.now, p.publisher)
	p.play(100 * ms)
	if asked := late.Stats().KeyframeRequests; viewed.mediaBytes != 0 || asked != 1 {
		t.Errorf("%d bytes forwarded, %d keyframes asked for", viewed.mediaBytes, asked)
	}
}

func TestAStreamThatUsesTheIDOfARequestForAReportNeverCarriesOne(t *testing.T) {
	for _, usesID := range []bool{false, true} {
		p := newPair(t, DefaultBudget)
		p.viewer.config.ReportsOnRequest = true
		if usesID {
			header := wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: p.seq, SSRC: videoSSRC})
			p.publisher.ReceiveRTP(p.now, append(wire.AppendReportRequest(header, wire.ReportRequest{Seq: 1, Count: 1}), 0x10, 1))
			p.seq++
		}
		p.viewer.down.path.Down.Add(100, 900)
		p.viewer.down.path.Roll()
		p.play(time.Second)
		if asked := p.core.Counters[counter.ReportsAsked]; (asked == 0) != usesID {
			t.Errorf("with the id in use %v: %d requests", usesID, asked)
		}
	}
}

func TestAudioLeavesAheadOfVideoOnlyOnALossyLink(t *testing.T) {
	for lost, first := range map[int]*codec.Codec{0: codec.VP8, 100: codec.Opus} {
		p := newPair(t, DefaultBudget)
		var out formats
		p.viewer.config.Output = &out
		p.play(time.Second)
		p.viewer.down.path.Down.Add(lost, 1000)
		p.viewer.down.path.Roll()
		out.types = nil
		sound := wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.Opus.PayloadType, SSRC: videoSSRC - 1, Seq: 1})
		p.publisher.ReceiveRTP(p.now, append(sound, 0))
		if p.play(TickInterval); len(out.types) != 2 || out.types[0] != first.PayloadType {
			t.Errorf("with %d lost, the order is %v", lost, out.types)
		}
	}
}
