package main

import (
	"bytes"
	"context"
	"time"

	"github.com/pion/rtp"

	"github.com/brightbay/brightrelay/client"
)

// heard is a frame or a packet that the Go client was given.
type heard struct {
	Track       client.Source `json:"track"`
	Codec       client.Codec  `json:"codec"`
	Data        []byte        `json:"data"`
	Key         bool          `json:"key"`
	Follows     bool          `json:"follows"`
	Timestamp   uint32        `json:"timestamp"`
	AgeMS       int64         `json:"ageMs"` // from a frame's capture to its delivery
	PayloadType uint8         `json:"payloadType"`
}

// listen joins a lesson for a while, as a program that takes frames, or one that knows only packets of VP8 and Opus.
func listen(request struct {
	recordRequest
	Packets bool
},
) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	all := []heard{}
	config := client.Config{URLs: request.URLs, Token: request.Token}
	if request.Packets {
		config.OnPacket = func(p *client.Packet) {
			var packet rtp.Packet
			if packet.Unmarshal(p.RTP) == nil && bytes.Equal(packet.Payload, p.Payload) {
				all = append(all, heard{Track: p.Stream.Track, Codec: p.Codec, Data: bytes.Clone(p.Payload), Key: true, PayloadType: packet.PayloadType})
			} else {
				all = append(all, heard{Track: p.Stream.Track})
			}
		}
	} else {
		config.OnFrame = func(f *client.Frame) {
			all = append(all, heard{
				Track: f.Stream.Track, Codec: f.Codec, Data: bytes.Clone(f.Data), Key: f.Keyframe, Follows: f.Follows,
				Timestamp: f.Timestamp, AgeMS: time.Since(f.Captured).Milliseconds(),
			})
		}
	}
	lesson, err := client.Join(ctx, config)
	if err != nil {
		return nil, err
	}
	time.Sleep(time.Duration(request.Seconds * float64(time.Second)))
	lesson.Close()
	return all, nil
}
