package edgecases

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

func TestSubscriberWhoReportsNoArrivalsGetsMediaAndRepairs(t *testing.T) {
	play(t, `
duration: 20s
rooms:
  - {name: pairs, count: 3, people: [{link: clean}, {link: wifi2, behaviour: mute}]}
expect:
  pairs.late_tutor_frames: {max: 0.005}
  pairs.late_audio: {max: 0.005}
  pairs.resent_ratio: {min: 0.005, max: 0.06}
`, nil)
}

func TestAudioSurvivesATrickleAndVideoReturnsUnaided(t *testing.T) {
	play(t, `
duration: 20s
links: {home: {delay: 20ms, down: 5Mbps}}
rooms: [{name: pair, people: [{link: clean}, {link: home}]}]
events: [{at: 1s, set_link: home, to: {down: 100kbps}, for: 10s}]
expect:
  pair.late_tutor_frames: {max: 0.65} # the 10 s, and 3 to return
  pair.late_audio: {max: 0.025}       # one second of one of the two streams
`, nil)
}

func TestStreamPlaysAfterAPauseOfFortyThousandPackets(t *testing.T) {
	t.Parallel()
	// Video is about 175 packets a second.
	play(t, `
duration: 250s
links: {home: {delay: 20ms}}
rooms: [{name: pair, people: [{link: clean}, {link: home}]}]
events: [{at: 1s, set_link: home, to: {down: 300kbps}, for: 235s}]
expect: {pair.late_tutor_frames: {max: 0.96}} # the 235 s, and 5 to return
`, nil)
}

func TestBadFeedbackChangesNothing(t *testing.T) {
	t.Parallel()
	var (
		old      [][]byte
		injected int
	)
	// The run is long enough for the transport number to wrap.
	play(t, cleanPair+"duration: 300s\nexpect: {pair.late_frames: {max: 0}, pair.resent_ratio: {max: 0.001}}", func(p sim.Packet) bool {
		if p.Person != student || p.At < 0 || len(ofKind(wire.KindTransportFeedback, p.Data, p.RTCP && p.Up)) == 0 {
			return true
		}
		// Reports that are four behind have reached the relay.
		if old = append(old, bytes.Clone(p.Data)); len(old) < 5 {
			return true
		}
		base := binary.BigEndian.Uint16(p.Data[12:])
		ahead, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Base: base + 5000, Arrivals: []time.Duration{0, 0, 0, p.Now}})
		before := p.Peer.Stats()
		for _, bad := range [][]byte{old[len(old)-5], old[max(0, len(old)-100)], ahead} {
			p.Peer.ReceiveRTCP(p.Now, bytes.Clone(bad))
		}
		injected++
		if after := p.Peer.Stats(); !t.Failed() && (after.EstimateBps != before.EstimateBps || after.Loss != 0) {
			t.Errorf("at %v: %+v became %+v", p.At, before, after)
		}
		return true
	})
	if injected < 4500 {
		t.Errorf("only %d reports were replayed", injected)
	}
}
