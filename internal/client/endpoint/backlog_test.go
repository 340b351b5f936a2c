package endpoint_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/track"
)

// speaker sends a packet of each track every 20 ms, and their reports every second. Unless live, it is heard by a recorder.
type speaker struct {
	camera, live bool
	captures     bool // its sound has capture times, as Chromium's does
	steady       bool // it says that its timestamps never stand still
	reportsEvery int  // packets, if not 50
}

// withCaptureTime takes a bare header.
func withCaptureTime(header []byte, at time.Duration) []byte {
	header[0] |= 0x10
	return append(binary.BigEndian.AppendUint64(append(header, 0xbe, 0xde, 0, 3, wire.ExtensionCaptureTime<<4|7), wire.NTP(at)), 0, 0, 0)
}

func (s speaker) send(r *rig, n int, sent, stamped time.Duration) {
	send := func(h wire.RTP, rate int64, timed bool, payload []byte) {
		h.Seq, h.Timestamp = uint16(n), wire.Ticks(stamped, rate)
		header := wire.AppendRTPHeader(nil, h)
		if timed {
			header = wire.AppendAbsSendTime(header, sent+50*time.Second) // it wraps at 64 s
		} else if s.captures && n%50 == 0 {
			header = withCaptureTime(header, sent)
		}
		if r.ReceiveRTP(r.now, append(header, payload...)); (n+1)%cmp.Or(s.reportsEvery, 50) == 0 {
			r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: h.SSRC, NTP: wire.NTP(sent), Timestamp: h.Timestamp}))
		}
	}
	send(wire.RTP{PayloadType: 111, SSRC: other.Audio}, 48_000, false, opusFrame(n))
	if s.camera {
		send(wire.RTP{PayloadType: 96, SSRC: other.Video, Marker: true}, 90_000, true, keyStart)
	}
}

// delay gives a packet's, by how long after the trouble began it was sent.
type delay func(since time.Duration) time.Duration

func standingQueue(since time.Duration) time.Duration { return min(3500*ms, 9500*ms-since) }
func growingQueue(since time.Duration) time.Duration  { return min(since/5, 15*time.Second-since) }

// wantDatedThrough begins the trouble at each phase of the clock's memory.
func (s speaker) wantDatedThrough(t testing.TB, trouble delay) {
	const steps = 1300
	within := map[track.Source]time.Duration{track.Microphone: 10 * ms, track.Camera: 50 * ms}
	for began := 7 * time.Second; began < 9*time.Second; began += 300 * ms {
		r, got := assemblingAs(t, endpoint.Config{Records: !s.live})
		r.follow(endpoint.Timing{SteadySound: s.steady})
		start := r.now
		sentAt := func(n int) time.Duration { return start + time.Duration(n)*20*ms }
		for n := range steps {
			arrives := sentAt(n)
			if arrives >= began {
				arrives += max(0, trouble(arrives-began))
			}
			r.wait(arrives - r.now)
			s.send(r, n, sentAt(n), sentAt(n))
		}
		count := map[track.Source]int{track.Microphone: -1} // sound is dated by its first sample
		for _, f := range *got {
			taken := sentAt(count[f.Stream.Track])
			if count[f.Stream.Track]++; (f.Captured - taken).Abs() > within[f.Stream.Track] {
				t.Fatalf("with trouble from %v, the %s of %v is dated %v", began, f.Stream.Track, taken, f.Captured)
			}
		}
		if count[track.Microphone] != steps-1 || s.camera && count[track.Camera] != steps {
			t.Fatalf("with trouble from %v, these frames came: %v", began, count)
		}
	}
}

func TestWhatALinkHeldForSecondsKeepsItsCaptureTimes(t *testing.T) {
	all := []speaker{{camera: true}, {camera: true, live: true}, {}, {live: true}}
	for name, c := range map[string]struct {
		speakers []speaker
		trouble  delay
	}{
		"a stall":          {all, func(since time.Duration) time.Duration { return 3500*ms - since }},
		"a long stall":     {all, func(since time.Duration) time.Duration { return 9*time.Second - since }},
		"a slow recovery":  {all[:3], func(since time.Duration) time.Duration { return 3500*ms - since/2 }},
		"a standing queue": {all[:2], standingQueue},
		"a growing queue":  {all[:2], growingQueue},
	} {
		for _, s := range append([]speaker{{captures: true}, {captures: true, live: true}, {captures: true, camera: true}, {steady: true, live: true}, {steady: true, live: true, reportsEvery: 250}}, c.speakers...) {
			t.Run(fmt.Sprintf("%s %+v", name, s), func(t *testing.T) { s.wantDatedThrough(t, c.trouble) })
		}
	}
}

func TestSoundWithNoVideoKeepsItsCaptureTimesInALastingQueue(t *testing.T) {
	for _, s := range []speaker{{}, {reportsEvery: 250}} {
		s.wantDatedThrough(t, standingQueue)
		s.wantDatedThrough(t, growingQueue)
	}
}

func TestSteadySoundNeedsNoReportToBeDatedThroughAQueue(t *testing.T) {
	speaker{steady: true, live: true, reportsEvery: 500}.wantDatedThrough(t, standingQueue)
}

// Its publisher has not said that its sound is steady.
func TestLiveSoundWithNoVideoKeepsItsCaptureTimesInAStandingQueue(t *testing.T) {
	const stall, before = 3500 * ms, 300
	r, got := assembling(t)
	start, latest := r.now, time.Duration(0)
	for n := range before + 200 {
		if r.wait(20 * ms); n == before {
			r.wait(stall)
		}
		speaker{}.send(r, n, start+time.Duration(n)*20*ms, start+time.Duration(n)*20*ms)
	}
	for n, f := range *got {
		latest = max(latest, f.Captured-start-time.Duration(n)*20*ms)
	}
	knownbug.Over(t, "stalled-speech-not-exported", "its lateness", latest, 10*ms, stall)
}

// A machine that sleeps loses samples, whatever its page has said.
func TestTheNextReportEndsASteadySoundsWrongDates(t *testing.T) {
	const before, reported = 210, 250
	r, got := assembling(t)
	r.follow(endpoint.Timing{SteadySound: true})
	for n := range reported + 50 {
		if r.wait(20 * ms); n == before {
			r.wait(5 * time.Second)
		}
		speaker{}.send(r, n, r.now, time.Duration(n)*20*ms)
		if late := (*got)[len(*got)-1].Captured + 20*ms - r.now; n >= reported && late.Abs() > ms {
			t.Fatalf("frame %d is dated %v late", n, late)
		}
	}
}

// The relay repeats the last report meanwhile, by which the timestamps have run on.
func TestARecorderDatesWordsAfterAMuteByTheNextReport(t *testing.T) {
	const before, after = 200, 400
	for _, pause := range []time.Duration{1200 * ms, 5 * time.Second} {
		r, got := assemblingAs(t, endpoint.Config{Records: true})
		var said []time.Duration
		for n := range before + after {
			if r.wait(20 * ms); n == before {
				r.wait(pause)
			}
			said = append(said, r.now)
			speaker{reportsEvery: 150}.send(r, n, r.now, time.Duration(n)*20*ms)
			if n == before+10 {
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Audio, NTP: wire.NTP(r.now), Timestamp: wire.Ticks(r.now-said[0], 48_000)}))
			}
		}
		if len(*got) != len(said) {
			t.Fatalf("%d frames came", len(*got))
		}
		for n, f := range *got {
			if late := f.Captured + 20*ms - said[n]; late.Abs() > ms {
				t.Fatalf("after a mute of %v, frame %d is dated %v late", pause, n, late)
			}
		}
	}
}

func TestTimestampsThatStoodStillInAPauseAreNoBacklog(t *testing.T) {
	const before, after = 200, 16
	r, got := assembling(t)
	var resumed time.Duration
	for n := range before + after {
		if r.wait(20 * ms); n == before {
			r.wait(5 * time.Second)
			resumed = r.now
		}
		speaker{}.send(r, n, r.now, time.Duration(n)*20*ms)
	}
	if len(*got) != before+after {
		t.Fatalf("%d frames came", len(*got))
	}
	if early := resumed - 20*ms - (*got)[before].Captured; early.Abs() > ms {
		t.Errorf("the first word after the pause is dated %v early", early)
	}
}

func TestAQueueInAPauseOfSpeechIsNotTakenForACamerasLeap(t *testing.T) {
	const from, rise = 330, 120 * ms
	for queued, want := range map[bool]time.Duration{true: 0, false: rise} {
		r, got := assembling(t)
		start := r.now
		for n := range from + 50 {
			if r.wait(20 * ms); n == from {
				r.wait(rise)
			}
			stamped, sent := start+time.Duration(n+1)*20*ms, r.now
			if queued {
				sent = stamped
			}
			if n < from-20 || n%20 == 0 {
				h := wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(len(*got) - n), Timestamp: wire.Ticks(sent, 48_000)}
				r.ReceiveRTP(r.now, append(wire.AppendRTPHeader(nil, h), opusFrame(n)...))
			}
			h := wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: wire.Ticks(stamped, 90_000), Marker: true}
			r.ReceiveRTP(r.now, append(wire.AppendAbsSendTime(timedPicture(h, 0, 0), sent), keyStart...))
		}
		if guess := (*got)[len(*got)-1].Correction.By; (guess - want).Abs() > ms {
			t.Errorf("with a queue %t, the last pictures would be moved by %v", queued, guess)
		}
	}
}

// A program may play what it gets at once.
func TestLiveSoundHardlyWaitsToBeDated(t *testing.T) {
	const before = 200
	for name, c := range map[string]struct{ pause, every, mostWait time.Duration }{
		"timestamps stood still in a short mute": {1500 * ms, 20 * ms, 60 * ms},
		"and in a long one":                      {5 * time.Second, 20 * ms, 60 * ms},
		"a slow recovery":                        {5 * time.Second, 16 * ms, 80 * ms},
		"a quick one":                            {5 * time.Second, 5 * ms, 600 * ms},
	} {
		r, got := assembling(t)
		var longest time.Duration
		for n := range before + 250 {
			if n < before {
				r.wait(20 * ms)
			} else if r.wait(c.every); n == before {
				r.wait(c.pause)
			}
			speaker{}.send(r, n, r.now, time.Duration(n)*20*ms)
			longest = max(longest, time.Duration(n+1-len(*got))*c.every)
		}
		if longest > c.mostWait {
			t.Errorf("%s: sound waited %v", name, longest)
		}
	}
}

func TestSoundThatWaitsToBeDatedOutlastsItsTrackAndItsConnection(t *testing.T) {
	const before, held = 200, 250
	for name, end := range map[string]func(*rig){
		"track":      func(r *rig) { r.Forget(other.tracks()...) },
		"connection": (*rig).Flush,
	} {
		r, got := assembling(t)
		for n := range before + held {
			if n < before {
				r.wait(20 * ms)
			} else if n == before {
				r.wait(held * 20 * ms)
			}
			speaker{}.send(r, n, time.Duration(n)*20*ms, time.Duration(n)*20*ms)
		}
		if end(r); len(*got) != before+held {
			t.Errorf("%d frames of %d came before the end of the %s", len(*got), before+held, name)
		}
	}
}
