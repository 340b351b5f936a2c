package client

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// VP8 payloads.
var (
	keyframeStart = []byte{0x10, 0}
	deltaStart    = []byte{0x10, 1}
	frameRest     = []byte{0, 0}
)

// viewer is a connection that is offered one member's video, and what OnPacket got of it.
type viewer struct {
	*connection
	got []uint16
}

const viewedSSRC = 20

func newViewer() *viewer {
	v := &viewer{connection: newConnection(&Client{now: Now()}, "owner", "1")}
	v.client.config.OnPacket = func(p *Packet) { v.got = append(v.got, p.Seq) }
	v.sender, v.receiver = srtp.NewSender(srtp.MasterKey{}), srtp.NewReceiver(srtp.MasterKey{})
	v.setLines(1, linesOf(protocol.StandbySDP{Streams: []protocol.Stream{{Member: "ann", SSRCs: protocol.SSRCs{Audio: 10, Video: viewedSSRC, VideoRTX: 21}}}}))
	v.startMedia()
	return v
}

func (v *viewer) arrives(seq uint16, payload []byte, endsFrame bool) {
	header := wire.RTP{SSRC: viewedSSRC, PayloadType: codec.VP8.PayloadType, Seq: seq, Marker: endsFrame}
	v.endpoint.ReceiveRTP(v.client.now, append(wire.AppendRTPHeader(nil, header), payload...))
}

func (v *viewer) view(size Size) {
	v.client.views = withView(v.client.views, protocol.View{Member: "ann", Track: Camera, Size: size})
	v.subscribe()
}

// starts are the ways in which a video begins.
var starts = map[string]func() *viewer{
	"on a new connection":  newViewer,
	"on a kept connection": after((*viewer).keep),
	"after being off":      after(func(v *viewer) { v.view(Off); v.view(Large) }),
	"when offered again":   after(func(v *viewer) { v.unsubscribe(v.offered[1].Track); v.subscribe() }),
}

// after plays a video, and then interrupts it.
func after(interrupt func(*viewer)) func() *viewer {
	return func() *viewer {
		v := newViewer()
		v.arrives(1, keyframeStart, true)
		interrupt(v)
		v.got = nil
		return v
	}
}

func TestAVideoWhoseFirstKeyframeIsLostAsksForAnotherAndStartsThere(t *testing.T) {
	for name, start := range starts {
		v := start()
		v.arrives(11, deltaStart, true)
		if v.endpoint.Stats().PLIsSent == 0 {
			t.Errorf("%s: no keyframe was asked for", name)
		}
		v.arrives(13, keyframeStart, true)
		v.subscribe() // as at any offer or view
		v.arrives(12, deltaStart, true)
		v.arrives(14, deltaStart, true)
		if want := []uint16{13, 14}; !slices.Equal(v.got, want) {
			t.Errorf("%s: delivered %v, want %v", name, v.got, want)
		}
	}
}

func TestTheLargestKeyframeWhoseFirstPacketComesLastIsDeliveredWholeAndTheVideoGoesOn(t *testing.T) {
	for name, start := range starts {
		v := start()
		const first, size, total = 65_000, endpoint.Window, 1<<16 + 10 // the numbers come round again
		want := make([]uint16, total)
		for i := range want {
			want[i] = uint16(first + i)
		}
		for i, seq := range want[1:size] {
			v.arrives(seq, frameRest, i == size-2)
		}
		v.arrives(first, keyframeStart, false)
		for _, seq := range want[size:] {
			v.arrives(seq, deltaStart, true)
		}
		if !slices.Equal(v.got, want) {
			t.Errorf("%s: delivered %d packets of %d, from %v on", name, len(v.got), total, v.got[:min(3, len(v.got))])
		}
	}
}

func TestALoadTestSeesARelayThatStartsAVideoWithoutAKeyframe(t *testing.T) {
	v := newViewer()
	v.client.conduct.RawStarts = true
	v.keep()
	if v.arrives(11, deltaStart, true); len(v.got) != 1 {
		t.Errorf("delivered %v", v.got)
	}
}
