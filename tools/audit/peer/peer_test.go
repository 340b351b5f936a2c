package peer

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

var (
	testCodecs = codecs{opus: 111, vp8: 96, repairs: map[uint32]uint32{9: 7}}
	published  = []byte{0x90, 0x80 | 96, 1, 2, 0, 0, 0, 5, 0, 0, 0, 7, 0xbe, 0xde, 0, 1, 0x32, 1, 2, 3, 'v', 'p', '8'}
	// resent is published as RTX number 0x4444, with the transport-wide number 0x0607.
	resent = []byte{0x90, 0x80 | 97, 0x44, 0x44, 0, 0, 0, 5, 0, 0, 0, 9, 0xbe, 0xde, 0, 2, 0x32, 1, 2, 3, 0x51, 6, 7, 0, 1, 2, 'v', 'p', '8'}
)

func undo(packet []byte) record.Packet {
	rest, _, ok := removeTransportNumber(slices.Clone(packet))
	if !ok {
		return record.Packet{Kind: record.Garbled}
	}
	return testCodecs.describe(rest)
}

func TestOnlyWhatAHopAddsIsIgnored(t *testing.T) {
	want := testCodecs.describe(slices.Clone(published))
	if got := undo(resent); got.ID != want.ID || got.Content != want.Content || !got.RTX {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	// The RTX payload type and number, and the transport-wide number with its padding.
	hops := []int{1, 2, 3, 21, 22, 23}
	for at := range resent {
		changed := slices.Clone(resent)
		changed[at] ^= 1
		if same := undo(changed).Content == want.Content; same != slices.Contains(hops, at) {
			t.Errorf("byte %d changed: same content = %v", at, same)
		}
	}
}

func TestAPictureNeedsAKeyframeAndEveryFrameSince(t *testing.T) {
	d := decoder{waiting: map[uint32]map[uint8]part{}}
	for i, step := range []struct {
		part  part
		shows bool
	}{
		{part{1, 0, 1, false}, false},
		{part{2, 1, 2, true}, false},
		{part{2, 0, 2, true}, true},
		{part{4, 0, 1, false}, false},
		{part{3, 0, 1, false}, true},
		{part{5, 0, 1, false}, true},
		{part{7, 0, 1, false}, false},
		{part{8, 0, 1, true}, true},
	} {
		payload := make([]byte, labelEnd)
		step.part.write(payload)
		if got, _ := readPart(payload); d.add(got) != step.shows {
			t.Errorf("step %d: want %v", i, step.shows)
		}
	}
}

func FuzzDatagrams(f *testing.F) {
	f.Add(published)
	f.Add(resent)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		new(keyring).watch(datagram, true)
		if rest, _, ok := removeTransportNumber(slices.Clone(datagram)); ok && len(rest) > len(datagram)-4 {
			t.Errorf("nothing was removed from %x", datagram)
		}
		undo(datagram)
	})
}
