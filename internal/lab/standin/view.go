package standin

import (
	"time"

	"github.com/brightbay/brightrelay/internal/endpoint"
)

// joinGrace is how long a stream may take to start, once both people have begun
// to join, before its frames count as late. The wait is reported as join time.
const joinGrace = time.Second

// view is what one person receives of another.
type view struct {
	viewer, publisher *Person

	frames  []receivedFrame // in step with the publisher's frameLog
	audio   []time.Duration // arrival times, likewise
	transit time.Duration   // usual time from a frame's send to a packet's arrival

	chainReady      time.Duration // when the last scored frame became decodable
	chainPath       path
	picture, sound  playback
	screen          playback // the picture behind a jitter buffer
	buffer          jitterBuffer
	framesSeen      Counts
	lateSpans       []Span
	pauses          []Span
	countFrom       time.Duration // send time of the first decodable frame
	firstAudioFrame time.Duration // send time of the first audio heard
}

// path tells apart the connections over which a stream has come. A decoder does
// not carry over from one to the next.
type path struct{ ssrc, connection uint32 }

type receivedFrame struct {
	complete time.Duration // zero until it is
	shown    time.Duration // when the jitter buffer would let it out
	path     path
	packets  uint16
	asked    bool // for one of its packets
}

func newView(viewer, publisher *Person) *view {
	// Browsers count a gap as a freeze when it is above both of these.
	interval := publisher.camera.interval
	freeze := max(3*interval, interval+150*time.Millisecond)
	return &view{
		viewer: viewer, publisher: publisher,
		frames:     make([]receivedFrame, len(publisher.camera.log.ring)),
		audio:      make([]time.Duration, len(publisher.microphone.log.ring)),
		chainReady: Never, countFrom: Never, firstAudioFrame: Never,
		picture: playback{freeze: freeze, off: &publisher.camera.off},
		screen:  playback{freeze: freeze, off: &publisher.camera.off},
		sound:   playback{freeze: tightDeadline, off: &publisher.microphone.off},
	}
}

// together is the time in which both people were in the lesson, or trying to be.
func (v *view) together() Span {
	a, b := v.viewer.present, v.publisher.present
	return Span{max(a.From, b.From), min(a.To, b.To)}
}

// counted is the send times that count, for a stream whose first played frame
// was sent at first. A frame counts only if it had time to arrive.
func (v *view) counted(first time.Duration) Span {
	together, measured := v.together(), v.viewer.room.measured
	from := max(together.From, min(first, together.From+joinGrace))
	return Span{max(from, measured.From), min(together.To-Deadline, measured.To)}
}

func (v *view) pathOf(packet *endpoint.Packet) path { return path{packet.SSRC, v.viewer.connections} }

func (v *view) receiveVideo(now time.Duration, s stamp, packet *endpoint.Packet) {
	log := &v.publisher.camera.log
	if !log.holds(s.frame) {
		return
	}
	sent, f := log.frame(s.frame), &v.frames[log.slot(s.frame)]
	if f.complete != 0 {
		return
	}
	if by := v.pathOf(packet); by != f.path {
		f.path, f.packets = by, 0
	}
	if packet.MissedAt != 0 {
		f.asked = true
		v.buffer.onRepair(now, packet.RTT)
	}
	if f.packets++; f.packets == sent.packets {
		f.complete = now
		if !f.asked {
			v.buffer.onFrame(now - sent.at)
		}
		f.shown = sent.at + v.buffer.delay(now)
	}
	v.timeRepair(now, sent.at, packet)
}

func (v *view) receiveAudio(now time.Duration, s stamp, packet *endpoint.Packet) {
	log := &v.publisher.microphone.log
	v.sound.play(now, v.pathOf(packet))
	if !log.holds(s.frame) || v.audio[log.slot(s.frame)] != 0 {
		return
	}
	v.audio[log.slot(s.frame)] = now
	v.timeRepair(now, log.frame(s.frame).at, packet)
}

// timeRepair measures a repair from when the lost packet would have arrived: after
// the usual transit, and before any packet that showed it to be missing.
func (v *view) timeRepair(now, sent time.Duration, packet *endpoint.Packet) {
	if !packet.Resent && packet.MissedAt == 0 {
		const smoothing = 16
		v.transit += (now - sent - v.transit) / smoothing
		return
	}
	due := min(sent+v.transit, now)
	if packet.MissedAt != 0 {
		due = min(due, packet.MissedAt)
	}
	if room := v.viewer.room; room.measured.contains(sent) {
		room.tally.RepairDelay.add(now - due)
	}
}

func (v *view) scoreAudio(n uint32) {
	log := &v.publisher.microphone.log
	sent, arrived := log.frame(n).at, v.audio[log.slot(n)]
	v.audio[log.slot(n)] = 0
	if arrived != 0 {
		v.firstAudioFrame = min(v.firstAudioFrame, sent)
	}
	if v.counted(v.firstAudioFrame).contains(sent) {
		v.viewer.room.tally.Audio.add(arrived == 0 || arrived-sent > tightDeadline)
	}
}

// scoreFrame judges frames in the order of their sending.
func (v *view) scoreFrame(n uint32) {
	log := &v.publisher.camera.log
	sent, f := log.frame(n), v.frames[log.slot(n)]
	v.frames[log.slot(n)] = receivedFrame{}
	switch {
	case f.complete != 0 && sent.key:
		v.chainReady, v.chainPath = f.complete, f.path
	case f.complete != 0 && f.path == v.chainPath:
		v.chainReady = max(v.chainReady, f.complete)
	default:
		v.chainReady = Never
	}
	if v.chainReady != Never {
		v.countFrom = min(v.countFrom, sent.at)
		if !v.overtaken(n) {
			v.picture.play(v.chainReady, f.path)
			v.screen.play(max(v.chainReady, f.shown), f.path)
		}
	}
	if v.counted(v.countFrom).contains(sent.at) {
		v.count(sent)
	}
}

// overtaken reports whether a later keyframe was ready first, so that a browser
// would never have shown frame n.
func (v *view) overtaken(n uint32) bool {
	log := &v.publisher.camera.log
	for n++; log.holds(n) && log.frame(n).at < v.chainReady; n++ {
		if complete := v.frames[log.slot(n)].complete; log.frame(n).key && complete != 0 && complete < v.chainReady {
			return true
		}
	}
	return false
}

func (v *view) count(sent *sentFrame) {
	room, delay := v.viewer.room, v.chainReady-sent.at
	late := delay > Deadline
	v.framesSeen.Frames.add(late)
	room.tally.Frames250.add(delay > tightDeadline)
	if v.publisher.tutor {
		room.tally.TutorFrames.add(late)
	}
	v.framesSeen.Watched += v.publisher.camera.interval
	if v.chainReady != Never {
		v.framesSeen.VideoBytes += int64(sent.bytes)
		room.tally.FrameDelay.add(delay)
	}

	wasLate := len(v.lateSpans) > 0 && v.lateSpans[len(v.lateSpans)-1].To == Never
	switch {
	case late && !wasLate:
		v.lateSpans = append(v.lateSpans, Span{sent.at, Never})
	case !late && wasLate:
		v.lateSpans[len(v.lateSpans)-1].To = v.chainReady
	}
	if room.OnFrame != nil {
		room.OnFrame(v.viewer, sent.at, late)
	}
}

// frozen is the share of the counted time that passed in freezes, in nanoseconds.
func (v *view) frozen(p *playback) Share {
	counted := v.counted(v.countFrom)
	all := int64(p.off.on(counted))
	if p.first == 0 {
		return Share{all, all}
	}
	var frozen time.Duration
	if p.first > v.together().From+joinGrace {
		frozen = p.off.on(counted.within(Span{0, p.first}))
	}
	for _, s := range p.stallsUntil(v.together().To) {
		frozen += counted.overlap(s.Span)
	}
	return Share{int64(frozen), all}
}
