package gateway

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/opus"
)

const ms = time.Millisecond

var dawn = time.Unix(1_800_000_000, 0)

func sine(hz float64, d time.Duration, rate int) []int16 {
	samples := make([]int16, samplesIn(d, rate))
	for i := range samples {
		samples[i] = int16(16_384 * math.Sin(2*math.Pi*hz*float64(i)/float64(rate)))
	}
	return samples
}

// numbered is frames whose every sample is 1,000 plus their number. A negative number is silence.
func numbered(numbers ...int) (pcm []byte) {
	for _, n := range numbers {
		for range samplesIn(frameTime, speechRate) {
			pcm = binary.LittleEndian.AppendUint16(pcm, uint16((1000+n)*min(1, n+1)))
		}
	}
	return pcm
}

func upTo(count int) (numbers []int) {
	for n := range count {
		numbers = append(numbers, n)
	}
	return numbers
}

// stage plays a voice as a mouth does, in virtual time.
type stage struct {
	*voice
	now, next time.Time
	said      []int // the numbers of the loud frames
	slots     []int64
	times     []time.Duration
	finished  int
}

func newStage() *stage { return &stage{voice: newVoice(speechRate, dawn), now: dawn, next: dawn} }

func (s *stage) step() {
	var finished bool
	if s.next, finished = s.play(s.now, func(slot int64, samples []int16, level uint8) {
		if level < quietLevel {
			s.said, s.slots, s.times = append(s.said, int(samples[0])-1000), append(s.slots, slot), append(s.times, s.now.Sub(dawn))
		}
	}); finished {
		s.finished++
	}
}

func (s *stage) runTo(at time.Duration) {
	for ; !s.next.After(dawn.Add(at)); s.step() {
		s.now = s.next
	}
	s.now = dawn.Add(at)
}

func (s *stage) writeAt(at time.Duration, pcm []byte) {
	s.runTo(at)
	s.write(s.now, pcm)
	s.step()
}

func TestSoundThatIsGivenAheadPlaysWholeWithItsPauses(t *testing.T) {
	numbers := slices.Concat(upTo(30), slices.Repeat([]int{-1}, 40), upTo(30))
	for _, piece := range []int{2, 222, 640, 64_000} {
		s := newStage()
		for pcm := range slices.Chunk(numbered(numbers...), piece) {
			s.writeAt(105*ms, pcm)
		}
		s.runTo(5 * time.Second)
		if !slices.Equal(s.said, slices.Concat(upTo(30), upTo(30))) || s.slots[59]-s.slots[0] != 99 || s.times[0] != 105*ms || s.finished != 1 {
			t.Errorf("in pieces of %d bytes: frames %v in slots %v, finished %d times", piece, s.said, s.slots, s.finished)
		}
	}
}

func TestASynthesizerThatIsSlowerThanSpeechLosesNothing(t *testing.T) {
	for _, burst := range []int{1, 5, 40} {
		s := newStage()
		for n := range 200 {
			s.writeAt(time.Duration(n/burst*burst)*frameTime*5/4, numbered(n))
		}
		if s.runTo(10 * time.Second); !slices.Equal(s.said, upTo(200)) {
			t.Errorf("in bursts of %d: %v", burst, s.said)
		}
	}
}

func TestASynthesizerThatIsFasterThanSpeechKeepsItsWordsAndPauses(t *testing.T) {
	const pause = 100
	numbers := slices.Concat(upTo(75), slices.Repeat([]int{-1}, pause), upTo(75))
	for _, stall := range []time.Duration{0, 300 * ms, 600 * ms, 900 * ms} { // after the first piece
		for _, percent := range []time.Duration{120, 150, 200, 300, 500} {
			for _, piece := range []int{1, 2, 5} {
				s := newStage()
				for n := 0; n < len(numbers); n += piece {
					s.writeAt(time.Duration(min(n, 1))*stall+time.Duration(n)*frameTime*100/percent, numbered(numbers[n:n+piece]...))
				}
				if s.runTo(10 * time.Second); !slices.Equal(s.said, slices.Concat(upTo(75), upTo(75))) {
					t.Errorf("%d frames at a time, at %d%% after %v: %d were said", piece, percent, stall, len(s.said))
				} else if lasted := s.slots[75] - s.slots[74] - 1; lasted != pause {
					t.Errorf("%d frames at a time, at %d%% after %v: the pause lasted %d", piece, percent, stall, lasted)
				}
			}
		}
	}
}

func TestASynthesizerThatIsSlowAndThenFastLosesNothing(t *testing.T) {
	for _, slow := range []time.Duration{50, 60, 80, 90} { // in percent of real time
		for _, fast := range []time.Duration{150, 300} {
			for _, piece := range []int{1, 4} {
				s, numbers, at := newStage(), upTo(200), time.Duration(0)
				for n := 0; n < len(numbers); n += piece {
					s.writeAt(at, numbered(numbers[n:n+piece]...))
					at += time.Duration(piece) * frameTime * 100 / map[bool]time.Duration{true: slow, false: fast}[n < 80]
				}
				if s.runTo(10 * time.Second); !slices.Equal(s.said, numbers) {
					t.Errorf("%d frames at a time, at %d%% and then %d%%: %d were said", piece, slow, fast, len(s.said))
				}
			}
		}
	}
}

func TestALiveStreamThatStartsBadlyCatchesUp(t *testing.T) {
	for name, start := range map[string]struct {
		at    func(due time.Duration) time.Duration
		pause int
	}{
		"with a stall":       {at: func(due time.Duration) time.Duration { return max(due, min(30*due, 600*ms)) }},
		"two seconds behind": {at: func(due time.Duration) time.Duration { return max(due, 2*time.Second) }, pause: 250},
	} {
		s, numbers := newStage(), slices.Concat(upTo(150), slices.Repeat([]int{-1}, start.pause), upTo(150))
		for i, n := range numbers {
			s.writeAt(start.at(time.Duration(i)*frameTime), numbered(n))
		}
		ended := s.now.Sub(dawn)
		if s.runTo(time.Minute); s.times[len(s.times)-1] > ended+frameTime {
			t.Errorf("%s: it ends %v late", name, s.times[len(s.times)-1]-ended)
		}
	}
}

func TestAStallLeavesNoDelayInALiveStream(t *testing.T) {
	for stall, mostLost := range map[time.Duration]int{60 * ms: 0, 160 * ms: 0, 400 * ms: 12, 900 * ms: 37} {
		s := newStage()
		for n := range 150 {
			at := 7*ms + time.Duration(n)*frameTime
			if n >= 50 {
				at = max(at, 1007*ms+stall)
			}
			s.writeAt(at, numbered(n))
		}
		s.runTo(5 * time.Second)
		if last := len(s.said) - 1; s.said[last] != 149 || s.times[last] > 2987*ms+frameTime || 150-len(s.said) > mostLost || !slices.IsSorted(s.said) {
			t.Errorf("after %v: %d frames, the last at %v", stall, len(s.said), s.times[last])
		}
	}
}

func TestClearEndsSpeechAtOnceAndTheQueueIsBounded(t *testing.T) {
	s := newStage()
	s.writeAt(0, numbered(upTo(6000)...))
	if s.runTo(990 * ms); s.write(s.now, numbered(upTo(51)...)) {
		t.Error("more than two minutes are queued")
	}
	dropped := s.clear()
	if s.runTo(3 * time.Second); len(s.said) != 50 || dropped != 119*time.Second || s.finished != 0 {
		t.Errorf("%d frames were said, and %v dropped", len(s.said), dropped)
	}
}

func TestEachRateKeepsSpeechAndDropsWhatWouldAlias(t *testing.T) {
	levelAfter := func(hz float64, rate int) (level uint8) {
		r := newResampler(rate)
		for frame := range slices.Chunk(sine(hz, 100*ms, rate), samplesIn(frameTime, rate)) {
			level = levelOf(r.convert(frame))
		}
		return level
	}
	for _, rate := range rates {
		if low, high := levelAfter(200, rate), levelAfter(3000, rate); low != 9 || high != 9 {
			t.Errorf("at %d, tones of -9 dB come out at -%d and -%d", rate, low, high)
		}
		if level := levelAfter(9500, rate); rate > speechRate && level < quietLevel {
			t.Errorf("at %d, 9.5 kHz comes out at -%d dB", rate, level)
		}
	}
}

func encoded(t testing.TB, samples []int16) (packets [][]byte) {
	m := newMouth(speechRate)
	for frame := range slices.Chunk(samples, samplesIn(frameTime, speechRate)) {
		packet, err := m.encode(frame)
		if err != nil {
			t.Fatal(err)
		}
		packets = append(packets, slices.Clone(packet))
	}
	return packets
}

func TestTheLoudestNoiseIsEncoded(t *testing.T) {
	random, noise := rand.New(rand.NewPCG(1, 1)), make([]int16, speechRate)
	for i := range noise {
		noise[i] = int16(math.MinInt16 + random.IntN(2)*math.MaxUint16)
	}
	decoder, _ := opus.NewDecoderWithOutput(speechRate, 1)
	for _, packet := range encoded(t, slices.Concat(noise, slices.Repeat([]int16{math.MinInt16}, speechRate))) {
		if _, err := decoder.DecodeToInt16(packet, make([]int16, 320)); err != nil || len(packet) > 300 {
			t.Fatalf("%d bytes: %v", len(packet), err)
		}
	}
}

func TestASpeakersSoundIsUnbrokenThroughLossesAndPauses(t *testing.T) {
	packets := encoded(t, sine(300, 2*time.Second, speechRate))
	for _, rate := range rates {
		var kinds []byte
		var late time.Duration
		now := dawn
		e := newEar(rate, func(captured time.Time, samples []int16, concealed bool) {
			if want := dawn.Add(time.Duration(len(kinds)) * frameTime); !captured.Equal(want) || len(samples) != rate/50 {
				t.Fatalf("frame %d has %d samples from %v", len(kinds), len(samples), captured.Sub(dawn))
			}
			kind := byte('S')
			if concealed {
				kind = 'c'
			} else if levelOf(samples) == silentLevel {
				kind, late = '_', max(late, now.Sub(captured))
			}
			kinds = append(kinds, kind)
		})
		// Speech, lost packets, one that is not Opus, and a pause's packets.
		const sent = "SSS--S?Sp-------------------p----SS"
		for n, kind := range sent {
			captured := dawn.Add(time.Duration(n) * frameTime)
			now = captured.Add(frameTime)
			e.fill(now)
			if packet := map[rune][]byte{'S': packets[n], 'p': pausePacket, '?': {0xff, 0xff, 0xff}}[kind]; packet != nil {
				e.hear(heard{timestamp: uint32(960*n) - 3000, captured: captured, arrived: now, packet: packet})
			}
		}
		if string(kinds) != "SSSccScS_________________________SS" || late > 2*frameTime {
			t.Errorf("at %d: %s, with silence up to %v late", rate, kinds, late)
		}
	}
}

func FuzzEar(f *testing.F) {
	f.Add(encoded(f, sine(300, frameTime, speechRate))[0], []byte{0xfb, 0x83, 1, 2}, uint32(2880))
	f.Add([]byte{0x03, 0xff}, []byte{0x03}, uint32(0))
	f.Fuzz(func(t *testing.T, first, second []byte, timestamp uint32) {
		total := 0
		e := newEar(speechRate, func(_ time.Time, samples []int16, _ bool) { total += len(samples) })
		e.hear(heard{captured: dawn, arrived: dawn, packet: first})
		e.hear(heard{timestamp: timestamp, captured: dawn, arrived: dawn, packet: second})
		if e.fill(dawn.Add(time.Hour)); total > 3*speechRate {
			t.Errorf("two packets gave %d samples", total)
		}
	})
}
