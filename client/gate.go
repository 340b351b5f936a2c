package client

import (
	"bytes"
	"slices"

	"github.com/brightbay/brightrelay/internal/codec"
)

const (
	// maxGated is more than a keyframe and what follows it while its first packet is repaired.
	maxGated = 512
	// gateFor is how many numbers after the keyframe an older packet may still be repaired.
	gateFor = 4096
)

// gate starts a video that has been off at a keyframe. What comes first may be from before the relay turned it off.
type gate struct {
	held []Packet
	open bool
	from uint16 // the keyframe's first number
}

// pass delivers the packets that may go now, and reports whether the gate is of no more use.
func (g *gate) pass(p *Packet, deliver func(*Packet)) (spent bool) {
	switch {
	case g.open:
		ahead := int16(p.Seq - g.from)
		if ahead > 0 || ahead < -gateFor { // or so far ahead that it has wrapped
			deliver(p)
		}
		return ahead > gateFor || ahead < -gateFor
	case codec.VP8.StartsKeyframe(p.Payload):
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
			g.held = slices.Delete(g.held, 0, 1)
		}
		kept := *p
		kept.RTP, kept.Payload = bytes.Clone(p.RTP), bytes.Clone(p.Payload)
		g.held = append(g.held, kept)
	}
	return false
}
