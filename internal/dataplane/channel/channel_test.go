package channel

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/transport"
)

func TestValuesArriveOnceAndInOrder(t *testing.T) {
	hostile := link.Config{Loss: 0.3, Burst: 80 * ms, Delay: 100 * ms, Jitter: 30 * ms, Reorder: 0.1, Duplicate: 0.1}
	sizes := []int{4, 4, 60, 300, maxFragment, maxFragment + 1, 16 << 10, MaxValue}
	for seed := range uint64(10) {
		p, random := newPair(t, hostile, seed), rand.New(rand.NewPCG(seed, 0))
		ends := []*end{p.relay, p.client}
		var sent [2][lanes][][]byte
		for n := range 300 {
			from, lane, value := random.IntN(2), Lane(random.IntN(2)), numbered(n, sizes[random.IntN(len(sizes))])
			if err := ends[from].Send(lane, value); !errors.Is(err, ErrBacklog) {
				check(t, err)
				sent[from][lane] = append(sent[from][lane], value)
			}
			p.cut = random.IntN(20) == 0
			p.run(time.Duration(random.IntN(100)) * ms)
		}
		p.cut = false
		p.run(30 * time.Second)
		for from, e := range ends {
			for lane := range lanes {
				want, got := sent[from][lane], ends[1-from].got[lane]
				same := slices.EqualFunc(want, got, func(value []byte, a arrival) bool { return bytes.Equal(value, a.value) })
				if !same || len(want) < 30 || !e.Confirmed(lane) || e.Due(lane) != unit.Never {
					t.Fatalf("seed %d, end %d, lane %d: %d values sent, and %d arrived", seed, from, lane, len(want), len(got))
				}
			}
		}
	}
}

func TestNumbersWrap(t *testing.T) {
	p := newPair(t, builtin("wifi8"), 1)
	const count = 70_000 // fragments, and over a quarter as many records each way
	for n := 0; n < count; p.run(ms) {
		if p.relay.Send(Messages, numbered(n, 4)) == nil {
			n++
		}
	}
	p.run(5 * time.Second)
	for i, a := range p.client.got[Messages] {
		if numberOf(t, a.value) != i {
			t.Fatalf("value %d is out of order", i)
		}
	}
	if len(p.client.got[Messages]) != count {
		t.Errorf("%d values arrived", len(p.client.got[Messages]))
	}
}

func TestStateEndsAtItsLatestVersionAndNeverGoesBack(t *testing.T) {
	for _, size := range []int{60, 3000} {
		p := newPair(t, builtin("mobile15"), 2)
		const versions = 4000
		for n := range versions {
			check(t, p.relay.Set(Control, []string{"even", "odd"}[n%2], numbered(n, size)))
			p.cut = n > 1000 && n < 3000 // a backlog of old versions would pass the limit
			p.run(5 * ms)
		}
		p.run(5 * time.Second)
		var got []int
		for _, a := range p.client.got[Control] {
			got = append(got, numberOf(t, a.value))
		}
		stale := slices.DeleteFunc(slices.Clone(got), func(n int) bool { return n <= 1010 || n >= 2990 })
		for key := range 2 {
			own := slices.DeleteFunc(slices.Clone(got), func(n int) bool { return n%2 != key })
			if last := own[len(own)-1]; !slices.IsSorted(own) || len(own) < 50 || last != versions-2+key || len(stale) > 2 {
				t.Errorf("size %d: %d versions arrived, %d of them from the outage; the last is %d", size, len(own), len(stale), last)
			}
		}
	}
}

func TestABusyKeyArrivesThroughABusyLane(t *testing.T) {
	p := newPair(t, link.Config{Delay: 40 * ms}, 1)
	for n := range 100 {
		for p.client.lanes[Control].out.backlog < 48<<10 {
			check(t, p.client.Send(Control, numbered(0, 2000)))
		}
		check(t, p.client.Set(Control, "key", numbered(n, 10)))
		p.run(100 * ms)
	}
	if versions := slices.DeleteFunc(p.relay.got[Control], func(a arrival) bool { return len(a.value) != 10 }); len(versions) < 5 {
		t.Errorf("%d versions arrived", len(versions))
	}
}

func TestAPeerThatCallsEverythingLostDrawsLittle(t *testing.T) {
	p := openPair(t)
	check(t, p.relay.Send(Control, numbered(1, 8000)))
	drawn := 0
	for range 1000 {
		lie := bare(0)
		be.PutUint16(lie[3:], uint16(p.relay.lanes[Control].out.offset))
		p.relay.Receive(framed(p.client.Channel, lie), ignore)
		for _, datagram := range pollAll(t, p.relay.Channel, p.now) {
			if len(datagram) > len(lie)+64 { // more than an acknowledgement of the lie
				drawn += len(datagram)
			}
		}
	}
	if drawn < 2*8000 || drawn > (maxUrgentSends+1)*8000 {
		t.Errorf("%d bytes left at once", drawn)
	}
}

func TestLossDelaysASmallValueLittle(t *testing.T) {
	var opening, delays []time.Duration
	for seed := range uint64(100) {
		p := newPair(t, builtin("mobile15"), seed)
		check(t, p.relay.Send(Control, nil))
		p.run(5 * time.Second)
		opening = append(opening, p.client.got[Control][0].at)
		for n := range 20 {
			sentAt := p.now
			check(t, p.client.Send(Control, numbered(n, 300)))
			p.run(time.Second)
			delays = append(delays, p.relay.got[Control][n].at-sentAt)
		}
	}
	slices.Sort(opening)
	slices.Sort(delays)
	t.Logf("median, p99 and worst: opening %v %v %v, delivery %v %v %v", opening[50], opening[98], opening[99], delays[1000], delays[1979], delays[1999])
	if opening[89] > 300*ms || delays[1979] > 250*ms {
		t.Error("too slow")
	}
}

func TestAnOutageDrawsOnlyProbesAndEndsAtOnce(t *testing.T) {
	for more := time.Duration(0); more < lateProbeEvery; more += 20 * ms { // it may end just after a probe
		p := openPair(t)
		p.cut = true
		check(t, p.client.Send(Messages, numbered(1, MaxValue)))
		p.run(time.Minute)
		if count, total := len(p.client.datagrams), len(slices.Concat(p.client.datagrams...)); count > 5+4*60 || total > 6000+4*60*64 {
			t.Fatalf("%d datagrams and %d bytes went into the outage", count, total)
		}
		p.run(more)
		p.cut = false
		if p.run(probeEvery + 400*ms); len(p.relay.got[Messages]) != 1 {
			t.Errorf("after a minute and %v, the value has not arrived", more)
		}
	}
}

func TestProbesKeepTheirPaceThroughAnOutageThatMessagesMustOutlast(t *testing.T) {
	p := openPair(t)
	p.cut = true
	check(t, p.client.Send(Messages, numbered(1, 100)))
	p.run(15 * time.Second)
	p.client.datagrams = nil
	if p.run(time.Second); len(p.client.datagrams) != 4 {
		t.Errorf("%d probes in a second", len(p.client.datagrams))
	}
}

func TestRepeatsTakeOneDatagramInEachInterval(t *testing.T) {
	for overTCP, every := range map[bool]time.Duration{false: repeatOverUDP, true: repeatOverTCP} {
		p := openPair(t)
		p.relay.SetOverTCP(overTCP)
		check(t, p.relay.Send(Messages, numbered(1, 3*maxFragment)))
		p.cut = true
		if p.run(10*every + ms); len(p.relay.datagrams) != 3+10 {
			t.Errorf("over TCP %v: %d datagrams", overTCP, len(p.relay.datagrams))
		}
	}
}

func TestABurstThatTakesAWholeFlightCostsOneRoundTrip(t *testing.T) {
	p := openPair(t)
	check(t, p.relay.Send(Messages, numbered(1, 16<<10)))
	p.cut = true
	p.run(ms)
	p.cut = false
	if p.run(repeatOverUDP + 40*ms); len(p.client.got[Messages]) != 1 {
		t.Error("the value has not arrived")
	}
}

func TestMessagesThatWaitDoNotDelayControl(t *testing.T) {
	p := openPair(t)
	for p.relay.Send(Messages, numbered(1, 16<<10)) == nil {
	}
	check(t, p.relay.Send(Control, []byte("route")))
	var got string
	p.client.Receive(p.relay.Poll(p.now, Control, nil), func(_ Lane, value []byte) { got = string(value) })
	if got != "route" {
		t.Errorf("the first datagram gave %q", got)
	}
}

func TestARefusedValueChangesNothing(t *testing.T) {
	p := openPair(t)
	check(t, p.relay.Set(Control, "key", numbered(0, 10)))
	if err := p.relay.Set(Control, "key", make([]byte, MaxValue+1)); !errors.Is(err, ErrTooLarge) {
		t.Error(err)
	}
	count := 1
	for ; p.relay.Send(Control, nil) == nil; count++ {
	}
	check(t, p.relay.Set(Control, "key", numbered(7, 10))) // it takes no more space than it frees
	if err := p.relay.Set(Control, "key", numbered(1, 100)); !errors.Is(err, ErrBacklog) || count > maxBacklog/fragmentCost {
		t.Errorf("after %d values: %v", count, err)
	}
	p.run(time.Second)
	if got := p.client.got[Control]; len(got) != count || numberOf(t, got[0].value) != 7 {
		t.Errorf("%d of %d values arrived", len(got), count)
	}
}

func TestAPeerThatBreaksALimitEndsTheChannel(t *testing.T) {
	fragment := func(flags byte, number, size int) []byte {
		frame := be.AppendUint16(be.AppendUint16(bare(0, flags), uint16(number)), uint16(size))
		return append(frame, make([]byte, size)...)
	}
	var endless, hoard [][]byte
	for i := range 70 {
		endless, hoard = append(endless, fragment(continues, i, 1000)), append(hoard, fragment(0, 1+i, 1000))
	}
	for name, frames := range map[string][][]byte{
		"a short frame":              {{0, 0}},
		"a short bitmap":             {{0, 0, 0, 0, 0, 0, 0, 9}},
		"a short fragment":           {fragment(0, 0, 10)[:16]},
		"a receipt for nothing sent": {{0, 0, 0, 0, 0, 0, 1, 0}},
		"a number past the window":   {fragment(0, windowFragments, 1)},
		"an endless value":           endless,
		"too much out of order":      hoard,
	} {
		p := openPair(t)
		for _, frame := range frames {
			p.relay.Receive(framed(p.client.Channel, frame), func(Lane, []byte) { t.Errorf("%s: a value was delivered", name) })
		}
		if !errors.Is(p.relay.Err(), ErrViolation) || !errors.Is(p.relay.Send(Control, nil), ErrViolation) {
			t.Errorf("%s: %v", name, p.relay.Err())
		}
	}
}

func TestAFrameThatABrowserSplitIsJoined(t *testing.T) {
	p := openPair(t)
	frame := append(bare(0, 0, 0, 0, 0, 5), "split"...)
	var got []string
	send := func(tsn uint32, flags byte, part []byte) {
		packet := appendChunk(make([]byte, commonHeaderSize), chunkData, part, tsn, 0, binaryMessage)
		packet[commonHeaderSize+1] = flags
		p.relay.Receive(sealed(p.client.Channel, packet), func(_ Lane, value []byte) { got = append(got, string(value)) })
	}
	send(10, firstPart, frame[:6])
	send(12, lastPart, frame[11:]) // the middle is lost
	send(13, firstPart, frame[:6])
	send(14, 0, frame[6:11])
	send(15, lastPart, frame[11:])
	if !slices.Equal(got, []string{"split"}) || p.relay.Err() != nil {
		t.Errorf("got %q, and %v", got, p.relay.Err())
	}
}

// exchange is one value and its receipt, with no link between the ends.
func exchange(p *pair, value, buffer []byte) {
	_ = p.client.Send(Control, value)
	for moved := true; moved; {
		moved = false
		for _, way := range [][2]*end{{p.client, p.relay}, {p.relay, p.client}} {
			if datagram := way[0].Poll(p.now, Control, buffer); len(datagram) > 0 {
				way[1].Receive(datagram, ignore)
				moved = true
			}
		}
	}
}

func TestASmallValueAllocatesNothing(t *testing.T) {
	p, value, buffer := openPair(t), numbered(1, 300), make([]byte, 0, MaxDatagram)
	if allocations := testing.AllocsPerRun(100, func() { exchange(p, value, buffer) }); allocations != 0 || p.relay.lanes[Control].in.next != 101 {
		t.Errorf("%v allocations for each of %d values", allocations, p.relay.lanes[Control].in.next)
	}
}

func BenchmarkExchange(b *testing.B) {
	for name, size := range map[string]int{"300B": 300, "16KiB": 16 << 10} {
		b.Run(name, func(b *testing.B) {
			p, value, buffer := openPair(b), numbered(1, size), make([]byte, 0, MaxDatagram)
			b.ReportAllocs()
			for b.Loop() {
				exchange(p, value, buffer)
			}
			if !p.client.Confirmed(Control) {
				b.Fatal("values are left")
			}
		})
	}
}

func BenchmarkNew(b *testing.B) {
	secret := make([]byte, 32)
	b.ReportAllocs()
	for b.Loop() {
		New(transport.TrafficSecrets{Send: secret, Receive: secret}, true)
	}
}

func TestASparingEndSendsAValueAgainOnlyIfItWasLost(t *testing.T) {
	for losses := range 2 {
		p := newPair(t, link.Config{Delay: 100 * ms}, 1)
		p.run(2 * time.Second)
		p.relay.SetSparing(true)
		p.relay.datagrams, p.cut = nil, losses > 0
		check(t, p.relay.Send(Control, numbered(1, 500)))
		p.run(10 * ms)
		p.cut = false
		p.run(time.Second)
		copies := slices.DeleteFunc(p.relay.datagrams, func(datagram []byte) bool { return len(datagram) < 500 })
		if len(copies) != 1+losses || len(p.client.got[Control]) != 1 {
			t.Errorf("with %d losses, it left %d times and arrived %d", losses, len(copies), len(p.client.got[Control]))
		}
	}
}

func TestRepeatsSlowDownBehindALongQueueThoughThePeerIsHeard(t *testing.T) {
	p := newPair(t, link.Config{Delay: 2 * time.Second}, 1)
	p.run(30 * time.Second)
	for n := range 40 {
		if n == 20 {
			p.relay.datagrams = nil
			check(t, p.relay.Send(Control, numbered(1, 500)))
		}
		check(t, p.client.Send(Control, numbered(n, 10)))
		p.run(100 * ms)
	}
	p.run(10 * time.Second)
	copies := slices.DeleteFunc(p.relay.datagrams, func(datagram []byte) bool { return len(datagram) < 500 })
	if most := maxUnanswered + int(4*time.Second/probeEvery); len(copies) > most || len(p.client.got[Control]) != 1 {
		t.Errorf("a value left %d times, and arrived %d", len(copies), len(p.client.got[Control]))
	}
}
