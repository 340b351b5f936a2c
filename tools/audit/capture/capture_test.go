package capture

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func frameOf(payload string, segment uint16) []byte {
	const ip = offloadHeader + ethernetHeader
	frame := make([]byte, ip+ipv4Header+udpHeader)
	binary.NativeEndian.PutUint16(frame[4:], segment)
	binary.BigEndian.PutUint16(frame[ip+2:], uint16(ipv4Header+udpHeader+len(payload)))
	frame[ip], frame[ip+9] = 0x45, unix.IPPROTO_UDP
	return append(frame, payload...)
}

func TestAFrameGivesItsDatagrams(t *testing.T) {
	for want, frame := range map[string][]byte{
		"[abcdefg]":   append(frameOf("abcdefg", 0), "padding"...),
		"[abc def g]": frameOf("abcdefg", 3),
		"[]":          frameOf("abcdefg", 0)[:55],
	} {
		if got := fmt.Sprintf("%s", datagrams(frame, unix.ARPHRD_ETHER)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		bare := slices.Delete(frame, offloadHeader, offloadHeader+ethernetHeader)
		if got := fmt.Sprintf("%s", datagrams(bare, unix.ARPHRD_NONE)); got != want {
			t.Errorf("in a tunnel: got %s, want %s", got, want)
		}
	}
}

func TestAStepOfTheClockMovesNoPacket(t *testing.T) {
	const ms, stepAt = time.Millisecond, 1000 * time.Millisecond
	for _, step := range []time.Duration{300 * ms, -300 * ms, 200 * time.Hour, -20 * time.Hour} {
		wall := func(at time.Duration) time.Time {
			if at >= stepAt {
				at += step
			}
			return time.Unix(1e9, 0).Add(at)
		}
		c := clock{zero: wall(0)}
		for at := stepAt - 50*ms; at < stepAt+50*ms; at += ms {
			if read := at + 20*ms; c.date(wall(at), wall(read), read) != at {
				t.Errorf("a step of %v moved the packet of %v", step, at)
			}
		}
	}
}
