package edgecases

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media"
)

// One viewer's link is too small for the student's video, and another's goes dark for a second.
func TestStudentWhoJumpsItsNumbersCostsNobodyElseAConnection(t *testing.T) {
	for _, c := range []struct {
		jump  uint16
		times int // in a row
		every time.Duration
	}{
		{20_000, 2, 3 * time.Second}, {32_000, 1, time.Second}, {5000, 8, time.Second},
		{900, 1, 0}, {900, 40, time.Second}, {1<<16 - 20_000, 1, 3 * time.Second},
	} {
		for _, payloadType := range []uint8{codec.Opus.PayloadType, codec.VP8.PayloadType} {
			t.Run(fmt.Sprint(c, payloadType), func(t *testing.T) {
				t.Parallel()
				var offset uint16
				var next time.Duration
				connections := map[int]map[*media.Peer]bool{0: {}, 1: {}, 2: {}, 3: {}}
				simulate(t, `
duration: 10s
warmup: 2s
links: {small: {down: 2.2Mbps, loss: 0.08, burst: 25ms}}
rooms: [{name: class, people: [{count: 2, link: clean}, {link: small}, {link: wifi8}]}]
events: [{at: 4s, outage: wifi8, for: 1s}]
`, sim.Options{Tap: func(p sim.Packet) bool {
					connections[p.Person][p.Peer] = true
					h, _ := wire.ParseRTP(p.Data)
					if !p.Up || p.RTCP || p.Person != student || h.PayloadType != payloadType {
						return true
					}
					send := func() {
						packet := slices.Clone(p.Data)
						binary.BigEndian.PutUint16(packet[2:], h.Seq+offset)
						p.Peer.ReceiveRTP(p.Now, packet)
					}
					if send(); p.At > next {
						next = p.At + c.every
						for range c.times {
							offset += c.jump
							send()
						}
					}
					return false
				}})
				for person, peers := range connections {
					if reconnected := len(peers) > 1; reconnected != (person == student) {
						t.Errorf("person %d had %d connections", person, len(peers))
					}
				}
			})
		}
	}
}

func TestPublisherKeepsItsConnectionThroughLongOutagesAndHeavyLoss(t *testing.T) {
	connections := map[*media.Peer]bool{}
	simulate(t, `
duration: 150s
links: {bad: {loss: 0.5, burst: 100ms}}
rooms: [{name: pair, people: [{link: bad}, {link: clean}]}]
events: [{at: 10s, outage: bad, for: 29s}, {at: 100s, outage: bad, for: 29s}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		connections[p.Peer] = true
		return true
	}})
	if len(connections) != 2 {
		t.Errorf("%d connections", len(connections))
	}
}
