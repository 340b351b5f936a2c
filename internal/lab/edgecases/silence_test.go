package edgecases

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

func TestOnlyAudioIsSentIntoALinkThatStaysDark(t *testing.T) {
	var lastVideo, lastAudio time.Duration
	simulate(t, `
duration: 4s
links: {home: {delay: 28ms}}
rooms: [{name: pair, people: [{link: clean}, {link: home}]}]
events: [{at: 0s, outage: home, for: 9s}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		if p.Person != student || p.Up || p.RTCP {
			return true
		}
		if _, _, _, isVideo := video(p.Data); isVideo {
			lastVideo = p.At
		} else {
			lastAudio = p.At
		}
		return true
	}})
	if lastVideo > time.Second || lastAudio < 3*time.Second {
		t.Errorf("video was sent until %v, and audio until %v", lastVideo, lastAudio)
	}
}

func TestVideoReturnsToASubscriberWhoStopsReporting(t *testing.T) {
	play(t, cleanPair+"duration: 10s\nexpect: {pair.late_tutor_frames: {max: 0.4}}", func(p sim.Packet) bool {
		return p.At < 0 || p.Person != student || len(ofKind(wire.KindTransportFeedback, p.Data, p.RTCP && p.Up)) == 0
	})
}

func TestASubscriberWhoStopsReportingIsSentNoVideoThatDidNotFit(t *testing.T) {
	var before, after int
	simulate(t, `
duration: 40s
links: {home: {down: 2500kbps}}
rooms: [{name: class, people: [{link: clean}, {link: home}, {count: 2, link: clean}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		switch {
		case p.Person != student:
			return true
		case p.At < 0:
			before = p.Peer.Stats().PausedStreams
			return true
		}
		after = p.Peer.Stats().PausedStreams
		return len(ofKind(wire.KindTransportFeedback, p.Data, p.RTCP && p.Up)) == 0
	}})
	if before == 0 || after < before {
		t.Errorf("%d videos were paused while it reported, and %d in the end", before, after)
	}
}
