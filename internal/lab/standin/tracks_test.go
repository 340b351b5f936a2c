package standin_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/track"
)

var (
	large  = endpoint.Stream{Track: track.Camera}
	small  = endpoint.Stream{Track: track.Camera, Encoding: 1}
	slides = endpoint.Stream{Track: track.Screen}
)

func withTwoEncodings() *lesson {
	both := media
	both.SmallBps = 300_000
	return newLessonOf(standin.Config{Media: both}, standin.Config{Media: both})
}

// slowBetween delays one stream, and leaves the others as they were.
func (l *lesson) slowBetween(stream endpoint.Stream, from, to, delay time.Duration) {
	usual := l.delay
	l.delay = func(sent time.Duration) time.Duration {
		if l.sending == stream && sent >= from && sent < to {
			return delay
		}
		return usual(sent)
	}
}

func TestTheSmallEncodingStandsInForLateFrames(t *testing.T) {
	l := withTwoEncodings()
	l.slowBetween(large, 12*time.Second, standin.Never, lost)
	l.script[5*time.Second] = func(now time.Duration) { l.tutor.RequestKeyframe(now, small) }
	tally := l.play()
	// Half of the time is shown at 1,200 kbit/s, and half at 300. Only the student's own video, which is never sent, is frozen.
	if all := tally.All(); all.Frames.Bad != 0 || tally.ShownLow.Value() != 0.5 || math.Abs(all.Kbps()-750) > 30 || tally.Frozen.Value() != 0.5 {
		t.Errorf("%+v, %v shown low, %v frozen", all, tally.ShownLow, tally.Frozen)
	}
	if tally.Keyframes != 0 || tally.KeyframeRequests != 0 {
		t.Errorf("the small encoding's keyframe counted: %d made, %d asked for", tally.Keyframes, tally.KeyframeRequests)
	}
}

func TestOnlyAFrameWithinATenthOfASecondStandsIn(t *testing.T) {
	l := withTwoEncodings()
	l.slowBetween(large, 0, standin.Never, lost)
	// Ten frames are held until the last of them is late. Two at each end have a neighbour 40 or 80 ms away.
	const from, to = 10 * time.Second, 10*time.Second + 400*ms
	l.slowBetween(small, from, to, standin.Deadline+ms)
	if tally := l.play(); tally.All().Frames.Bad != 6 || tally.ShownLow.Value() != 1 {
		t.Errorf("%+v, %v shown low", tally.All(), tally.ShownLow)
	}
}

func TestSmallTilesCountForLatenessAndNotForRate(t *testing.T) {
	both := media
	both.SmallBps = 300_000
	l := newLessonOf(standin.Config{Media: both, Screen: true}, standin.Config{Media: both, SpeakerTiles: true})
	l.slowBetween(large, 0, standin.Never, lost)
	if tally := l.play(); tally.All() != (standin.Counts{Frames: standin.Share{All: 500}}) || tally.ShownLow.All != 0 {
		t.Errorf("%+v, %v shown low", tally.All(), tally.ShownLow)
	}
}

func TestSpeakerTilesShowTheScreenOrElseTheTutor(t *testing.T) {
	for _, screen := range []bool{false, true} {
		var room standin.Room
		tutor := room.Add(standin.Config{Media: media, Tutor: true, Screen: screen})
		viewer, classmate := room.Add(standin.Config{Media: media, SpeakerTiles: true}), room.Add(standin.Config{Media: media})
		got := []track.Size{
			viewer.Size(tutor, track.Screen), viewer.Size(tutor, track.Camera), viewer.Size(classmate, track.Camera), classmate.Size(viewer, track.Camera),
		}
		want := []track.Size{track.Large, track.Large, track.Small, track.Large}
		if screen {
			want[1] = track.Small
		}
		if !slices.Equal(got, want) {
			t.Errorf("with a screen %v: %v", screen, got)
		}
	}
}

func withScreen() *lesson {
	return newLessonOf(standin.Config{Media: media, Screen: true, CameraOff: true}, standin.Config{Media: media})
}

func TestAScreenSendsAFrameASecondAndAPageEveryTen(t *testing.T) {
	l := withScreen()
	tally := l.play()
	sizes := map[int]int{}
	for _, frame := range l.frames[1:21] {
		sizes[len(slices.Concat(frame...))]++
	}
	if sizes[4000] != 18 || sizes[150_000] != 2 || len(slices.Concat(l.frames[0]...)) != 150_000 {
		t.Errorf("frames by size: %v", sizes)
	}
	// Two turns, and the join.
	if p := tally.Pages; len(p) != 3 || p[0] != transit || p[1] != transit || p[2] != transit || tally.All().Frames.All != 0 {
		t.Errorf("pages took %v; %+v", p, tally.All())
	}
}

func TestALostPageWaitsForALaterOneOrForTheEnd(t *testing.T) {
	const end = 22*time.Second + standin.Deadline
	for _, keyframeAt := range []time.Duration{19 * time.Second, end} {
		l := withScreen()
		l.slowBetween(slides, 0, 2*time.Second, lost)
		l.script[keyframeAt] = func(now time.Duration) { l.tutor.RequestKeyframe(now, slides) }
		pages := l.play().Pages
		seen := start + pages[2]
		if seen < keyframeAt || seen > min(end, keyframeAt+time.Second+transit) || pages[0] < seen-12*time.Second {
			t.Errorf("with a keyframe at %v, pages took %v", keyframeAt, pages)
		}
	}
}

func TestAScreenThatNeverReturnsIsAFailedResume(t *testing.T) {
	l := withScreen()
	l.move(10*time.Second, 11*time.Second)
	l.slowBetween(slides, 10*time.Second, standin.Never, lost)
	l.play()
	if resumes := l.student.Resumes(); len(resumes) != 1 || !resumes[0].Never {
		t.Errorf("%+v", resumes)
	}
}

func TestABrowsersKeyframesAreSmallerAtTheOpeningAndAtALowRate(t *testing.T) {
	browser := media
	browser.Browser, browser.KeyframeFactor, browser.FrameSpread = true, 9, 0
	l := newLessonOf(standin.Config{Media: browser}, standin.Config{Media: media})
	l.script[5*time.Second], l.script[15*time.Second] = l.requestKeyframe, l.requestKeyframe
	l.script[10*time.Second] = func(time.Duration) { l.tutor.SetTarget(track.Camera, 400_000) }
	l.play()
	var sizes []int
	for _, frame := range l.frames {
		if codec.VP8.StartsKeyframe(frame[0]) {
			sizes = append(sizes, int(math.Round(float64(len(slices.Concat(frame...)))/250))*250)
		}
	}
	// 9 frames at 550 kbit/s, 9 at 1,500, and 4.5 at 400.
	if want := []int{24_750, 67_500, 9000}; !slices.Equal(sizes, want) {
		t.Errorf("keyframes of %v bytes, want %v", sizes, want)
	}
}

func TestAChangeOfEncodingIsNoMoveAndHidesNone(t *testing.T) {
	for moves, want := range []time.Duration{time.Second, 2800 * ms} {
		l := withTwoEncodings()
		l.move(4*time.Second, 5*time.Second)
		l.delayBetween(6400*ms, 6800*ms, lost)
		l.slowBetween(small, 6200*ms, 6400*ms, lost) // so that the stall begins on the large encoding
		l.slowBetween(large, 6400*ms, standin.Never, lost)
		l.script[6800*ms] = func(now time.Duration) {
			if l.tutor.RequestKeyframe(now, small); moves > 0 {
				l.ssrc++
				l.tutor.Connect(l)
			}
		}
		l.play()
		if resumes := l.student.Resumes(); len(resumes) != 1 || resumes[0].Took < want || resumes[0].Took > want+100*ms {
			t.Errorf("with %d more moves: %+v", moves, resumes)
		}
	}
}
