package endpoint_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/client/paths"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
)

func TestSoundCarriesDistantCopiesInABoundedNumberOfBytes(t *testing.T) {
	const celt10ms, celt20ms, silk60ms = 0xf0, 0xf8, 0x58
	for _, test := range []struct {
		name   string
		sound  paths.Sound
		toc    byte
		size   int
		agesMS []uint32
	}{
		{"a clean path", paths.Plain, celt20ms, 160, nil},
		{"the longest frame", paths.Dense, celt20ms, endpoint.MaxPayload, nil},
		{"an encoder that follows", paths.Dense, celt20ms, 40, []uint32{180, 140, 120, 80, 40, 20}},
		{"one that stays at 64 kbit/s", paths.Dense, celt20ms, 160, []uint32{120, 80}},
		{"the same on a full link", paths.Lean, celt20ms, 160, nil},
		{"short frames", paths.Full, celt10ms, 30, []uint32{140, 100, 40}},
		{"long frames", paths.Dense, silk60ms, 120, []uint32{180, 120, 60}},
	} {
		r, frames := newRig(t, endpoint.Config{}), map[uint32][]byte{}
		r.SetCopies(true, test.sound)
		timestamp := ^uint32(5000)
		for n := range byte(40) {
			frame := append([]byte{test.toc}, bytes.Repeat([]byte{n}, test.size-1)...)
			r.WriteAudio(r.now, timestamp, 30, frame)
			frames[timestamp], timestamp = frame, timestamp+uint32(codec.OpusSamples(frame))
		}
		last := r.rtp[39].packet
		primary, copies := codec.SplitRED(nil, last.Payload)
		var ages []uint32
		for _, block := range copies {
			if ages = append(ages, block.Age/48); !bytes.Equal(block.Data, frames[last.Timestamp-block.Age]) {
				t.Errorf("%s: the copy from %d ms before is of another frame", test.name, block.Age/48)
			}
		}
		if last.PayloadType != codec.Opus.REDPayloadType || !bytes.Equal(primary, frames[last.Timestamp]) || !slices.Equal(ages, test.agesMS) {
			t.Errorf("%s: payload type %d, with copies from %v ms before", test.name, last.PayloadType, ages)
		}
	}
}

func TestAResendKeepsItsFormatAndAPauseBringsTheLastCopies(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.SetCopies(true, paths.Full)
	for n := range uint32(25) {
		frame := []byte{0xf8}
		if n < 10 {
			frame = opusFrame(int(n))
		}
		r.WriteAudio(r.now, 960*n, 30, frame)
		r.wait(20 * ms)
	}
	if len(r.rtp) != 13 || r.rtp[11].packet.Timestamp != 960*15 || r.rtp[12].packet.Timestamp != 960*17 {
		t.Fatalf("%d packets", len(r.rtp))
	}
	first := r.rtp[9].packet
	r.SetCopies(false, paths.Plain)
	r.nack(first.SSRC, first.SequenceNumber)
	if again := r.rtp[13].packet; again.PayloadType != first.PayloadType || !bytes.Equal(again.Payload, first.Payload) {
		t.Errorf("%v was resent as %v", first, again)
	}
}

func TestAPauseIsRepeatedAtLeastTwiceWithEverySoundThatHasCopies(t *testing.T) {
	for _, sound := range []paths.Sound{paths.Lean, paths.Full, paths.Dense, paths.Sparse} {
		r := newRig(t, endpoint.Config{})
		r.SetCopies(true, sound)
		for n := range uint32(15) {
			r.WriteAudio(r.now, 960*n, 30, []byte{0xf8})
			r.wait(20 * ms)
		}
		if len(r.rtp) < 3 {
			t.Errorf("with copies at %v, a pause has %d packets", sound.Distances(), len(r.rtp))
		}
	}
}
