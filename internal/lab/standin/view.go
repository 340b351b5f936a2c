package standin

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/client/paths"
	"github.com/brightbay/brightrelay/internal/track"
)

// joinGrace is how long a stream may take to start, once both people have begun
// to join, before its frames count as late. The wait is reported as join time.
const joinGrace = time.Second

// sameMoment is how far apart two encodings' frames may be captured, for one to stand in for the other.
const sameMoment = 100 * time.Millisecond

// lipSyncLasts is how long a picture still waits for a voice that has stopped.
const lipSyncLasts = 10 * time.Second

// view is what one person receives of another.
type view struct {
	viewer, publisher *Person

	large, small decoder         // of the camera; the second has no log if there is one encoding
	nearby       []smallFrame    // that may stand in for the frames being scored
	slides       *screenView     // or nil
	audio        []time.Duration // arrival times, in step with the publisher's frameLog
	to           paths.Listener  // the way to the publisher
	from         lossPath        // and from them
	transit      time.Duration   // usual time from a frame's send to a packet's arrival

	picture, sound  playback
	screen          playback      // the picture behind a jitter buffer
	screenHas       time.Duration // the send time of its newest frame
	largeShown      time.Duration // when it last took one of the large encoding
	largeCame       time.Duration // the last arrival of that encoding
	buffer          jitterBuffer
	voice           *soundBuffer // nil unless the viewer is a Browser
	framesSeen      Counts
	lateSpans       []Span
	pauses          pauses
	countFrom       time.Duration // send time of the first decodable frame
	firstAudioFrame time.Duration // send time of the first audio heard
}

// smallFrame is a decodable frame of the small encoding.
type smallFrame struct {
	decodedFrame
	overtaken bool
}

func newView(viewer, publisher *Person) *view {
	// Browsers count a gap as a freeze when it is above both of these.
	interval := publisher.camera.interval
	freeze := max(3*interval, interval+150*time.Millisecond)
	v := &view{
		viewer: viewer, publisher: publisher,
		large:     newDecoder(&publisher.camera.encoders[0].log),
		audio:     make([]time.Duration, len(publisher.microphone.log.ring)),
		countFrom: Never, firstAudioFrame: Never,
		picture: playback{freeze: freeze, off: &publisher.camera.off},
		screen:  playback{freeze: freeze, off: &publisher.camera.off},
		sound:   playback{freeze: tightDeadline, off: &publisher.microphone.quiet},
	}
	for _, e := range publisher.camera.encoders[1:] {
		v.small = newDecoder(&e.log)
	}
	if viewer.camera.media.Browser {
		v.voice = new(soundBuffer)
	}
	if publisher.screen != nil {
		v.slides = newScreenView(publisher.screen)
	}
	return v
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

func (v *view) receiveVideo(now time.Duration, s stamp, packet *endpoint.Packet) {
	d := &v.large
	if packet.Stream.Encoding > 0 {
		d = &v.small
	}
	if d == &v.large {
		v.largeCame = now
	}
	f := d.receive(now, s.frame, v.viewer.connections)
	if f == nil {
		return
	}
	sent := d.log.frame(s.frame)
	if packet.MissedAt != 0 {
		f.asked = true
		v.buffer.onRepair(now, packet.RTT)
	}
	if f.complete != 0 {
		covers := d == &v.small && v.hasCover(now)
		if !f.asked && !covers {
			v.buffer.onFrame(now - sent.at)
		}
		if f.shown = sent.at + max(v.buffer.delay(now), v.transit+v.from.bufferTarget()); covers {
			f.shown += coverLag
		}
		if v.voice != nil && now-v.voice.heardAt < lipSyncLasts {
			f.lipSync = v.voice.pictureLag
		}
	}
	v.timeRepair(now, sent.at, packet)
}

// hasCover reports whether the page has asked for one, or has made one because the relay sends both encodings.
func (v *view) hasCover(now time.Duration) bool {
	size, media := v.viewer.View(v.publisher, track.Camera), v.viewer.camera.media
	return size == track.Covered || size == track.Large && media.Browser && !media.NoWorker && now-v.largeCame < time.Second
}

func (v *view) receiveAudio(now time.Duration, s stamp, packet *endpoint.Packet) {
	log := &v.publisher.microphone.log
	v.sound.play(now, path{packet.SSRC, v.viewer.connections})
	if v.voice != nil {
		v.bufferSound(now, s.frame)
	}
	if !log.holds(s.frame) {
		return
	}
	sent, interval := log.frame(s.frame), v.publisher.microphone.interval
	if v.hear(now, s.frame) {
		v.timeRepair(now, sent.at, packet)
	}
	for _, distance := range sent.sound.Distances() {
		// The frame before a mute is too old to be copied.
		if n := s.frame - uint32(distance/interval); log.holds(n) && sent.at-log.frame(n).at < distance+interval {
			v.hear(now, n)
		}
	}
}

// bufferSound also takes a frame that is too late to be in the log.
func (v *view) bufferSound(now time.Duration, n uint32) {
	microphone, room := &v.publisher.microphone, v.viewer.room
	logged := min(max(n, microphone.log.settled), microphone.log.next-1)
	sent := microphone.log.frame(logged).at - time.Duration(logged-n)*microphone.interval
	withheld := v.voice.take(now, sent, v.from.bufferTarget(), !v.viewer.camera.media.NoWorker)
	if room.measured.contains(sent) {
		room.tally.Withheld.add(withheld)
	}
}

// hear reports whether a frame of audio is new.
func (v *view) hear(now time.Duration, n uint32) bool {
	arrived := &v.audio[v.publisher.microphone.log.slot(n)]
	if *arrived != 0 {
		return false
	}
	*arrived = now
	return true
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

func (v *view) decodeSmall(n uint32) {
	if f := v.small.decode(n); f.ready != Never {
		v.nearby = append(v.nearby, smallFrame{f, v.small.overtaken(n)})
	}
}

// standIn finds the small frame nearest to a capture time, and prefers one that was on time.
func (v *view) standIn(at time.Duration) (best *smallFrame) {
	v.nearby = slices.DeleteFunc(v.nearby, func(f smallFrame) bool { return f.at < at-sameMoment })
	distance := func(f *smallFrame) time.Duration {
		if f.delay() > Deadline {
			return (f.at - at).Abs() + 2*sameMoment
		}
		return (f.at - at).Abs()
	}
	for i := range v.nearby {
		if f := &v.nearby[i]; best == nil || distance(f) < distance(best) {
			best = f
		}
	}
	return best
}

// scoreFrame judges the largest encoding's frames, in the order of their sending.
func (v *view) scoreFrame(n uint32) {
	f := v.large.decode(n)
	sent, low, overtaken := f.at, false, f.ready == Never || v.large.overtaken(n)
	small := v.standIn(sent)
	if small != nil && !small.overtaken && v.screen.first != 0 {
		// The page does not wait for the deadline: it shows a small frame as soon as the large ones have stalled.
		if at := max(small.shown, v.largeShown+coverAfter); at < f.shown && small.at > v.screenHas {
			v.screen.play(at, small.path)
			v.screenHas = small.at
		}
	}
	if !overtaken {
		v.largeShown = f.shown
	}
	if small != nil && f.delay() > Deadline && (small.delay() <= Deadline || f.ready == Never) {
		f, low, overtaken = small.decodedFrame, true, small.overtaken
		small.bytes = 0 // they count once
	}
	if f.ready != Never {
		v.countFrom = min(v.countFrom, sent)
	}
	if !overtaken {
		v.picture.play(f.ready, f.path)
	}
	if !overtaken && f.at > v.screenHas { // it never steps back in time
		v.screen.play(f.shown, f.path)
		v.screenHas = f.at
	}
	if v.counted(v.countFrom).contains(sent) {
		v.count(sent, f, low)
	}
}

// count takes the frame that was shown for the one sent at some time.
func (v *view) count(sent time.Duration, f decodedFrame, low bool) {
	room, delay := v.viewer.room, f.delay()
	late := delay > Deadline
	v.framesSeen.Frames.add(late)
	room.tally.Streamed += v.publisher.camera.interval
	room.tally.Frames250.add(delay > tightDeadline)
	if v.publisher.tutor {
		room.tally.TutorFrames.add(late)
	}
	if f.ready != Never {
		room.tally.FrameDelay.add(delay)
		room.tally.ShownLate.add(max(delay, f.lipSync)+pipeline > Deadline)
	}
	if v.viewer.Size(v.publisher, track.Camera) == track.Large {
		v.framesSeen.Watched += v.publisher.camera.interval
		if f.ready != Never {
			v.framesSeen.VideoBytes += int64(f.bytes)
		}
		if !late {
			room.tally.ShownLow.add(low)
		}
	}

	wasLate := len(v.lateSpans) > 0 && v.lateSpans[len(v.lateSpans)-1].To == Never
	switch {
	case late && !wasLate:
		v.lateSpans = append(v.lateSpans, Span{sent, Never})
	case !late && wasLate:
		v.lateSpans[len(v.lateSpans)-1].To = f.ready
	}
	if room.OnFrame != nil {
		room.OnFrame(v.viewer, sent, late)
	}
}

// longestFreeze is the longest of the counted time that one freeze on screen took.
func (v *view) longestFreeze() (longest time.Duration) {
	counted := v.counted(v.countFrom)
	if v.screen.first == 0 {
		return v.screen.off.on(counted)
	}
	for _, s := range v.screen.stallsUntil(v.together().To) {
		longest = max(longest, counted.overlap(s.Span))
	}
	return longest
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
