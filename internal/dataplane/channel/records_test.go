package channel

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/transport"
)

func TestEachRecordHasANumberOfItsOwnAboveTheHandshakes(t *testing.T) {
	p := newPair(t, builtin("mobile15"), 1)
	for n := range 200 {
		check(t, p.relay.Send(Lane(n%2), numbered(n, 2000)))
		p.run(20 * ms)
	}
	_, fresh := newEnds()
	for i, datagram := range p.relay.datagrams {
		if _, _, _, drop := fresh.opener.open(bytes.Clone(datagram)); drop != None || fresh.opener.next != uint64(transport.ReservedRecords+i+1) {
			t.Fatalf("record %d: drop %d, number %d", i, drop, fresh.opener.next-1)
		}
	}
	if len(p.relay.datagrams) < 400 {
		t.Errorf("only %d records", len(p.relay.datagrams))
	}
}

func TestRecordNumbersWrapAndSurviveLoss(t *testing.T) {
	from, to := newEnds()
	for range 10 {
		from.sealer.next += 30_000
		if _, _, _, drop := to.opener.open(sealed(from, []byte("x"))); drop != None {
			t.Fatalf("record %d: drop %d", from.sealer.next, drop)
		}
	}
}

func TestReplaysAreDropped(t *testing.T) {
	p := openPair(t)
	record := func() []byte { return framed(p.client.Channel, bare(wantsAnswer)) }
	tooOld, late := record(), record()
	for range replayWindow - 2 {
		record()
	}
	last := record()
	for i, step := range []struct {
		datagram []byte
		want     Drop
	}{{last, None}, {last, Replayed}, {late, None}, {late, Replayed}, {tooOld, Replayed}} {
		drop := p.relay.Receive(bytes.Clone(step.datagram), ignore)
		if answered := len(pollAll(t, p.relay.Channel, p.now)) > 0; drop != step.want || answered != (drop == None) {
			t.Errorf("step %d: drop %d, answered %v", i, drop, answered)
		}
	}
}

func TestNoChangedBitIsAccepted(t *testing.T) {
	p := openPair(t)
	check(t, p.client.Send(Control, []byte("leave")))
	datagram := p.client.Poll(p.now, Control, nil)
	for bit := range 8 * len(datagram) {
		changed := bytes.Clone(datagram)
		changed[bit/8] ^= 1 << (bit % 8)
		if p.relay.Receive(changed, func(Lane, []byte) { t.Errorf("bit %d: delivered", bit) }) == None {
			t.Errorf("bit %d: no drop", bit)
		}
	}
	if drop := p.client.Receive(bytes.Clone(datagram), ignore); drop != Unauthentic {
		t.Errorf("sent back to its sender: drop %d", drop)
	}
	delivered := false
	if p.relay.Receive(datagram, func(Lane, []byte) { delivered = true }); !delivered {
		t.Error("forgeries kept the real record out")
	}
}

func TestRecordsMayShareADatagramAndHaveAShortHeader(t *testing.T) {
	from, to := newEnds()
	first := sealed(from, []byte("long"))
	header := []byte{unified | dataEpoch, byte(from.sealer.next)}
	padded := append([]byte("short"), byte(dataRecord), 0, 0, 0)
	second := from.sealer.aead.Seal(bytes.Clone(header), from.sealer.nonceFor(from.sealer.next), padded, header)
	from.sealer.toggleMask(second[1:2], second[2:])

	rest := bytes.Join([][]byte{first, second}, nil)
	for _, want := range []string{"long", "short"} {
		content, kind, after, drop := to.opener.open(rest)
		if rest = after; string(content) != want || kind != dataRecord || drop != None {
			t.Errorf("got %q of type %d, drop %d", content, kind, drop)
		}
	}
}

func TestSpentKeysEndTheChannel(t *testing.T) {
	p := openPair(t)
	p.client.sealer.next = maxRecords
	check(t, p.client.Send(Control, nil))
	if len(p.client.Poll(time.Hour, Control, nil)) > 0 || !errors.Is(p.client.Err(), ErrKeysSpent) {
		t.Errorf("sealing: %v", p.client.Err())
	}
	p.relay.opener.forgeries = maxForgeries - 1
	if p.relay.Receive(sealed(p.relay.Channel, nil), ignore); !errors.Is(p.relay.Err(), ErrKeysSpent) {
		t.Errorf("opening: %v", p.relay.Err())
	}
}
