package bench

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/lab/witness"
	"github.com/brightbay/brightrelay/internal/track"
)

// streamStart finds the lowest-numbered packet of a video stream on one leg.
type streamStart struct {
	witness.Start
	ssrc     uint32
	keyframe bool
	appeal   *startAppeal // nil without witnesses
}

// add reports whether the stream now seems to start without a keyframe, at this packet.
func (s *streamStart) add(seq uint16, payload []byte) (wrong bool) {
	if !s.Add(seq) {
		return false
	}
	s.keyframe = codec.VP8.StartsKeyframe(payload)
	return !s.keyframe
}

// resumption is what a person keeps for the promise to resume.
type resumption struct {
	leg         *leg // that media last flowed on
	relay       string
	epoch       uint64
	connectedAt time.Duration
	faults      int
	faultEpoch  uint64            // the epoch that the last fault hit
	published   map[uint32]uint64 // the epoch in which each SSRC was this person's
	epochs      []seenStream      // by publisher's seat
	stale       int               // packets played after those of a later epoch
	reuse       reuse
}

// reuseFor is far longer than any packet is held, and shorter than half a cycle of numbers.
const reuseFor = 10 * time.Second

// reuse tells apart the packets of two epochs that one connection has served, which have the same SSRCs.
type reuse struct {
	until   time.Duration
	earlier uint64
	firsts  map[uint32]*uint16 // by SSRC, the later epoch's first number, once there is one
}

func (r *reuse) sent(now time.Duration, plain []byte) {
	if now >= r.until {
		return
	}
	if h, ok := wire.ParseRTP(plain); ok && r.firsts[h.SSRC] == nil {
		r.firsts[h.SSRC] = new(h.Seq)
	}
}

func (r *reuse) isEarlier(now time.Duration, packet *client.Packet) bool {
	if now >= r.until {
		return false
	}
	first, reused := r.firsts[packet.SSRC]
	return reused && (first == nil || int16(packet.Seq-*first) < 0)
}

// seenStream is the newest epoch of a publisher's that a person has played.
type seenStream struct {
	ssrcs []uint32 // known to be of that epoch
	epoch uint64
}

// fault notes that the relay which carries the person's room has begun to fail.
func (p *person) fault(at time.Duration) {
	if p.leg != nil && !p.left {
		p.standin.Fault(at)
		p.faults, p.faultEpoch = p.faults+1, p.epoch
	}
}

// resumed notes that media flows on another connection. A move that no event
// explains counts as a fault too, from the old relay's last packet: that is how
// faults in someone else's cluster, and takeovers that cascade, are timed.
func (p *person) resumed(relay string, epoch uint64) {
	if w := p.lesson.worker; p.leg != nil && epoch > p.epoch && p.faultEpoch != p.epoch && w.now >= w.measured.From {
		p.fault(p.lastSignOfLife())
	}
	p.relay, p.epoch, p.connectedAt = relay, epoch, p.lesson.worker.now
	for _, l := range slices.Backward(p.legs) {
		if !l.closed && l.flow.Relay() == relay {
			p.leg = l
			break
		}
	}
	if p.published == nil {
		p.published = map[uint32]uint64{}
	}
	p.reuse = reuse{firsts: map[uint32]*uint16{}}
	for _, ssrc := range track.SSRCs(p.leg.tracks) {
		if earlier, reused := p.published[ssrc]; reused {
			p.reuse.until, p.reuse.earlier, p.reuse.firsts[ssrc] = p.connectedAt+reuseFor, earlier, nil
		}
		p.published[ssrc] = epoch
	}
}

func (p *person) lastSignOfLife() time.Duration { return max(p.leg.tap.lastHeard, p.connectedAt) }

// noteSilence catches a relay that stopped for good, with no event to say so.
func (p *person) noteSilence() {
	if p.leg != nil && p.faultEpoch != p.epoch && p.lesson.worker.now-p.lastSignOfLife() > standin.ResumeLimit {
		p.fault(p.lastSignOfLife())
	}
}

// played counts a packet that came through an earlier relay than one played before it.
func (p *person) played(packet *client.Packet) {
	from := p.lesson.named(packet.Member)
	if from == nil {
		return
	}
	seen := &p.epochs[from.seat]
	if from.reuse.isEarlier(p.lesson.worker.now, packet) {
		if from.reuse.earlier < seen.epoch {
			p.stale++
		}
		return
	}
	if slices.Contains(seen.ssrcs, packet.SSRC) {
		return
	}
	switch epoch := from.published[packet.SSRC]; {
	case epoch < seen.epoch:
		p.stale++
		return
	case epoch > seen.epoch:
		*seen = seenStream{epoch: epoch}
	}
	seen.ssrcs = append(seen.ssrcs, packet.SSRC)
}

// judgeResumes is valid once the room has finished.
func (p *person) judgeResumes(promise *report.Promise) {
	if p.faults == 0 {
		return
	}
	promise.Exercised = true
	promise.Checked += uint64(p.faults)
	origin := p.lesson.worker.measured.From
	for _, resume := range p.standin.Resumes() {
		at := (resume.Fault - origin).Round(time.Millisecond)
		if resume.Never {
			promise.Violate("%s never resumed after the fault at %v", p, at)
		} else if resume.Took > standin.ResumeLimit {
			promise.Violate("%s resumed %v after the fault at %v", p, resume.Took.Round(time.Millisecond), at)
		}
	}
	for _, l := range p.legs {
		for _, start := range l.tap.starts {
			if promise.Checked++; !start.keyframe && !start.appeal.upheld() {
				promise.Violate("%s: SSRC %d starts at number %d, which does not start a keyframe", p, start.ssrc, start.Lowest)
			}
		}
	}
	if promise.Checked++; p.stale > 0 {
		promise.Violate("%s played %d packets of an old relay after those of a new one", p, p.stale)
	}
}
