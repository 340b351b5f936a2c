package main

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// sentPacket is what tests compare of a packet from a browser and one from a stand-in.
type sentPacket struct {
	SentMS    float64 `json:"sentMs"` // by the publisher's own stamp, which wraps after 64 s; audio has none
	SSRC      uint32  `json:"ssrc"`
	Video     bool    `json:"video"`
	Key       bool    `json:"key"` // it starts a keyframe
	Timestamp uint32  `json:"timestamp"`
	Bytes     int     `json:"bytes"` // of payload
}

// recording is one publisher's packets, without resends.
type recording []sentPacket

func (r *recording) add(packet []byte) {
	h, ok := wire.ParseRTP(packet)
	if !ok || h.PayloadType == codec.VP8.RTXPayloadType {
		return
	}
	const ticksPerMS = 1 << 18 / 1000.0
	extensions, _ := wire.ParseExtensions(packet[:h.HeaderSize])
	video, payload := h.PayloadType == codec.VP8.PayloadType, h.Payload(packet)
	*r = append(*r, sentPacket{
		SentMS: float64(extensions.AbsSendTime) / ticksPerMS, Video: video, Key: video && codec.VP8.StartsKeyframe(payload),
		SSRC: h.SSRC, Timestamp: h.Timestamp, Bytes: len(payload),
	})
}

type recordRequest struct {
	URLs    []string
	Token   string
	Seconds float64
}

// record joins a lesson, which asks its one publisher for a keyframe, and watches for a while.
func record(request recordRequest) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	packets := recording{}
	lesson, err := client.Join(ctx, client.Config{
		URLs: request.URLs, Token: request.Token, OnPacket: func(p *client.Packet) { packets.add(p.RTP) },
	})
	if err != nil {
		return nil, err
	}
	time.Sleep(time.Duration(request.Seconds * float64(time.Second)))
	lesson.Close()
	return packets, nil
}

// simulate plays a scenario with one lesson, and records its tutor in the measured time.
func simulate(request struct{ Scenario string }) (any, error) {
	s, err := scenario.Parse([]byte(request.Scenario))
	if err != nil {
		return nil, err
	}
	packets := recording{}
	_, err = sim.Run(s, sim.Options{Tap: func(p sim.Packet) bool {
		if p.Person == 0 && p.Up && !p.RTCP && p.At >= 0 {
			packets.add(p.Data)
		}
		return true
	}})
	return packets, err
}
