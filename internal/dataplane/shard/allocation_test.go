//go:build linux

package shard

import (
	"runtime"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
)

// exchange is video and audio from one client, and feedback and NACKs from
// another, all without allocating.
type exchange struct {
	from, to   *client
	videoIndex uint64
	frame      [1000]byte
	rtcp       [udp.MaxDatagram]byte
	report     wire.ArrivalReport
	lost       [1]uint16
	resends    int
}

func (x *exchange) onRTP(h wire.RTP, packet []byte) {
	extensions, _ := wire.ParseExtensions(packet[:h.HeaderSize])
	if len(x.report.Arrivals) == 0 {
		x.report.Base = extensions.TransportSeq
	}
	arrival := udp.Now()
	if h.PayloadType == codec.VP8.PayloadType && h.Seq%20 == 2 {
		x.lost[0], arrival = h.Seq, 0
	} else if h.PayloadType == codec.VP8.RTXPayloadType && h.PaddingSize == 0 {
		x.resends++
	}
	x.report.Arrivals = append(x.report.Arrivals, arrival)
}

func (x *exchange) round(s *shard) {
	x.videoIndex++
	x.frame[0], x.frame[1] = 0x10, byte(min(1, x.videoIndex%100)) // a whole frame, now and then a keyframe
	video := x.from.answer.Sent[1]
	h := wire.RTP{Marker: true, PayloadType: codec.VP8.PayloadType, SSRC: video.SSRC, Timestamp: uint32(450 * x.videoIndex)}
	x.from.send(x.from.seal(h, x.videoIndex, x.frame[:]))
	x.from.speak()
	x.to.poll()
	if x.videoIndex%10 == 0 && len(x.report.Arrivals) > 0 {
		packet := wire.AppendNACK(x.rtcp[:0], 1, video.SSRC, x.lost[:])
		packet, _ = wire.AppendArrivalReport(packet, x.report)
		x.report.Count++
		x.report.Arrivals = x.report.Arrivals[:0]
		x.to.send(x.to.sender.SealRTCP(x.to.rig.outbox.Buffer(), packet))
	}
	udp.SleepUntil(udp.Now() + media.TickInterval)
	s.tick()
	s.flush()
	s.publish()
}

func TestPacketPathDoesNotAllocate(t *testing.T) {
	r := newRig(t, 1)
	x := &exchange{report: wire.ArrivalReport{Arrivals: make([]time.Duration, 0, 1000)}}
	x.from, x.to = r.pair(r.room(false))
	x.to.onRTP = x.onRTP
	x.from.handshake.Close()
	x.to.handshake.Close()

	// The core's windows grow to their working size at first, and again after a
	// stall, and the count covers the whole process. So one clean stretch decides.
	s := r.engine.shards[0]
	s.call(func() {
		var before, after runtime.MemStats
		for deadline := udp.Now() + patience; udp.Now() < deadline; {
			resends, audio := x.resends, x.to.audioReceived
			runtime.ReadMemStats(&before)
			for range 100 {
				x.round(s)
			}
			runtime.ReadMemStats(&after)
			if after.Mallocs == before.Mallocs && x.resends > resends && x.to.audioReceived > audio+50 {
				return
			}
		}
		t.Errorf("%d allocations in 100 ticks; %d resends in all", after.Mallocs-before.Mallocs, x.resends)
	})
}
