package frame

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// plainSum is RFC 1071's definition.
func plainSum(data []byte, start uint16) uint16 {
	total := uint32(start)
	for i, b := range data {
		total += uint32(b) << (8 * (1 - i%2))
		total = total>>16 + total&0xffff
	}
	return uint16(total)
}

func TestSumAgreesWithItsDefinitionAtEverySize(t *testing.T) {
	random := make([]byte, 1600)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for _, data := range [][]byte{random, bytes.Repeat([]byte{0xff}, len(random)), make([]byte, len(random))} {
		for size := range data {
			for _, start := range []uint16{0, 0x1234, allOnes} {
				if got, want := sum(data[:size], start), plainSum(data[:size], start); got != want {
					t.Fatalf("%d bytes from %x: %x, want %x", size, start, got, want)
				}
			}
		}
	}
}

var ends = [][2]netip.AddrPort{
	{netip.MustParseAddrPort("192.0.2.1:7450"), netip.MustParseAddrPort("198.51.100.7:50000")},
	{netip.MustParseAddrPort("[2001:db8::1]:7450"), netip.MustParseAddrPort("[2001:db8:1::7]:50000")},
}

// finished does a card's part, and returns the IP packet.
func finished(from, to netip.AddrPort, payload []byte) []byte {
	head := new(Head).Write(MAC{}, MAC{}, from, to, len(payload), len(payload))
	packet := slices.Concat(head[offloadSize+EthernetSize:], payload)
	udp := packet[len(packet)-len(payload)-UDPSize:]
	be.PutUint16(udp[checksumAt:], ^plainSum(udp, 0))
	return packet
}

func TestHeadersOfARun(t *testing.T) {
	for i, want := range []string{
		"0105" + "2a00" + "e803" + "2200" + "0600" + "020000000002" + "020000000001" + "0800" +
			"450009e0" + "00004000" + "401144d1" + "c0000201" + "c6336407" + "1d1ac350" + "09cc" + "f619",
		"0105" + "3e00" + "e803" + "3600" + "0600" + "020000000002" + "020000000001" + "86dd" +
			"60000000" + "09cc1140" + "20010db8000000000000000000000001" + "20010db8000100000000000000000007" + "1d1ac350" + "09cc" + "6558",
	} {
		head := Head(bytes.Repeat([]byte{0xff}, len(Head{}))) // as an earlier message left it
		if got := hex.EncodeToString(head.Write(MAC{2, 5: 1}, MAC{2, 5: 2}, ends[i][0], ends[i][1], 2500, 1000)); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestReadTakesASoundPacketAndNoDamagedOne(t *testing.T) {
	for _, e := range ends {
		payload := []byte("an odd number of bytes, and more than one turn of the checksum's loop")
		packet := finished(e[0], e[1], payload)
		if got, from, to, ok := Read(append(packet, 1, 2, 3)); !ok || !bytes.Equal(got, payload) || from != e[0] || to != e[1].Addr() {
			t.Errorf("%q from %v to %v: %v", got, from, to, ok)
		}
		for size := range packet {
			if _, _, _, ok := Read(packet[:size]); ok {
				t.Errorf("took %d of %d bytes", size, len(packet))
			}
		}
		for bit := range 8 * len(packet) {
			damaged := slices.Clone(packet)
			damaged[bit/8] ^= 1 << (bit % 8)
			unguarded := e[0].Addr().Is6() && bit/8 < 8 // IPv6 has no sum over these
			if _, _, _, ok := Read(damaged); ok && !unguarded {
				t.Errorf("took a packet from %v with bit %d wrong", e[0], bit)
			}
		}
	}
}

func TestOnlyIPv4MayLackAChecksum(t *testing.T) {
	for _, e := range ends {
		packet := finished(e[0], e[1], []byte{1})
		clear(packet[len(packet)-3:][:2])
		if _, _, _, ok := Read(packet); ok != e[0].Addr().Is4() {
			t.Errorf("from %v: %v", e[0], ok)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, e := range ends {
		f.Add(finished(e[0], e[1], []byte("payload")))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		if payload, from, to, ok := Read(packet); ok && (!from.IsValid() || len(payload)+Overhead(to) > len(packet)) {
			t.Errorf("%d bytes from %v", len(payload), from)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	packet := finished(ends[0][0], ends[0][1], make([]byte, 1100))
	b.SetBytes(int64(len(packet)))
	for b.Loop() {
		Read(packet)
	}
}
