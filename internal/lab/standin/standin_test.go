package standin_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	ms      = time.Millisecond
	start   = time.Second
	lost    = standin.Never
	transit = 40 * ms
	// A packet that is slower by exactly this was repaired.
	repairRTT = 200 * ms
)

// At 25 frames a second, the 20 s that are measured hold exactly 500 frames.
var (
	media    = standin.Media{VideoBps: 1_500_000, AudioBps: 64_000, FPS: 25, AudioPackets: 50, FrameSpread: 0.3, KeyframeFactor: 5}
	measured = standin.Span{From: 2 * time.Second, To: 22 * time.Second}
)

// lesson carries a tutor's packets to a student with scripted delays.
type lesson struct {
	room           standin.Room
	tutor, student *standin.Person
	ssrc           uint32
	delay          func(sent time.Duration) time.Duration
	script         map[time.Duration]func(now time.Duration)
	inFlight       map[time.Duration][]endpoint.Packet
	frames         [][][]byte
	inFrame        bool
	sending        endpoint.Stream // while delay is called
}

func newLesson() *lesson {
	return newLessonOf(standin.Config{Media: media}, standin.Config{Media: media})
}

func newLessonOf(tutor, student standin.Config) *lesson {
	tutor.Tutor, tutor.Seed = true, 1
	student.Seed, student.RecordDelivery = 2, true
	l := &lesson{
		delay:  func(time.Duration) time.Duration { return transit },
		script: map[time.Duration]func(time.Duration){}, inFlight: map[time.Duration][]endpoint.Packet{},
	}
	l.tutor = l.room.Add(tutor)
	l.student = l.room.Add(student)
	l.room.Measure(measured)
	l.tutor.Join(start)
	l.student.Join(start)
	l.tutor.Connect(l)
	l.student.Connect(nil)
	return l
}

func (l *lesson) send(now time.Duration, stream endpoint.Stream, payload []byte) {
	l.sending = stream
	at := now + l.delay(now)
	packet := endpoint.Packet{RTP: wire.RTP{SSRC: 2*l.ssrc + uint32(stream.Encoding)}, Stream: stream, Payload: bytes.Clone(payload), RTT: repairRTT}
	if at == now+transit+repairRTT {
		packet.MissedAt = now + transit
	}
	l.inFlight[at] = append(l.inFlight[at], packet)
}

func (l *lesson) WriteVideo(now time.Duration, stream endpoint.Stream, _ uint32, marker bool, payload []byte) {
	if !l.inFrame {
		l.frames = append(l.frames, nil)
	}
	l.frames[len(l.frames)-1], l.inFrame = append(l.frames[len(l.frames)-1], bytes.Clone(payload)), !marker
	l.send(now, stream, payload)
}

func (l *lesson) WriteAudio(now time.Duration, _ uint32, _ uint8, payload []byte) {
	l.send(now, endpoint.Stream{Track: track.Microphone}, payload)
}

func (l *lesson) requestKeyframe(now time.Duration) {
	l.tutor.RequestKeyframe(now, endpoint.Stream{Track: track.Camera})
}

// delayBetween gives another delay to what is sent between two times.
func (l *lesson) delayBetween(from, to, delay time.Duration) {
	usual := l.delay
	l.delay = func(sent time.Duration) time.Duration {
		if sent >= from && sent < to {
			return delay
		}
		return usual(sent)
	}
}

// move loses what is sent from the fault until both people are on new connections.
func (l *lesson) move(fault, back time.Duration) {
	l.delayBetween(fault, back, lost)
	l.script[fault] = l.student.Fault
	l.script[back] = func(time.Duration) {
		l.ssrc++
		l.tutor.Connect(l)
		l.student.Connect(nil)
	}
}

// play never ticks the student, so that only the tutor's media is scored.
func (l *lesson) play() *standin.Tally {
	end := measured.To + standin.Deadline
	for now := start; now < end; now += ms {
		if step := l.script[now]; step != nil {
			step(now)
		}
		l.tutor.Tick(now)
		for _, p := range l.inFlight[now] {
			l.student.Receive(now, &p)
		}
	}
	return l.room.Finish(end)
}

func TestCleanLinkScoresNothingLate(t *testing.T) {
	tally := newLesson().play()
	all := tally.All()
	if all.Frames != (standin.Share{All: 500}) || tally.Audio != (standin.Share{All: 1000}) || tally.TutorFrames != all.Frames {
		t.Errorf("frames %v, audio %v, tutor's %v", all.Frames, tally.Audio, tally.TutorFrames)
	}
	if math.Abs(all.Kbps()-1500) > 60 || tally.FrameDelay.Quantile(0.99) != transit {
		t.Errorf("%v kbit/s after %v", all.Kbps(), tally.FrameDelay.Quantile(0.99))
	}
}

func TestRateHoldsUnderConstantKeyframeRequests(t *testing.T) {
	l := newLesson()
	for at := start; at < measured.To+standin.Deadline; at += 50 * ms {
		l.script[at] = l.requestKeyframe
	}
	tally := l.play()
	if kbps := tally.All().Kbps(); math.Abs(kbps-1500) > 45 || tally.KeyframeRequests != 400 {
		t.Errorf("%v kbit/s, %d requests", kbps, tally.KeyframeRequests)
	}
	if tally.Keyframes < 66 || tally.Keyframes > 67 { // one each 300 ms
		t.Errorf("%d keyframes", tally.Keyframes)
	}
}

func TestRepeatedRequestMakesOneKeyframe(t *testing.T) {
	l := newLesson()
	for _, after := range []time.Duration{0, 40 * ms, 290 * ms} {
		l.script[5*time.Second+after] = l.requestKeyframe
	}
	l.play()
	keyframes := 0
	for _, frame := range l.frames {
		if codec.VP8.StartsKeyframe(frame[0]) {
			keyframes++
		}
	}
	if keyframes != 2 { // with the one at the start
		t.Errorf("%d keyframes", keyframes)
	}
}

func TestFramesAreValidVP8InEqualPackets(t *testing.T) {
	l := newLesson()
	l.play()
	for n, frame := range l.frames {
		for i, payload := range frame {
			var vp8 codecs.VP8Packet
			_, err := vp8.Unmarshal(payload)
			if err != nil || int(vp8.PictureID) != n || (vp8.S == 1) != (i == 0) || len(payload) > 1178 || len(payload)-len(frame[0]) > 1 {
				t.Fatalf("frame %d, packet %d of %d bytes: %v", n, i, len(payload), err)
			}
		}
	}
}

func TestLostFrameSpoilsAllUntilTheNextKeyframe(t *testing.T) {
	l := newLesson()
	l.delayBetween(10*time.Second, 10*time.Second+40*ms, lost)
	l.script[12*time.Second] = l.requestKeyframe
	tally := l.play()
	frozen := time.Duration(tally.Frozen.Bad) - 20*time.Second // the tutor never sees the student
	if late := tally.All().Frames.Bad; late != 50 || tally.Audio.Bad != 2 || frozen != 2040*ms {
		t.Errorf("%d frames late, %d audio packets, frozen for %v", late, tally.Audio.Bad, frozen)
	}
	if recovery := standin.Recovery([]*standin.Person{l.student}, 11*time.Second); recovery < 1040*ms || recovery > 1080*ms {
		t.Errorf("recovered after %v", recovery)
	}
}

func TestSlowFrameHoldsUpThoseBehindIt(t *testing.T) {
	l := newLesson()
	l.delayBetween(10*time.Second, 10*time.Second+40*ms, 600*ms)
	tally := l.play()
	if late := tally.All().Frames.Bad; late != 3 || tally.Frames250.Bad != 9 {
		t.Errorf("%d late, %d at 250 ms", late, tally.Frames250.Bad)
	}
}

func TestJitterBufferHidesARepairOnceItHasSeenAFew(t *testing.T) {
	l := newLesson()
	for at := 4 * time.Second; at < 20*time.Second; at += 2 * time.Second {
		l.delayBetween(at, at+40*ms, transit+repairRTT)
	}
	tally := l.play()
	unseen := int64(20 * time.Second) // the tutor never sees the student
	if frozen, onScreen := tally.Frozen.Bad-unseen, tally.FrozenOnScreen.Bad-unseen; frozen != int64(8*240*ms) || onScreen > frozen/4 {
		t.Errorf("frozen for %v, and %v on screen", time.Duration(frozen), time.Duration(onScreen))
	}
}

func TestStreamThatNeverStartsIsLateAndFrozenThroughout(t *testing.T) {
	l := newLesson()
	l.tutor.Connect(nil)
	if tally := l.play(); tally.All().Frames.Value() != 1 || tally.Audio.Value() != 1 || tally.Frozen.Value() != 1 {
		t.Errorf("%+v", tally)
	}
}

func TestDecoderDoesNotCarryOverToANewConnection(t *testing.T) {
	l := newLesson()
	l.script[12*time.Second+transit] = func(time.Duration) { l.student.Connect(nil) }
	if late := l.play().All().Frames.Bad; late != 250 {
		t.Errorf("%d late", late)
	}
}

func TestResumeRunsFromTheFaultToPictureAndSound(t *testing.T) {
	l := newLesson()
	l.move(4*time.Second, 5*time.Second)
	l.script[8*time.Second] = l.student.Fault // interrupts nothing
	l.move(15*time.Second, lost)
	l.play()
	resumes := l.student.Resumes()
	if len(resumes) != 2 || resumes[0].Never || resumes[0].Took < 1040*ms || resumes[0].Took > 1080*ms || !resumes[1].Never {
		t.Errorf("%+v", resumes)
	}
}

func TestStallIsChargedOnlyToTheFaultThatCausedIt(t *testing.T) {
	l := newLesson()
	l.move(4*time.Second, 5*time.Second)
	l.move(12*time.Second, 13*time.Second)
	l.delayBetween(11*time.Second, 12*time.Second, lost) // the stream had just stalled anyway
	l.play()
	resumes := l.student.Resumes()
	if len(resumes) != 2 || resumes[0].Took > 1080*ms || resumes[1].Took > 1080*ms {
		t.Errorf("%+v", resumes)
	}
}

func TestALongFreezeAfterResumingIsNotChargedToTheEarlierFault(t *testing.T) {
	l := newLesson()
	l.move(4*time.Second, 5*time.Second)
	l.move(12*time.Second, 13*time.Second)
	l.delayBetween(9*time.Second, 12*time.Second, lost)
	l.play()
	resumes := l.student.Resumes()
	if len(resumes) != 2 || resumes[0].Took > 1080*ms || resumes[1].Took > 1080*ms {
		t.Errorf("%+v", resumes)
	}
}

func TestMoveThatComesLongAfterAFaultIsChargedToIt(t *testing.T) {
	l := newLesson()
	l.move(8*time.Second, 9*time.Second)
	l.script[4*time.Second], l.script[8*time.Second] = l.student.Fault, nil
	l.play()
	if resumes := l.student.Resumes(); len(resumes) != 1 || resumes[0].Took < 5*time.Second {
		t.Errorf("%+v", resumes)
	}
}

func TestMuteIsChargedToNoFaultAndHidesNone(t *testing.T) {
	l := newLesson()
	l.script[3*time.Second] = func(now time.Duration) { l.tutor.Mute(now, 6*time.Second) }
	l.move(4*time.Second, 5*time.Second)
	l.move(15*time.Second, 19*time.Second)
	l.play()
	if resumes := l.student.Resumes(); len(resumes) != 1 || resumes[0].Fault != 15*time.Second || resumes[0].Took < 4*time.Second {
		t.Errorf("%+v", resumes)
	}
}

func TestFairnessIsJainsIndex(t *testing.T) {
	some, none := standin.Counts{VideoBytes: 1000, Watched: time.Second}, standin.Counts{Watched: time.Second}
	tally := standin.Tally{Viewers: []standin.Counts{some, some, some, none}}
	if tally.Fairness() != 0.75 {
		t.Errorf("fairness %v", tally.Fairness())
	}
}

func TestRateFloorIsTheWorstSecondAfterATime(t *testing.T) {
	l := newLesson()
	l.delayBetween(5*time.Second, 6*time.Second, lost)
	l.delayBetween(10*time.Second, 10*time.Second+500*ms, lost)
	l.play()
	if floor := standin.RateFloor([]*standin.Person{l.student}, 7*time.Second); floor < 0.4 || floor > 0.55 {
		t.Errorf("floor %v", floor)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0x5a, 0xd1, 0, 0, 0, 0, 0}, true)
	f.Fuzz(func(t *testing.T, payload []byte, video bool) {
		l := newLesson()
		l.tutor.Tick(2 * time.Second)
		stream := endpoint.Stream{Track: track.Microphone}
		if video {
			stream.Track = track.Camera
		}
		l.student.Receive(2*time.Second, &endpoint.Packet{Payload: payload, Stream: stream})
		if frames := l.room.Finish(3 * time.Second).All().Frames; frames.Bad > frames.All {
			t.Errorf("%+v", frames)
		}
	})
}
