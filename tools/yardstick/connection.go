package main

import (
	"context"
	"errors"
	"net"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/interceptor/pkg/report"
	"github.com/pion/sdp/v3"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"
)

// connection is a peer connection that an adapter drives with plain SDP.
type connection struct {
	pc    *webrtc.PeerConnection
	early []webrtc.ICECandidateInit // candidates that overtook the description
}

// publishConnection returns a connection with p's tracks, and its offer.
func (p *participant) publishConnection(ctx context.Context) (*connection, string, error) {
	network := &emulatedNet{up: p.up, down: p.down, lossy: wholeConnection(p.everyLeg)}
	c, err := newConnection(ctx, network, &interceptor.Registry{})
	if err != nil {
		return nil, "", err
	}
	if err := p.publisher.attach(ctx, c.pc); err != nil {
		return nil, "", err
	}
	offer, err := c.describe(c.pc.CreateOffer(nil))
	return c, offer, err
}

// subscribeConnection returns a connection that waits for the relay's offer.
func (p *participant) subscribeConnection(ctx context.Context) (*connection, error) {
	return p.receivingConnection(ctx, wholeConnection(true))
}

// twoWayConnection publishes and subscribes on one connection, and waits for the
// relay's offer. Its tracks carry their send time in place of a transport-wide number.
func (p *participant) twoWayConnection(ctx context.Context) (*connection, error) {
	lossy := subscribingHalf
	if p.everyLeg {
		lossy = wholeConnection(true)
	}
	c, err := p.receivingConnection(ctx, lossy, sdp.ABSSendTimeURI)
	if err != nil {
		return nil, err
	}
	return c, p.publisher.attach(ctx, c.pc)
}

func (p *participant) receivingConnection(ctx context.Context, lossy exposure, extensions ...string) (*connection, error) {
	reports, err := report.NewReceiverInterceptor()
	if err != nil {
		return nil, err
	}
	r, registry := newReceiver(p), &interceptor.Registry{}
	registry.Add(reports)
	registry.Add(r)
	c, err := newConnection(ctx, &emulatedNet{up: p.up, down: p.down, lossy: lossy, tap: p.meter.observe}, registry, extensions...)
	if err != nil {
		return nil, err
	}
	r.attach(ctx, c.pc)
	return c, nil
}

func newConnection(ctx context.Context, network *emulatedNet, registry *interceptor.Registry, extensions ...string) (*connection, error) {
	engine, err := newMediaEngine(extensions)
	if err != nil {
		return nil, err
	}
	if network.Net, err = stdnet.NewNet(); err != nil {
		return nil, err
	}
	var s webrtc.SettingEngine
	s.SetNet(network)
	s.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	s.SetIncludeLoopbackCandidate(true)
	s.SetIPFilter(net.IPv4(127, 0, 0, 1).Equal)
	s.SetRemoteIPFilter(net.IP.IsLoopback)
	s.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	s.SetSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80)
	s.SetSRTPReplayProtectionWindow(1024) // resends without RTX reuse old sequence numbers
	api := webrtc.NewAPI(webrtc.WithSettingEngine(s), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(registry))
	pc, err := api.NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = pc.Close() })
	return &connection{pc: pc}, nil
}

func newMediaEngine(extensions []string) (*webrtc.MediaEngine, error) {
	const audio, video = webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo
	m := &webrtc.MediaEngine{}
	codec := func(kind webrtc.RTPCodecType, pt webrtc.PayloadType, c webrtc.RTPCodecCapability) error {
		return m.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: c, PayloadType: pt}, kind)
	}
	extension := func(kind webrtc.RTPCodecType, uri string) error {
		return m.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: uri}, kind)
	}
	for _, uri := range extensions {
		if err := errors.Join(extension(audio, uri), extension(video, uri)); err != nil {
			return nil, err
		}
	}
	return m, errors.Join(
		codec(audio, 111, webrtc.RTPCodecCapability{
			MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2, SDPFmtpLine: "minptime=10;useinbandfec=1",
			RTCPFeedback: []webrtc.RTCPFeedback{{Type: "nack"}, {Type: "transport-cc"}},
		}),
		codec(video, 96, webrtc.RTPCodecCapability{
			MimeType: webrtc.MimeTypeVP8, ClockRate: 90000,
			RTCPFeedback: []webrtc.RTCPFeedback{
				{Type: "nack"}, {Type: "nack", Parameter: "pli"}, {Type: "ccm", Parameter: "fir"},
				{Type: "goog-remb"}, {Type: "transport-cc"},
			},
		}),
		codec(video, 97, webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeRTX, ClockRate: 90000, SDPFmtpLine: "apt=96"}),
		extension(audio, sdp.AudioLevelURI),
		extension(audio, sdp.TransportCCURI),
		extension(video, sdp.TransportCCURI),
	)
}

// describe applies a local description and returns it with its candidates.
func (c *connection) describe(d webrtc.SessionDescription, err error) (string, error) {
	if err != nil {
		return "", err
	}
	gathered := webrtc.GatheringCompletePromise(c.pc)
	if err := c.pc.SetLocalDescription(d); err != nil {
		return "", err
	}
	<-gathered
	return c.pc.LocalDescription().SDP, nil
}

func (c *connection) answer(offer string) (string, error) {
	if err := c.setRemote(webrtc.SDPTypeOffer, offer); err != nil {
		return "", err
	}
	return c.describe(c.pc.CreateAnswer(nil))
}

func (c *connection) accept(answer string) error { return c.setRemote(webrtc.SDPTypeAnswer, answer) }

func (c *connection) setRemote(kind webrtc.SDPType, text string) error {
	err := c.pc.SetRemoteDescription(webrtc.SessionDescription{Type: kind, SDP: text})
	for _, candidate := range c.early {
		err = errors.Join(err, c.pc.AddICECandidate(candidate))
	}
	c.early = nil
	return err
}

func (c *connection) addCandidate(candidate webrtc.ICECandidateInit) error {
	if c.pc.RemoteDescription() == nil {
		c.early = append(c.early, candidate)
		return nil
	}
	return c.pc.AddICECandidate(candidate)
}
