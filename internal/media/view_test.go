package media

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// The SSRCs of a presenter's videos. Their RTX is one more.
const largeCamera, smallCamera, screen, otherScreen = 10, 20, 30, 40

var presenterTracks = []track.Track{
	{Source: track.Camera, Codec: track.VP8, Encodings: []track.Encoding{{SSRC: largeCamera, RTX: 11}, {SSRC: smallCamera, RTX: 21}}},
	{Source: track.Screen, Codec: track.VP8, Encodings: []track.Encoding{{SSRC: screen, RTX: 31}, {SSRC: otherScreen, RTX: 41}}},
}

// tally is an Output that counts packets by SSRC, and knows which tracks are paused.
type tally struct {
	capture
	packets map[uint32]int
	paused  map[track.Source]bool
}

func (t *tally) SendRTP(header, _ []byte, _ uint64, _ time.Duration) {
	t.packets[binary.BigEndian.Uint32(header[8:])]++
}

func (t *tally) VideoPaused(_ *Peer, id track.Source, paused bool) { t.paused[id] = paused }

// presentation is a presenter, who sends keyframes only when asked, and a viewer.
type presentation struct {
	*testing.T
	room              *Room
	presenter, viewer *Peer
	asked             capture
	seen              tally
	now               time.Duration
	seq               uint16
}

func newPresentation(t *testing.T) *presentation {
	p := &presentation{T: t, room: NewCore(1).NewRoom(DefaultBudget), now: time.Minute, seen: tally{paused: map[track.Source]bool{}}}
	p.presenter = p.room.Join(p.now, PeerConfig{Tracks: presenterTracks, Output: &p.asked})
	p.viewer = p.room.Join(p.now, PeerConfig{Output: &p.seen})
	return p
}

func (p *presentation) view(id track.Source, size track.Size) {
	p.viewer.View(p.now, p.presenter, id, size)
}

func (p *presentation) publish(ssrc uint32, keyframe bool) {
	h := wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, Seq: p.seq, Timestamp: uint32(p.seq), SSRC: ssrc}
	packet := append(wire.AppendRTPHeader(nil, h), 0x10, 1)
	if keyframe {
		packet[len(packet)-1] = 0
	}
	p.presenter.ReceiveRTP(p.now, packet)
}

// play takes a second, and returns the videos that were asked for keyframes, and those that reached the viewer.
func (p *presentation) play() (asked, seen []uint32) {
	p.seen.packets = map[uint32]int{}
	for end := p.now + time.Second; p.now < end; p.now += TickInterval {
		var wanted []uint32
		if len(p.asked.rtcp) > 0 {
			for _, request := range packetsOf[*rtcp.PictureLossIndication](p.T, &p.asked) {
				wanted = append(wanted, request.MediaSSRC)
			}
		}
		p.asked.rtcp, p.seq, asked = nil, p.seq+1, append(asked, wanted...)
		for _, ssrc := range []uint32{largeCamera, smallCamera, screen, otherScreen} {
			p.publish(ssrc, slices.Contains(wanted, ssrc))
		}
		p.room.Tick(p.now)
	}
	slices.Sort(asked)
	return slices.Compact(asked), slices.Sorted(maps.Keys(p.seen.packets))
}

func TestAViewerGetsTheEncodingsThatItShowsAndOnlyTheyAreAskedForKeyframes(t *testing.T) {
	p := newPresentation(t)
	for _, c := range []struct {
		camera, screen track.Size
		asked, seen    []uint32
	}{
		{track.Off, track.Off, nil, nil},
		{track.Large, track.Large, []uint32{largeCamera, screen}, []uint32{largeCamera, screen}},
		{track.Small, track.Large, []uint32{smallCamera}, []uint32{smallCamera, screen}},
		{track.Small, track.Off, nil, []uint32{smallCamera}},
		{track.Large, track.Off, []uint32{largeCamera}, []uint32{largeCamera}},
	} {
		p.view(track.Camera, c.camera)
		p.view(track.Screen, c.screen)
		if asked, seen := p.play(); !slices.Equal(asked, c.asked) || !slices.Equal(seen, c.seen) {
			t.Errorf("%+v: asked %v, saw %v", c, asked, seen)
		}
	}
	if p.presenter.Leave(); len(p.viewer.down.claims)+len(p.viewer.down.subscriptions) > 0 {
		t.Error("the viewer keeps the streams of someone who has left")
	}
}

func TestAPauseNamesItsTrackAndEndsWhenThatIsTurnedOff(t *testing.T) {
	p := newPresentation(t)
	p.view(track.Camera, track.Large)
	p.view(track.Screen, track.Large)
	p.room.LimitVideo(NoVideo)
	p.play()
	p.view(track.Camera, track.Small)
	p.view(track.Screen, track.Off)
	if _, seen := p.play(); len(seen) > 0 || !maps.Equal(p.seen.paused, map[track.Source]bool{track.Camera: true, track.Screen: false}) {
		t.Errorf("saw %v, and paused are %v", seen, p.seen.paused)
	}
}

func TestRequestsForManyVideosFitTheirPackets(t *testing.T) {
	p := newPresentation(t)
	p.play()
	const apart = 17 // too far for one entry of a NACK
	for range 128 {
		for range apart {
			if p.seq++; p.seq%apart != 0 {
				for _, ssrc := range []uint32{largeCamera, smallCamera, screen, otherScreen} {
					p.publish(ssrc, false)
				}
			}
		}
	}
	p.room.Tick(p.now + 50*ms)
	asked := map[uint32]bool{}
	for _, nack := range packetsOf[*rtcp.TransportLayerNack](t, &p.asked) {
		asked[nack.MediaSSRC] = asked[nack.MediaSSRC] || len(nack.Nacks) > 100
	}
	if !asked[largeCamera] || !asked[otherScreen] || slices.ContainsFunc(p.asked.rtcp, func(b []byte) bool { return len(b) > wire.MaxPacket }) {
		t.Errorf("asked for %v in %d packets", asked, len(p.asked.rtcp))
	}
}

func TestAPublishersLimitIsWhatItsViewersCanTakeOfAllItsVideos(t *testing.T) {
	p := newPresentation(t)
	p.view(track.Camera, track.Large)
	p.view(track.Screen, track.Large)
	p.play()
	const usable = unit.Mbps
	allocator := &p.viewer.down.allocator
	allocator.Shed(p.now, allocate.Link{Usable: unit.Kbps})
	allocator.ShareOut(usable, bwe.FillShare)
	// The encodings that nobody watches neither lift the limit nor take from the others' shares.
	unwatched := p.presenter.up.streamOf(smallCamera).source.Demand() + p.presenter.up.streamOf(otherScreen).source.Demand()
	if got, want := p.presenter.up.limit(p.now), usable*bwe.FillShare+unwatched; unwatched == 0 || got < 0.99*want || got > 1.01*want {
		t.Errorf("the limit is %v, want %v", got, want)
	}
}
