package main

import (
	"context"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
)

const (
	framesPerSecond = 30
	// packetsPerFrame uses sequence numbers ten times as fast as a camera does.
	packetsPerFrame = 50
	// bytesPerPacket keeps the rate below a camera's, and a keyframe's header in one packet.
	bytesPerPacket = 32
	// startOfFrame is the VP8 payload descriptor of a frame's first packet.
	startOfFrame = 0x10
)

// publisher repeats one small keyframe, cut into many packets.
type publisher struct{ packets atomic.Int64 }

type publishRequest struct {
	URLs     []string
	Token    string
	Keyframe []byte
}

func (p *publisher) start(request publishRequest) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	lesson, err := client.Join(ctx, client.Config{URLs: request.URLs, Token: request.Token, Video: true})
	if err != nil {
		return nil, err
	}
	// Decoders ignore zeros after a frame's end.
	frame := make([]byte, max(packetsPerFrame*bytesPerPacket, len(request.Keyframe)))
	copy(frame, request.Keyframe)
	go func() {
		began := time.Now()
		for now := range time.Tick(time.Second / framesPerSecond) {
			p.send(lesson, uint32(now.Sub(began).Milliseconds()*90), frame)
		}
	}()
	return true, nil
}

func (p *publisher) send(lesson *client.Client, timestamp uint32, frame []byte) {
	descriptor, left := byte(startOfFrame), len(frame)
	for part := range slices.Chunk(frame, bytesPerPacket) {
		left -= len(part)
		if err := lesson.WriteVideoPacket(timestamp, left == 0, append([]byte{descriptor}, part...)); err != nil {
			log.Fatal(err)
		}
		descriptor = 0
		p.packets.Add(1)
	}
}
