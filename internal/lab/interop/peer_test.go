package interop

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/webrtc/v4"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/link"
)

func must[T any](value T, err error) T {
	succeed(err)
	return value
}

func succeed(err error) {
	if err != nil {
		panic(err)
	}
}

// newPeer has pion's default codecs and interceptors. It differs from a stock
// PeerConnection only in keeping to loopback, and in the tap next to its SRTP.
func newPeer(t *testing.T, tap interceptor.Factory) *webrtc.PeerConnection {
	engine, registry := &webrtc.MediaEngine{}, &interceptor.Registry{}
	registry.Add(tap)
	succeed(engine.RegisterDefaultCodecs())
	succeed(webrtc.RegisterDefaultInterceptors(engine, registry))
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IPv4(127, 0, 0, 1).Equal)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	api := webrtc.NewAPI(webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(registry), webrtc.WithSettingEngine(settings))
	pc := must(api.NewPeerConnection(webrtc.Configuration{}))
	pc.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { drain(track.Read) })
	t.Cleanup(func() { _ = pc.Close() })
	return pc
}

// drain keeps reading, because pion's interceptors run inside reads.
func drain(read func([]byte) (int, interceptor.Attributes, error)) {
	buffer := make([]byte, 1500)
	for {
		if _, _, err := read(buffer); err != nil {
			return
		}
	}
}

var candidateAddress = regexp.MustCompile(`127\.0\.0\.1 (\d+) typ host`)

// attend is the smallest client of docs/protocol.md, with its media behind a
// link. It calls prepare before its first answer, and returns when the session ends.
func attend(ctx context.Context, pc *webrtc.PeerConnection, url string, join protocol.Join, path link.Path, prepare func()) error {
	socket, _, err := websocket.Dial(ctx, join.URL(url), &websocket.DialOptions{Subprotocols: join.Subprotocols()})
	if err != nil {
		return err
	}
	defer func() { _ = socket.CloseNow() }()
	var proxy *link.UDPProxy
	for err == nil {
		var m protocol.Message
		switch err = wsjson.Read(ctx, socket, &m); m.Type {
		case protocol.TypeRoute:
			err = wsjson.Write(ctx, socket, protocol.Message{Type: protocol.TypeSwitched, Epoch: m.Route.Epoch})
		case protocol.TypeOffer:
			if proxy == nil {
				proxy = must(link.ListenUDP("127.0.0.1:0", "127.0.0.1:"+candidateAddress.FindStringSubmatch(m.SDP)[1], path))
				defer proxy.Close()
				prepare()
			}
			var sdp string
			if sdp, err = answer(pc, candidateAddress.ReplaceAllString(m.SDP, fmt.Sprintf("127.0.0.1 %d typ host", proxy.Addr().Port()))); err == nil {
				err = wsjson.Write(ctx, socket, protocol.Message{Type: protocol.TypeAnswer, ID: m.ID, SDP: sdp})
			}
		case protocol.TypeError:
			err = fmt.Errorf("%s: %s", m.Error.Code, m.Error.Message)
		}
	}
	return err
}

func answer(pc *webrtc.PeerConnection, offer string) (string, error) {
	if err := pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}); err != nil {
		return "", err
	}
	description, err := pc.CreateAnswer(nil)
	if err != nil {
		return "", err
	}
	return description.SDP, pc.SetLocalDescription(description)
}
