package edgecases

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

const (
	ms = time.Millisecond

	// The people of a scenario's first room.
	tutor, student = 0, 1

	cleanPair = "rooms: [{name: pair, people: [{count: 2, link: clean}]}]\n"
)

// simulate plays a scenario whatever its verdict.
func simulate(t *testing.T, file string, options sim.Options) *sim.Result {
	t.Helper()
	s, err := scenario.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	result, err := sim.Run(s, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// play simulates a scenario, which must keep the promises and meet its own `expect`.
func play(t *testing.T, file string, tap func(sim.Packet) bool) {
	t.Helper()
	playWith(t, file, sim.Options{Tap: tap})
}

func playWith(t *testing.T, file string, options sim.Options) *report.Report {
	t.Helper()
	result := simulate(t, file, options)
	if result.Report.Verdict != report.Pass {
		var text strings.Builder
		_ = result.PrintCounters(&text)
		_ = result.Report.Print(&text)
		t.Error(text.String())
	}
	return result.Report
}

// video finds the sequence number and payload of a video packet, original or RTX.
func video(packet []byte) (seq uint16, payload []byte, resent, ok bool) {
	h, ok := wire.ParseRTP(packet)
	if !ok {
		return 0, nil, false, false
	}
	payload = h.Payload(packet)
	if h.PayloadType == codec.VP8.RTXPayloadType && len(payload) >= 2 {
		return binary.BigEndian.Uint16(payload), payload[2:], true, true
	}
	return h.Seq, payload, false, h.PayloadType == codec.VP8.PayloadType
}

// ofKind picks packets out of a compound. It finds none in an RTP packet.
func ofKind(kind wire.RTCPKind, compound []byte, isRTCP bool) (found []wire.RTCP) {
	for isRTCP {
		var p wire.RTCP
		if p, compound, isRTCP = wire.NextRTCP(compound); isRTCP && p.Kind == kind {
			found = append(found, p)
		}
	}
	return found
}

// sentTo picks what the relay sends to a person out of all that a Tap sees.
func sentTo(person int, kind wire.RTCPKind, p sim.Packet) []wire.RTCP {
	return ofKind(kind, p.Data, p.RTCP && !p.Up && p.Person == person)
}
