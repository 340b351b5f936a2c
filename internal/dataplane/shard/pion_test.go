package shard

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

// Stock pion speaks only DTLS 1.2, and has an ICE agent and an SDP parser of its own.
func TestStockPionConnectsAndRenegotiates(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	ours := r.open(room, "ours")
	theirs := r.open(room, "pion")

	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(1) // disabled
	pc := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	defer pc.Close()
	track := must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus}, "audio", "pion"))
	must(pc.AddTrack(track))
	var heard atomic.Bool
	pc.OnTrack(func(remote *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		if packet, _, err := remote.ReadRTP(); err == nil && remote.StreamID() == "ours" && bytes.Equal(packet.Payload, speech) {
			heard.Store(true)
		}
	})
	negotiate := func() {
		offer := webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: theirs.party.Offer([]string{"ours"}).SDP}
		if err := pc.SetRemoteDescription(offer); err != nil {
			t.Fatal(err)
		}
		answer := must(pc.CreateAnswer(nil))
		for _, err := range []error{pc.SetLocalDescription(answer), theirs.give(answer.SDP)} {
			if err != nil {
				t.Fatal(err)
			}
		}
	}

	negotiate()
	if err := ours.negotiate(theirs); err != nil {
		t.Fatal(err)
	}
	ours.connect()
	negotiate()
	var seq uint16
	r.until("audio both ways", func() bool {
		seq++
		_ = track.WriteRTP(&rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: seq}, Payload: speech})
		ours.speak()
		time.Sleep(10 * time.Millisecond)
		return heard.Load() && ours.audioReceived > 0
	})
}
