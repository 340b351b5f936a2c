package channel

import (
	"bytes"
	"testing"
	"time"
)

// opened returns ends that have opened and have values on their way, without the cost of a link.
func opened(t testing.TB) (relay, client *Channel) {
	relay, client = newEnds()
	for range 3 {
		for _, way := range [][2]*Channel{{relay, client}, {client, relay}} {
			for _, datagram := range pollAll(t, way[0], 0) {
				way[1].Receive(datagram, ignore)
			}
		}
	}
	check(t, relay.Send(Control, numbered(1, 3000)))
	check(t, relay.Set(Control, "key", numbered(2, 10)))
	pollAll(t, relay, 0)
	return relay, client
}

// feed gives an end each part of the input, and checks that it stays within its limits.
func feed(t *testing.T, to *Channel, input []byte, wrap func([]byte) []byte) {
	var now time.Duration
	for part := range bytes.SplitSeq(input, []byte("|")) {
		to.Receive(wrap(part), func(_ Lane, value []byte) {
			if len(value) > MaxValue {
				t.Fatalf("a value of %d bytes", len(value))
			}
		})
		now += 30 * ms
		pollAll(t, to, now)
		for _, l := range to.lanes {
			if len(l.in.early) >= windowFragments || l.in.earlyBytes < 0 || l.out.sentBytes < 0 || l.out.backlog < 0 || l.out.flight() < 0 {
				t.Fatalf("the lane's counts are wrong: %+v", l)
			}
		}
	}
}

func FuzzDatagrams(f *testing.F) {
	_, client := opened(f)
	f.Add(sealed(client, []byte("x")))
	f.Add([]byte{22, 254, 253, '|', 0x2e, 0, 0, 0, 16, '|', 0x3f, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		relay, _ := opened(t)
		feed(t, relay, input, bytes.Clone)
	})
}

func FuzzPackets(f *testing.F) {
	relay, client := newEnds()
	client.association.peerTag = ownTag
	header := make([]byte, commonHeaderSize)
	data := appendChunk(header, chunkData, bare(wantsAnswer), 1, 0, binaryMessage)
	data[commonHeaderSize+1] = firstPart | lastPart
	f.Add(bytes.Join([][]byte{client.association.begin(nil), appendChunk(header, chunkHeartbeat, make([]byte, maxEcho)), data}, []byte("|")))
	f.Add(bytes.Join([][]byte{relay.association.begin(nil), appendChunk(header, chunkCookieEcho, nil), data}, []byte("|")))
	f.Fuzz(func(t *testing.T, input []byte) {
		relay, client := newEnds()
		for _, way := range [][2]*Channel{{relay, client}, {client, relay}} {
			check(t, way[1].Send(Messages, numbered(1, 3000)))
			feed(t, way[1], input, func(packet []byte) []byte { return sealed(way[0], packet) })
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{wantsAnswer, 0, 6, 8, 0, 0, 1, 1, 5, continues, 0, 1, 0, 1, 'a', '|', 0, 0, 11, 9, 0, 0, 3, 0, withdrawn, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		relay, client := opened(t)
		feed(t, relay, input, func(frame []byte) []byte { return framed(client, frame) })
	})
}
