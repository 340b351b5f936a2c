package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// slipping is a publisher whose sound's timestamps stand still for a while before step 310.
type slipping struct {
	by         time.Duration
	soundEvery int  // steps of 20 ms, which are many in a pause of speech
	lost       bool // the packet that tells of the slip
	wrongBy    time.Duration
	unseen     time.Duration // a slip from before the listener came, which the first report lacks
	repeatsAt  int           // the step of each second at which the relay repeats the last report, moved on to the present
}

const slipAt = 310

// play returns how late each step's sound and picture are dated, of those that came.
func (s slipping) play(t *testing.T) (sounds, pictures map[int]time.Duration) {
	r, got := assembling(t)
	taken, seq := map[uint32]map[uint32]int{other.Audio: {}, other.Video: {}}, uint16(0)
	var times []time.Duration
	var slip, reportedSlip, wrong time.Duration
	for n := range 700 {
		if r.wait(20 * ms); n == slipAt {
			slip, wrong = s.by, s.wrongBy
			r.wait(slip)
		}
		times = append(times, r.now)
		sound := wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: seq, Timestamp: wire.Ticks(r.now-slip, 48_000)}
		picture := wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: wire.Ticks(r.now, 90_000), Marker: true}
		for _, h := range []wire.RTP{sound, picture} {
			var stale uint32
			if n == 10 && h.SSRC == other.Audio {
				stale = wire.Ticks(s.unseen, 48_000)
			}
			if taken[h.SSRC][h.Timestamp] = n; n%250 == 10 {
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: h.SSRC, NTP: wire.NTP(r.now), Timestamp: h.Timestamp + stale}))
			}
		}
		if n%250 == 10 {
			reportedSlip = slip
		} else if s.repeatsAt != 0 && n > 10 && n%50 == s.repeatsAt {
			r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Audio, NTP: wire.NTP(r.now), Timestamp: wire.Ticks(r.now-reportedSlip, 48_000)}))
		}
		if header := wire.AppendRTPHeader(nil, sound); n%s.soundEvery == slipAt%s.soundEvery {
			if n%40 == slipAt%40 || n == 0 && s.unseen > 0 {
				header = withCaptureTime(header, r.now+wrong+time.Duration(n%3)*5*ms)
			}
			if seq++; n != slipAt || !s.lost {
				r.ReceiveRTP(r.now, append(header, opusFrame(n)...))
			}
		}
		r.ReceiveRTP(r.now, append(wire.AppendRTPHeader(nil, picture), keyStart...))
	}
	sounds, pictures = map[int]time.Duration{}, map[int]time.Duration{}
	var skipped time.Duration
	defer func() {
		if !s.lost && (skipped-s.by).Abs() > 15*ms {
			t.Errorf("the frames say that %v was skipped, not %v", skipped, s.by)
		}
	}()
	for _, f := range *got {
		skipped += f.Skipped
		if n := taken[f.SSRC][f.Timestamp]; f.SSRC == other.Audio {
			sounds[n] = f.Captured + 20*ms - times[n]
		} else {
			pictures[n] = f.Captured - times[n]
		}
	}
	return sounds, pictures
}

func TestSoundThatSaysWhenItWasTakenIsInStepThroughASlip(t *testing.T) {
	for name, s := range map[string]slipping{
		"a stall":                          {by: 150 * ms, soundEvery: 1},
		"a stall, and an older report":     {by: 200 * ms, soundEvery: 1, repeatsAt: 30},
		"an older report in a stall":       {by: 200 * ms, soundEvery: 1, repeatsAt: slipAt % 50},
		"a stall before the listener came": {soundEvery: 1, unseen: 200 * ms},
		"a stall in a pause":               {by: 150 * ms, soundEvery: 20},
		"a mute":                           {by: 5 * time.Second, soundEvery: 1},
		"a mute whose end is lost":         {by: 5 * time.Second, soundEvery: 1, lost: true},
		"capture times that leap on":       {soundEvery: 1, wrongBy: time.Hour},
		"capture times that go back ":      {soundEvery: 1, wrongBy: -2 * time.Second},
	} {
		sounds, pictures := s.play(t)
		if len(sounds) < 699/s.soundEvery || len(pictures) != 700 {
			t.Fatalf("%s: %d sounds and %d pictures came", name, len(sounds), len(pictures))
		}
		for n := range 700 {
			if sounds[n].Abs() > 15*ms || pictures[n].Abs() > 15*ms {
				t.Errorf("%s: at step %d the sound is %v late, and the picture %v", name, n, sounds[n], pictures[n])
				break
			}
		}
	}
}

// Chromium puts a slip's capture time on the next frame, though a pause may leave that out. It then says nothing for a second.
func TestARecorderDatesSpeechAfterASlipThatNobodyToldOf(t *testing.T) {
	const pauseFrom, speechFrom, by = 300, 315, 200 * ms
	for name, c := range map[string]struct {
		slips, queue        []int // the steps at which each begins
		speechUntil, toldAt int
		lost                bool // in place of a pause
	}{
		"in a pause":                      {slips: []int{305}, speechUntil: 700, toldAt: 355},
		"in a lost packet":                {slips: []int{speechFrom - 1}, speechUntil: 700, toldAt: 364, lost: true},
		"before a single word":            {slips: []int{305}, speechUntil: 330, toldAt: 600},
		"and another that is told of":     {slips: []int{305, 340}, speechUntil: 700, toldAt: 340},
		"a queue, and no slip":            {queue: []int{305}, speechUntil: 700, toldAt: 355},
		"a queue before a single word":    {queue: []int{305}, speechUntil: 330, toldAt: 600},
		"an old queue, and a told of one": {queue: []int{260}, slips: []int{340}, speechUntil: 700, toldAt: 340},
	} {
		r, got := assemblingAs(t, endpoint.Config{Records: true})
		sum := func(steps []int, n int) time.Duration {
			begun, _ := slices.BinarySearch(steps, n+1)
			return time.Duration(begun) * by
		}
		taken, seq := map[[2]uint32]time.Duration{}, uint16(0)
		for n := range 700 {
			stamped := time.Second + time.Duration(n)*20*ms
			at := stamped + sum(c.slips, n)
			r.wait(at + sum(c.queue, n) - r.now)
			sound := wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: seq, Timestamp: wire.Ticks(stamped, 48_000)}
			picture := wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: wire.Ticks(at, 90_000), Marker: true}
			taken[[2]uint32{sound.SSRC, sound.Timestamp}], taken[[2]uint32{picture.SSRC, picture.Timestamp}] = at-20*ms, at
			if header := wire.AppendRTPHeader(nil, sound); n < pauseFrom || c.lost || n >= speechFrom && n < c.speechUntil || n%20 == 0 {
				if n < pauseFrom && n%50 == 0 || n >= c.toldAt && (n-c.toldAt)%50 == 0 {
					header = withCaptureTime(header, at)
				}
				if seq++; !c.lost || n != c.slips[0] {
					r.ReceiveRTP(r.now, append(header, opusFrame(n)...))
				}
			}
			r.ReceiveRTP(r.now, append(wire.AppendAbsSendTime(wire.AppendRTPHeader(nil, picture), at), keyStart...))
			for _, h := range []wire.RTP{sound, picture} {
				if n%250 == 10 {
					r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: h.SSRC, NTP: wire.NTP(at), Timestamp: h.Timestamp}))
				}
			}
		}
		if r.Flush(); len(*got) < 700+int(seq)-1 {
			t.Errorf("%s: %d frames came", name, len(*got))
		}
		for _, f := range *got {
			at := taken[[2]uint32{f.SSRC, f.Timestamp}]
			if late := f.Captured - at; late.Abs() > 15*ms {
				t.Errorf("%s: the %s of %v is dated %v late", name, f.Stream.Track, at, late)
				break
			}
		}
	}
}
