package client

import (
	"bytes"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
)

const (
	// maxGated is how far behind the endpoint still takes a packet, such as a keyframe's first.
	maxGated = endpoint.Window
	// gateFor is how many numbers after the keyframe an older packet may still be repaired.
	gateFor = 4096
)

// gate starts a video at a keyframe. The relay does too, but that one may be lost, or come
// after packets from before the video was turned off.
type gate struct {
	held  []Packet
	open  bool
	from  uint16 // the keyframe's first number
	spent bool   // no packet older than that can still come
}

// pass delivers the packets that may go now.
func (g *gate) pass(p *Packet, deliver func(*Packet)) {
	switch {
	case g.spent:
		deliver(p)
	case g.open:
		ahead := int16(p.Seq - g.from)
		if ahead > 0 || ahead < -gateFor { // or so far ahead that it has wrapped
			deliver(p)
		}
		g.spent = ahead > gateFor || ahead < -gateFor
	case startsKeyframe(p):
		g.open, g.from = true, p.Seq
		deliver(p)
		for i := range g.held {
			if ahead := g.held[i].Seq - g.from; ahead < gateFor {
				deliver(&g.held[i])
			}
		}
		g.held = nil
	default:
		if len(g.held) == maxGated {
			g.held = g.held[1:]
		}
		kept := *p
		kept.RTP, kept.Payload = bytes.Clone(p.RTP), bytes.Clone(p.Payload)
		g.held = append(g.held, kept)
	}
}

func startsKeyframe(p *Packet) bool {
	if p.Codec == AV1 {
		return codec.AV1.StartsKeyframe(p.Payload)
	}
	return codec.VP8.StartsKeyframe(p.Payload)
}
