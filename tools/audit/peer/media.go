package peer

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/interceptor/pkg/nack"
	"github.com/pion/interceptor/pkg/report"
	"github.com/pion/logging"
	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"
)

const (
	sendTimeURI  = "http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time"
	transportURI = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	// pion would wait a second to repeat a DTLS flight. Browsers wait about two round trips.
	handshakeRetry = 150 * time.Millisecond
)

var rtpmap = regexp.MustCompile(`a=rtpmap:(\d+) (opus|VP8)/`)

// media is a session's PeerConnection: stock pion, on a tap.
type media struct {
	habits       Habits
	tap          *tap
	mux          *ice.UDPMuxDefault
	connection   *webrtc.PeerConnection
	audio, video *webrtc.RTPSender
	screen       *webrtc.RTPSender // Of a screen's sound. It is set before sharing is closed.
	sharing      chan struct{}
	connected    atomic.Bool
	failed       atomic.Bool
	keyWanted    atomic.Bool
}

func newMedia(socket *tap, habits Habits) (*media, error) {
	quiet := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	m := &media{habits: habits, tap: socket, sharing: make(chan struct{})}
	m.mux = ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: socket, Logger: quiet.NewLogger("")})

	settings := webrtc.SettingEngine{LoggerFactory: quiet}
	settings.SetICEUDPMux(m.mux)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetDTLSRetransmissionInterval(handshakeRetry)
	settings.SetDTLSKeyLogWriter(&socket.keys)
	settings.SetDTLSCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)
	settings.SetSRTPReplayProtectionWindow(1024) // As in browsers.
	if habits.Patient != nil {
		settings.SetICETimeouts(time.Hour, time.Hour, 2*time.Second) // The last is pion's own keepalive.
	}

	engine, interceptors := &webrtc.MediaEngine{}, &interceptor.Registry{}
	err := errors.Join(
		engine.RegisterDefaultCodecs(),
		engine.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: sendTimeURI}, webrtc.RTPCodecTypeVideo),
		webrtc.ConfigureNackWithOptions(engine, interceptors,
			[]nack.GeneratorOption{nack.GeneratorInterval(habits.NACKInterval), nack.WithGeneratorLoggerFactory(quiet)},
			nack.WithResponderLoggerFactory(quiet)),
		webrtc.ConfigureRTCPReportsWithOptions(interceptors,
			[]report.ReceiverOption{report.WithReceiverLoggerFactory(quiet)}, report.WithSenderLoggerFactory(quiet)),
	)
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo} {
		engine.RegisterFeedback(webrtc.RTCPFeedback{Type: webrtc.TypeRTCPFBTransportCC}, kind)
		err = errors.Join(err, engine.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: transportURI}, kind))
	}
	if err != nil {
		return nil, err
	}
	engine.RegisterFeedback(webrtc.RTCPFeedback{Type: webrtc.TypeRTCPFBNACK}, webrtc.RTPCodecTypeAudio)
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(interceptors))
	if m.connection, err = api.NewPeerConnection(webrtc.Configuration{}); err != nil {
		return nil, err
	}
	socket.arrivals.send = func(report []rtcp.Packet) { m.feedBack(report...) }
	m.connection.OnTrack(m.play)
	m.connection.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateConnected {
			m.connected.Store(true)
		}
		if state == webrtc.PeerConnectionStateFailed || state == webrtc.PeerConnectionStateClosed {
			m.failed.Store(true)
		}
	})
	return m, nil
}

func (m *media) addSenders() (err error) {
	if m.audio, err = m.addSender(webrtc.MimeTypeOpus, "audio"); err != nil {
		return err
	}
	m.video, err = m.addSender(webrtc.MimeTypeVP8, "video")
	return err
}

func (m *media) addSender(mimeType, id string) (*webrtc.RTPSender, error) {
	track, err := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: mimeType}, id, "audit")
	if err != nil {
		return nil, err
	}
	transceiver, err := m.connection.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})
	if err != nil {
		return nil, err
	}
	go readFeedback(transceiver.Sender().ReadRTCP, func(packet rtcp.Packet) {
		switch packet.(type) {
		case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
			m.keyWanted.Store(true)
		}
	})
	return transceiver.Sender(), nil
}

// readFeedback must run for every sender and receiver, or pion's interceptors see no RTCP.
func readFeedback(read func() ([]rtcp.Packet, interceptor.Attributes, error), handle func(rtcp.Packet)) {
	for {
		packets, _, err := read()
		if err != nil {
			return
		}
		for _, packet := range packets {
			handle(packet)
		}
	}
}

func (m *media) answer(offer message) (string, error) {
	if m.video == nil {
		if err := m.addSenders(); err != nil {
			return "", err
		}
	}
	if m.screen == nil && slices.ContainsFunc(offer.Publish, func(t track) bool { return t.Source == screenAudio }) {
		sender, err := m.addSender(webrtc.MimeTypeOpus, screenAudio)
		if err != nil {
			return "", err
		}
		m.screen = sender
		m.tap.edit(func() { m.tap.shared[uint32(sender.GetParameters().Encodings[0].SSRC)] = true })
		defer close(m.sharing)
	}
	own := m.video.GetParameters().Encodings[0]
	m.tap.edit(func() {
		codecs := &m.tap.codecs
		for _, match := range rtpmap.FindAllStringSubmatch(offer.SDP, -1) {
			number, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
			if match[2] == "opus" {
				codecs.opus = uint8(number)
			} else {
				codecs.vp8 = uint8(number)
			}
		}
		codecs.repairs[uint32(own.RTX.SSRC)] = uint32(own.SSRC)
		m.tap.learn(offer.offered())
	})
	// pion never receives again on an m-line that two offers in a row called inactive.
	sdp := strings.ReplaceAll(offer.SDP, "a=inactive", "a=sendonly")
	if err := m.connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: sdp}); err != nil {
		return "", err
	}
	answer, err := m.connection.CreateAnswer(nil)
	if err != nil {
		return "", err
	}
	return answer.SDP, m.connection.SetLocalDescription(answer)
}

func (m *media) publish(ctx context.Context) {
	if !m.habits.Muted.Audio {
		go newSource(m.audio, m.habits.Odd).speak(ctx)
	}
	if m.habits.Shares {
		go func() {
			select {
			case <-m.sharing:
				newSource(m.screen, m.habits.Odd).speak(ctx)
			case <-ctx.Done():
			}
		}()
	}
	if !m.habits.Muted.Video {
		go newSource(m.video, m.habits.Odd).film(ctx, m.habits.VideoBPS, func() bool { return m.keyWanted.Swap(false) })
	}
}

func (m *media) close() {
	_ = m.mux.Close() // Nothing can be done about a failure to close.
	_ = m.connection.Close()
}
