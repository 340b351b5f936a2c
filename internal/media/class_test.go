package media

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// member publishes the usual media, and reports all that it is sent but for every lossEvery-th packet.
type member struct {
	peer         *Peer
	now          *time.Duration
	ssrc         uint32 // of its audio, and the next of its video
	video, audio uint16
	lossEvery    int
	report       wire.ArrivalReport
	received     int
}

func (m *member) SendRTP([]byte, []byte, uint64, time.Duration) {
	arrival := *m.now
	if m.received++; m.lossEvery > 0 && m.received%m.lossEvery == 0 {
		arrival = 0
	}
	m.report.Arrivals = append(m.report.Arrivals, arrival)
}

func (*member) SendRTCP([]byte)                       {}
func (*member) VideoPaused(*Peer, track.Source, bool) {}
func (*member) SmallOffsetChanged(uint32)             {}
func (*member) NeedsChanged(track.Needs)              {}
func (*member) Desynced()                             {}

func (m *member) step(tick int, buffer []byte) {
	const ticksPerFrame, ticksPerAudio, ticksPerReport, ticksPerKeyframe = 6, 4, 12, 600
	h := wire.RTP{
		PayloadType: codec.VP8.PayloadType, SSRC: m.ssrc + 1, Seq: m.video,
		Timestamp: uint32(tick / ticksPerFrame), Marker: tick%ticksPerFrame == ticksPerFrame-1,
	}
	packet := append(wire.AppendAbsSendTime(wire.AppendRTPHeader(buffer, h), *m.now), 0x10, 1)
	if m.video++; tick%ticksPerKeyframe == 0 {
		packet[len(packet)-1] = 0
	}
	m.peer.ReceiveRTP(*m.now, packet[:1000])
	if tick%ticksPerAudio == 0 {
		h = wire.RTP{PayloadType: codec.Opus.PayloadType, SSRC: m.ssrc, Seq: m.audio}
		m.audio++
		m.peer.ReceiveRTP(*m.now, wire.AppendAbsSendTime(wire.AppendRTPHeader(buffer, h), *m.now)[:180])
	}
	if r := &m.report; tick%ticksPerReport == 0 && len(r.Arrivals) > 0 {
		packet, _ = wire.AppendArrivalReport(buffer, *r)
		m.peer.ReceiveRTCP(*m.now, packet)
		r.Base, r.Arrivals = r.Base+uint16(len(r.Arrivals)), r.Arrivals[:0]
	}
}

// classes is some rooms of one size on one Core.
type classes struct {
	core    *Core
	rooms   []*Room
	members []*member
	now     time.Duration
	ticks   int
	buffer  []byte
}

func newClasses(rooms, size, lossEvery int) *classes {
	c := &classes{core: NewCore(1), now: time.Minute, buffer: make([]byte, 0, wire.MaxPacket)}
	for range rooms {
		room := c.core.NewRoom(DefaultBudget)
		c.rooms = append(c.rooms, room)
		for i := range size {
			m := &member{now: &c.now, lossEvery: lossEvery, ssrc: uint32(4 * (i + 1))}
			m.peer = room.Join(c.now, PeerConfig{Tracks: plainTracks(m.ssrc), Output: m})
			for _, other := range c.members[len(c.members)-i:] {
				m.peer.viewAll(c.now, other.peer)
				other.peer.viewAll(c.now, m.peer)
			}
			c.members = append(c.members, m)
		}
	}
	c.play(5 * time.Second) // until the buffers have grown
	return c
}

func (c *classes) play(d time.Duration) {
	for end := c.now + d; c.now < end; c.ticks++ {
		c.now += TickInterval
		for _, m := range c.members {
			m.step(c.ticks, c.buffer)
		}
		for _, room := range c.rooms {
			room.Tick(c.now)
		}
	}
}

func TestAClassThatReportsLossCausesNoAllocation(t *testing.T) {
	c := newClasses(1, 4, 50)
	allocations := testing.AllocsPerRun(5, func() { c.play(time.Second) })
	if stats := c.members[0].peer.Stats(); allocations != 0 || stats.Resends == 0 {
		t.Errorf("%v allocations a second: %+v", allocations, stats)
	}
}

func BenchmarkClasses(b *testing.B) {
	const streams = 600
	for _, size := range []int{2, 6} {
		for _, lossEvery := range []int{0, 50} {
			b.Run(fmt.Sprintf("size=%d/lossEvery=%d", size, lossEvery), func(b *testing.B) {
				c := newClasses(streams/size/(size-1), size, lossEvery)
				for _, m := range c.members {
					m.received = 0
				}
				for b.Loop() {
					c.play(time.Second)
				}
				var packets int
				for _, m := range c.members {
					packets += m.received
				}
				b.ReportMetric(float64(b.Elapsed())/float64(packets), "ns/packet")
			})
		}
	}
}
