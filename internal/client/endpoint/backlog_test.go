package endpoint_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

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

// passOnLastReport moves it on to the present, as a relay does.
func passOnLastReport(from, to *rig) {
	for _, sent := range slices.Backward(from.rtcp) {
		if report, ok := sent.packet.(*rtcp.SenderReport); ok {
			held := from.now - sent.at
			to.ReceiveRTCP(to.now, wire.AppendSenderReport(nil, wire.SenderReport{
				SSRC: report.SSRC, NTP: report.NTPTime + wire.NTP(held), Timestamp: report.RTPTime + wire.Ticks(held, 48_000),
			}))
			return
		}
	}
}

func noDelay(time.Duration) time.Duration { return 0 }

func lasting(d time.Duration) delay { return func(time.Duration) time.Duration { return d } }

// program publishes by the Go client, and has said nothing of its timestamps. Its reports arrive as a relay passes them on, or not at all.
type program struct{ muted, unwritten, queued delay }

// worstDate is how far off a frame is dated at most, if the delays begin at some time.
func (c program) worstDate(t *testing.T, began time.Duration, records, reports, camera bool) (worst time.Duration) {
	publisher := newRig(t, endpoint.Config{Tracks: other.tracks(), StampsSound: true})
	r, got := assemblingAs(t, endpoint.Config{Records: records})
	var taken, shot []time.Duration
	for n := range 1000 {
		stamped := time.Second + time.Duration(n)*20*ms
		by := func(d delay) time.Duration {
			if stamped < began {
				return 0
			}
			return max(0, d(stamped-began))
		}
		taken = append(taken, stamped+by(c.muted))
		written := taken[n] + by(c.unwritten)
		publisher.WriteAudio(written, wire.Ticks(stamped, 48_000), 30, opusFrame(n))
		packet, _ := publisher.rtp[n].packet.Marshal()
		for next := time.Second + time.Duration(len(shot))*40*ms; camera && next <= written; next += 40 * ms {
			r.wait(next - r.now)
			h := wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(len(shot)), Timestamp: wire.Ticks(next, 90_000), Marker: true}
			r.ReceiveRTP(r.now, append(wire.AppendAbsSendTime(wire.AppendRTPHeader(nil, h), next), keyStart...))
			if shot = append(shot, next); reports && len(shot)%25 == 3 {
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: h.SSRC, NTP: wire.NTP(next), Timestamp: h.Timestamp}))
				publisher.now = next
				passOnLastReport(publisher, r)
			}
		}
		r.wait(written + by(c.queued) - r.now)
		r.ReceiveRTP(r.now, packet)
		if publisher.now = written; reports && n%50 == 5 {
			passOnLastReport(publisher, r)
		}
		publisher.Tick(written)
	}
	if r.Flush(); len(*got) != len(taken)+len(shot) {
		t.Fatalf("%d frames came", len(*got))
	}
	for _, f := range *got {
		if f.Stream.Track == track.Camera {
			worst, shot = max(worst, (f.Captured-shot[0]).Abs()), shot[1:]
		} else {
			worst, taken = max(worst, (f.Captured+20*ms-taken[0]).Abs()), taken[1:]
		}
	}
	return worst
}

func TestAProgramsSoundIsDatedAtOnceThroughQueuesMutesAndItsOwnStalls(t *testing.T) {
	t.Parallel()
	stall := func(d time.Duration) delay { return func(since time.Duration) time.Duration { return d - since } }
	chunks := func(since time.Duration) time.Duration { return min(480*ms-since%(500*ms), 10*time.Second-since) }
	for name, c := range map[string]program{
		"a standing queue":        {noDelay, noDelay, standingQueue},
		"a growing queue":         {noDelay, noDelay, growingQueue},
		"a stalled link":          {noDelay, noDelay, stall(3500 * ms)},
		"a pause for breath":      {lasting(300 * ms), noDelay, noDelay},
		"a brief mute":            {lasting(700 * ms), noDelay, noDelay},
		"a brief mute in a queue": {lasting(700 * ms), noDelay, standingQueue},
		"mute upon mute":          {func(since time.Duration) time.Duration { return 400*ms + since.Truncate(time.Second)*2/5 }, noDelay, noDelay},
		"a brief stall":           {noDelay, stall(600 * ms), noDelay},
		"writes in chunks":        {noDelay, chunks, noDelay},
		"a short mute":            {lasting(1200 * ms), noDelay, noDelay},
		"a long mute":             {lasting(5 * time.Second), noDelay, noDelay},
		"a mute, then a queue":    {lasting(1200 * ms), noDelay, standingQueue},
		"a short stall":           {noDelay, stall(1200 * ms), noDelay},
		"a long stall":            {noDelay, stall(5 * time.Second), noDelay},
	} {
		c.wantDated(t, name, false)
	}
}

// wantDated begins the delays at each phase of the reports and of the clock's memory.
func (c program) wantDated(t *testing.T, name string, onlyRecords bool) {
	for began := 7 * time.Second; began < 9*time.Second; began += 300 * ms {
		for _, way := range []struct{ records, reports, camera bool }{
			{true, false, false}, {true, true, false}, {true, true, true}, {false, false, false}, {false, true, false}, {false, true, true},
		} {
			if onlyRecords && !way.records || way.camera && c.queued(time.Second) > 0 { // that camera shares no queue
				continue
			}
			if off := c.worstDate(t, began, way.records, way.reports, way.camera); off > 10*ms {
				t.Errorf("%s from %v, %+v: a frame is dated %v off", name, began, way, off)
			}
		}
	}
}

func TestAProgramsSoundIsDatedAfterTheShortestMute(t *testing.T) {
	t.Parallel()
	for mute := 40 * ms; mute <= 200*ms; mute += 80 * ms {
		program{lasting(mute), noDelay, noDelay}.wantDated(t, fmt.Sprint("a mute of ", mute), false)
		program{noDelay, func(since time.Duration) time.Duration { return mute - since }, noDelay}.wantDated(t, fmt.Sprint("a stall of ", mute), false)
	}
}

// It stalls, writes some frames, and stalls again. A listener waits 600 ms at most.
func TestAProgramsSoundIsDatedThroughAHaltingCatchUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ stall, written, halt time.Duration }{
		{900 * ms, 200 * ms, 350 * ms}, {900 * ms, 20 * ms, 350 * ms}, {150 * ms, 60 * ms, 100 * ms},
		{3 * time.Second, time.Second, 500 * ms}, {900 * ms, 200 * ms, 1500 * ms},
	} {
		halting := func(since time.Duration) time.Duration {
			if since < c.written {
				return c.stall - since
			}
			return c.stall + c.halt - since
		}
		program{noDelay, halting, noDelay}.wantDated(t, fmt.Sprint(c), c.halt > 600*ms)
	}
}

func TestAProgramsSoundIsDatedThroughASlowCatchUpAndALongHalt(t *testing.T) {
	for name, unwritten := range map[string]delay{
		"slow": func(since time.Duration) time.Duration { return 1500*ms - since/21 }, // by writing 5% faster
		"halt": func(since time.Duration) time.Duration {
			if since < 200*ms {
				return 900*ms - since
			}
			return 3400*ms - since
		},
	} {
		t.Run(name, func(t *testing.T) {
			off := program{noDelay, unwritten, noDelay}.worstDate(t, 7*time.Second, true, true, false)
			knownbug.Over(t, "uneven-program-misdated", "the error of its dates", off, 10*ms, unwritten(0))
		})
	}
}

func TestAProgramsWaveringWritesAreNoMutes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	r, got := assembling(t)
	start := r.now
	for n := range 3000 {
		taken := start + time.Duration(n)*20*ms
		r.wait(max(0, taken+time.Duration(random.Int64N(int64(60*ms)))-r.now))
		h := wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n), Timestamp: uint32(n * 960)}
		r.ReceiveRTP(r.now, append(wire.AppendAbsSendTime(wire.AppendRTPHeader(nil, h), r.now), opusFrame(n)...))
		if n >= 200 && (len(*got) != n+1 || ((*got)[n].Captured+20*ms-taken).Abs() > 10*ms) {
			t.Fatalf("frame %d waits, or is misdated", n)
		}
	}
}

// A listener may play what it gets at once, and a recorder's death loses what waits.
func TestAProgramsUnevenSoundHardlyWaitsToBeDated(t *testing.T) {
	const before = 200
	for name, c := range map[string]struct {
		mute           time.Duration
		chunk          int // frames that are written together
		live, recorded time.Duration
	}{
		"a short mute":          {100 * ms, 1, 80 * ms, 320 * ms},
		"a long mute":           {5 * time.Second, 1, 80 * ms, 320 * ms},
		"chunks":                {0, 5, 0, 0},
		"large chunks":          {0, 25, 0, 0},
		"a mute between chunks": {700 * ms, 5, 100 * ms, 400 * ms},
	} {
		for records, most := range map[bool]time.Duration{false: c.live, true: c.recorded} {
			r, got := assemblingAs(t, endpoint.Config{Records: records})
			var came []time.Duration
			for n := range 3 * before {
				if n == before {
					r.wait(c.mute)
				}
				h := wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n), Timestamp: uint32(n * 960)}
				r.ReceiveRTP(r.now, append(wire.AppendAbsSendTime(wire.AppendRTPHeader(nil, h), r.now), opusFrame(n)...))
				if came = append(came, r.now); (n+1)%c.chunk != 0 {
					continue
				}
				r.wait(time.Duration(c.chunk) * 20 * ms)
				if due := len(*got); due <= n && r.now-came[due] > most {
					t.Fatalf("%s, with records %t: frame %d still waits after %v", name, records, due, r.now-came[due])
				}
			}
		}
	}
}

// A program's sound may begin to take longer than its picture.
func TestAProgramsSteadySoundThatIsWrittenLateMovesNeitherItselfNorTheCamera(t *testing.T) {
	for _, late := range []time.Duration{400 * ms, 800 * ms} {
		r, got := assemblingAs(t, endpoint.Config{Records: true})
		r.follow(endpoint.Timing{SteadySound: true})
		start := r.now
		send := func(h wire.RTP, rate int64, n int, payload []byte) {
			taken := start + time.Duration(n)*20*ms
			h.Seq, h.Timestamp = uint16(n), wire.Ticks(taken, rate)
			if r.ReceiveRTP(r.now, append(wire.AppendAbsSendTime(wire.AppendRTPHeader(nil, h), r.now), payload...)); n%50 == 0 {
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: h.SSRC, NTP: wire.NTP(r.now), Timestamp: wire.Ticks(r.now, rate)}))
			}
		}
		const step = 400
		for n := range 1000 {
			if spoken := n - int(late/(20*ms)); n < step {
				send(wire.RTP{PayloadType: 111, SSRC: other.Audio}, 48_000, n, opusFrame(n))
			} else if spoken >= step {
				send(wire.RTP{PayloadType: 111, SSRC: other.Audio}, 48_000, spoken, opusFrame(spoken))
			}
			send(wire.RTP{PayloadType: 96, SSRC: other.Video, Marker: true}, 90_000, n, keyStart)
			r.wait(20 * ms)
		}
		count := map[track.Source]int{track.Microphone: -1} // sound is dated by its first sample
		for _, f := range *got {
			taken := start + time.Duration(count[f.Stream.Track])*20*ms
			if count[f.Stream.Track]++; (f.Captured - taken).Abs() > 20*ms {
				t.Fatalf("with sound %v late, the %s of %v is dated %v", late, f.Stream.Track, taken, f.Captured)
			}
		}
		if count[track.Camera] != 1000 || count[track.Microphone] < 950 {
			t.Errorf("these frames came: %v", count)
		}
	}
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
