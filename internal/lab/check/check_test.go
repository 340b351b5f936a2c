package check

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
)

const (
	ms                        = time.Millisecond
	audioSSRC, video, rtxSSRC = 10, 20, 21
)

var roomy = Budget{Ratio: 1, BurstBytes: 1 << 20, MaxAge: 400 * ms}

type call struct {
	*Room
	tutor, student *Member
}

func newCall(b Budget) call {
	r := NewRoom("maths", b)
	c := call{r, r.Member("tutor"), r.Member("student")}
	c.tutor.Publishes(audioSSRC, 0)
	c.tutor.Publishes(video, rtxSSRC)
	return c
}

// published is a video packet with the given extension profile, or with none.
func published(seq uint16, profile uint16) *rtp.Packet {
	p := &rtp.Packet{
		Header:  rtp.Header{Version: 2, PayloadType: videoPayloadType, SequenceNumber: seq, Timestamp: 9000, SSRC: video, Marker: true},
		Payload: bytes.Repeat([]byte{byte(seq)}, 40),
	}
	if profile != 0 {
		p.Extension, p.ExtensionProfile = true, profile
		_ = p.SetExtension(3, []byte{1, 2, 3})
	}
	return p
}

func asRTX(p *rtp.Packet) *rtp.Packet {
	p = p.Clone()
	p.Payload = append(binary.BigEndian.AppendUint16(nil, p.SequenceNumber), p.Payload...)
	p.SSRC, p.PayloadType, p.SequenceNumber = rtxSSRC, rtxPayloadType, 555
	return p
}

func marshal(p *rtp.Packet) []byte {
	data, err := p.Marshal()
	if err != nil {
		panic(err)
	}
	return data
}

// relayed appends the transport-wide element, as one word.
func relayed(p *rtp.Packet) []byte {
	data, word := marshal(p), []byte{0x51, 0xab, 0xcd, 0}
	if !p.Extension {
		data[0] |= extensionFlag
		data = slices.Insert(data, fixedHeader, 0xbe, 0xde, 0, 0)
	} else if p.ExtensionProfile != oneByteProfile {
		word = []byte{5, 2, 0xab, 0xcd}
	}
	data[fixedHeader+3]++
	return slices.Insert(data, fixedHeader+4*int(data[fixedHeader+3]), word...)
}

// forward has a packet arrive and be sent on at once, as 1,000 bytes.
func (c call) forward(at time.Duration, seq uint16) {
	c.tutor.Arrived(at, marshal(published(seq, oneByteProfile)))
	c.student.Sent(at, relayed(published(seq, oneByteProfile)), 1000)
}

func (c call) resend(at time.Duration, seq uint16, size int) {
	c.student.Sent(at, relayed(asRTX(published(seq, oneByteProfile))), size)
}

func (c call) expect(t *testing.T, identical, budget, age uint64) {
	t.Helper()
	p := c.Promises()
	if p.Identical.Violations != identical || p.Budget.Violations != budget || p.Age.Violations != age {
		t.Fatalf("want %d, %d and %d violations, got %+v", identical, budget, age, p)
	}
}

func TestOnlyTheHopsOwnAdditionsAreUndone(t *testing.T) {
	for _, profile := range []uint16{0, oneByteProfile, 0x1000} {
		c, p := newCall(roomy), published(7, profile)
		c.tutor.Arrived(ms, marshal(p))
		probe := &rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: rtxPayloadType, SSRC: rtxSSRC, Padding: true, PaddingSize: 200}}
		kinds := []Kind{
			c.student.Sent(ms, relayed(p), 100), c.student.Sent(ms, relayed(asRTX(p)), 102),
			c.student.Sent(ms, relayed(p), 100), c.student.Sent(ms, relayed(probe), 250),
		}
		c.expect(t, 0, 0, 0)
		media, resent := c.student.Bytes().Media, c.student.Bytes().Resent
		if !slices.Equal(kinds, []Kind{FirstSend, Resend, Resend, Probe}) || media != 100 || resent != 202 {
			t.Errorf("profile %x: kinds %v, %d media and %d resent bytes", profile, kinds, media, resent)
		}
		if p := c.Promises(); p.Identical.Checked != 3 || p.Budget.Checked != 2 || p.Age.Checked != 2 {
			t.Errorf("checked: %+v", p)
		}
	}
}

func TestARequestForAReportIsUndoneAndHidesNothingElse(t *testing.T) {
	p := published(7, oneByteProfile)
	const request = fixedHeader + 4 + 4
	sent := slices.Insert(marshal(p), request, 0x63, 0xab, 0xcd, 0x80, 40, 0, 0, 0)
	sent[fixedHeader+3] += 2
	for at := range sent {
		c, flipped := newCall(roomy), bytes.Clone(sent)
		flipped[at] ^= 1
		c.tutor.Arrived(ms, marshal(p))
		c.student.Sent(ms, flipped, 100)
		if own := at > request && at <= request+4; (c.Promises().Identical.Violations == 0) != own {
			t.Errorf("byte %d: %+v", at, c.Promises().Identical)
		}
	}
}

func TestAnyFlippedBitIsCaught(t *testing.T) {
	p := published(7, oneByteProfile)
	const transportSeq = fixedHeader + 4 + 4 + 1
	for name, sent := range map[string][]byte{"original": relayed(p), "rtx": relayed(asRTX(p))} {
		for i := range 8 * len(sent) {
			at := i / 8
			if at == transportSeq || at == transportSeq+1 || name == "rtx" && (at == 2 || at == 3) {
				continue // the hop's own numbers
			}
			c, flipped := newCall(roomy), bytes.Clone(sent)
			flipped[at] ^= 1 << (i % 8)
			c.tutor.Arrived(ms, marshal(p))
			c.student.Sent(ms, flipped, 100)
			if c.Promises().Identical.Violations != 1 {
				t.Errorf("%s: bit %d of byte %d went unnoticed", name, i%8, at)
			}
		}
	}
}

func TestASubscriberGetsOneVersionOfANumber(t *testing.T) {
	c, first, second := newCall(roomy), published(7, oneByteProfile), published(7, oneByteProfile)
	_ = second.SetExtension(3, []byte{9, 9, 9})
	c.tutor.Arrived(ms, marshal(first))
	c.tutor.Arrived(ms, marshal(asRTX(second)))
	c.student.Sent(ms, relayed(second), 100)
	c.expect(t, 0, 0, 0)
	c.student.Sent(ms, relayed(asRTX(first)), 100)
	c.expect(t, 1, 0, 0)
}

func TestAPacketFromSomeoneElseIsNotThePublishers(t *testing.T) {
	c := newCall(roomy)
	c.Member("intruder").Arrived(ms, marshal(published(7, 0)))
	c.student.Sent(ms, relayed(published(7, 0)), 100)
	c.expect(t, 1, 0, 0)
}

func TestOneResendTooManyIsCaught(t *testing.T) {
	c := newCall(Budget{Ratio: 0.25, BurstBytes: 2000, MaxAge: time.Second})
	for seq := range uint16(100) { // earnings before a window give it nothing
		c.forward(ms, seq)
	}
	c.resend(ms, 1, 1000)
	c.resend(ms, 2, 1000)
	c.forward(ms, 100)
	c.resend(ms, 3, 250)
	c.expect(t, 0, 0, 0)
	c.resend(ms, 4, 1)
	c.expect(t, 0, 1, 0)
}

func TestTheBudgetSpansAReconnect(t *testing.T) {
	c := newCall(Budget{BurstBytes: 1000, MaxAge: time.Second})
	c.forward(ms, 1)
	c.resend(ms, 1, 1000)
	c.tutor.Publishes(audioSSRC, 0)
	c.tutor.Publishes(video, rtxSSRC)
	c.Member("student").Sent(ms, relayed(published(1, oneByteProfile)), 1000) // a further copy, whatever it is for
	c.expect(t, 0, 1, 0)
}

func TestTheVerdictMatchesTryingEveryWindow(t *testing.T) {
	budget, broken := Budget{Ratio: 0.5, BurstBytes: 4000, MaxAge: time.Hour}, 0
	for seed := range uint64(300) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCall(budget)
		debts := []float64{-500}
		c.forward(ms, 0)
		for seq := range uint16(100) {
			if size := 200 + random.IntN(1000); random.IntN(3) == 0 {
				c.resend(ms, 0, size)
				debts = append(debts, float64(size))
			} else {
				c.forward(ms, seq+1)
				debts = append(debts, -500)
			}
		}
		want := false
		for from := range debts {
			sum := 0.0
			for _, debt := range debts[from:] {
				sum += debt
				want = want || sum > 4000
			}
		}
		if got := c.Promises().Budget.Violations > 0; got != want {
			t.Fatalf("seed %d: violated %v, want %v", seed, got, want)
		} else if got {
			broken++
		}
	}
	if broken < 30 || broken > 270 {
		t.Errorf("%d of 300 runs broke the budget, which tests only one side", broken)
	}
}

func TestAChangedBudgetBindsFromItsAcknowledgement(t *testing.T) {
	tight := Budget{BurstBytes: 1000, MaxAge: 100 * ms}
	c := newCall(roomy)
	c.forward(ms, 1)
	c.BudgetRequested(10*ms, tight)
	c.BudgetAcknowledged(200*ms, tight)
	c.resend(199*ms, 1, 5000) // reported after the acknowledgement, but sent before it
	c.forward(200*ms, 2)
	c.resend(201*ms, 2, 1000)
	c.expect(t, 0, 0, 0)
	c.resend(202*ms, 1, 1000)
	c.expect(t, 0, 1, 1)
}

func TestAChangeOfBudgetIsNoFreshBurst(t *testing.T) {
	same := Budget{Ratio: 0.1, BurstBytes: 1000, MaxAge: time.Second}
	c := newCall(same)
	c.forward(ms, 1)
	c.resend(2*ms, 1, 1000)
	c.BudgetRequested(3*ms, same)
	c.BudgetAcknowledged(4*ms, same)
	c.resend(5*ms, 1, 1000)
	c.expect(t, 0, 1, 0)
}

func TestALooserBudgetMayBeUsedBeforeItsAcknowledgement(t *testing.T) {
	c := newCall(Budget{BurstBytes: 100, MaxAge: ms})
	c.forward(ms, 1)
	c.BudgetRequested(10*ms, roomy)
	c.resend(11*ms, 1, 1000)
	c.expect(t, 0, 0, 0)
}

func TestOneResendTooLateIsCaught(t *testing.T) {
	c := newCall(roomy)
	c.forward(time.Second, 1)
	c.resend(time.Second+400*ms, 1, 100)
	c.expect(t, 0, 0, 0)
	c.resend(time.Second+400*ms+1, 1, 100)
	c.expect(t, 0, 0, 1)
}

func TestARepairedPacketAgesFromTheOneThatShowedTheGap(t *testing.T) {
	for name, order := range map[string][]uint16{"in order of arrival": {1, 4, 2}, "in order of sending": {1, 2, 4}} {
		t.Run(name, func(t *testing.T) {
			c := newCall(roomy)
			arrival := map[uint16]time.Duration{1: 90 * ms, 4: 100 * ms, 2: 300 * ms}
			for _, seq := range order {
				c.forward(arrival[seq], seq)
			}
			c.resend(500*ms, 2, 100)
			c.expect(t, 0, 0, 0)
			c.resend(501*ms, 2, 100)
			c.expect(t, 0, 0, 1)
		})
	}
}

func TestAThinStreamIsJudgedHoweverLongTheNetworkHoldsIt(t *testing.T) {
	const every, packets = 200 * time.Millisecond, 1500
	c := newCall(roomy)
	for seq := range uint16(packets) {
		c.tutor.Arrived(time.Duration(seq)*every, marshal(published(seq, oneByteProfile)))
	}
	c.student.Sent(packets*every, relayed(published(0, oneByteProfile)), 1000)
	c.expect(t, 0, 0, 0)
}

func TestAForgottenPacketIsUnjudgedAndAnUnpublishedOneWrong(t *testing.T) {
	const count, neverCame = 2 * keptRecords, 2*keptRecords - 5
	c := newCall(roomy)
	for seq := range uint16(count) {
		if seq != neverCame {
			c.tutor.Arrived(time.Duration(seq)*time.Second, marshal(published(seq, oneByteProfile)))
		}
	}
	for _, seq := range []uint16{3, neverCame, count + 5} {
		c.student.Sent(count*time.Second, relayed(published(seq, oneByteProfile)), 1000)
	}
	if c.expect(t, 2, 0, 0); c.Promises().Identical.Unjudged != 1 {
		t.Errorf("got %+v", c.Promises().Identical)
	}
}

func TestLongStreamsWrapInBoundedMemoryWithoutAllocating(t *testing.T) {
	c := newCall(roomy)
	arrived, sent := marshal(published(0, oneByteProfile)), relayed(published(0, oneByteProfile))
	seq, now := uint16(65000), time.Duration(0)
	// The count is of the whole process, and the runtime allocates now and then. A mean rounds that away.
	allocations := testing.AllocsPerRun(5, func() {
		for range 100_000 {
			seq, now = seq+1, now+5*ms
			binary.BigEndian.PutUint16(arrived[2:], seq)
			binary.BigEndian.PutUint16(sent[2:], seq)
			c.tutor.Arrived(now, arrived)
			c.student.Sent(now, sent, 100)
		}
	})
	c.expect(t, 0, 0, 0)
	if resent := c.student.Bytes().Resent; resent != 0 || allocations != 0 || len(c.source(video).stream.records) != 2048 {
		t.Errorf("%d bytes resent, %v allocations, %d records", resent, allocations, len(c.source(video).stream.records))
	}
}

func FuzzAnyBytesAreJudgedWithoutPanic(f *testing.F) {
	f.Add(marshal(published(1, oneByteProfile)), relayed(asRTX(published(1, oneByteProfile))))
	f.Fuzz(func(t *testing.T, arrived, sent []byte) {
		c := newCall(roomy)
		c.tutor.Arrived(ms, arrived)
		if kind := c.student.Sent(ms, sent, len(sent)); kind != Probe && c.Promises().Identical.Checked != 1 {
			t.Errorf("a packet of kind %v was not checked", kind)
		}
	})
}
