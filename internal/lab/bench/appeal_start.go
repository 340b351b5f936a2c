package bench

import (
	"net/netip"
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/witness"
)

// startAppeal is a video stream whose lowest packet at the tap starts no keyframe.
// It is upheld if the lowest that left the relay's machine did.
type startAppeal struct {
	relay     netip.Addr
	packet    witness.Mark
	keyframes []uint16 // the earlier numbers that start one
	cleared   bool
}

func (a *appeals) lodgeStart(lowest check.Number) *startAppeal {
	lodged := &startAppeal{relay: a.inspecting.relay, packet: witness.MarkOf(a.inspecting.datagram)}
	for _, u := range a.uplink {
		if u.keyframe && u.SSRC == lowest.SSRC && int16(u.Seq-lowest.Seq) < 0 {
			lodged.keyframes = append(lodged.keyframes, u.Seq)
		}
	}
	a.starts = append(a.starts, lodged)
	return lodged
}

func (a *startAppeal) question() (netip.Addr, []witness.Mark) {
	return a.relay, []witness.Mark{a.packet}
}

func (a *startAppeal) hear(seen map[witness.Mark]witness.Sighting) {
	sighting, ok := seen[a.packet]
	a.cleared = ok && slices.Contains(a.keyframes, sighting.Lowest)
}

func (a *startAppeal) upheld() bool { return a != nil && a.cleared }

// startsKeyframe takes a published packet, or its RTX.
func startsKeyframe(plain []byte) bool {
	h, ok := wire.ParseRTP(plain)
	if !ok {
		return false
	}
	payload := h.Payload(plain)
	if h.PayloadType == codec.VP8.RTXPayloadType {
		return codec.VP8.StartsKeyframe(payload[min(rtxWrapper, len(payload)):])
	}
	return h.PayloadType == codec.VP8.PayloadType && codec.VP8.StartsKeyframe(payload)
}
