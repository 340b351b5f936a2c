package capture

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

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
