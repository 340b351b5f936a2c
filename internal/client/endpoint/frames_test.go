package endpoint_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

func assembling(t testing.TB) (*rig, *[]endpoint.Frame) {
	return assemblingAs(t, endpoint.Config{})
}

func (r *rig) follow(said endpoint.Timing) {
	for _, t := range other.tracks() {
		r.FollowTiming(t, func() endpoint.Timing { return said })
	}
}

func assemblingAs(t testing.TB, config endpoint.Config) (*rig, *[]endpoint.Frame) {
	r, frames := newRig(t, config), new([]endpoint.Frame)
	for _, each := range other.tracks() {
		r.Assemble(each, "ann", func(f *endpoint.Frame) {
			kept := *f
			kept.Data = bytes.Clone(f.Data)
			*frames = append(*frames, kept)
		})
	}
	return r, frames
}

// picture returns a frame of three packets or more, and their payloads.
func picture(c *codec.Codec, key bool, fill byte) (frame []byte, payloads [][]byte) {
	body := bytes.Repeat([]byte{fill}, 100)
	if c == codec.VP8 {
		frame = append([]byte{map[bool]byte{false: 1}[key]}, body...)
		return frame, new(codecs.VP8Payloader).Payload(40, frame)
	}
	const sequenceHeader, frameOBU = 0x0a, 0x32
	if key {
		frame = []byte{sequenceHeader, 2, 7, 7}
	}
	frame = append(append(frame, frameOBU, byte(len(body))), body...)
	return frame, new(codecs.AV1Payloader).Payload(40, frame)
}

func TestPicturesComeWholeAndInOrderThroughReorderingResendsAndAChangeOfCodec(t *testing.T) {
	for seed := range uint64(50) {
		r, got := assembling(t)
		random := rand.New(rand.NewPCG(seed, 0))
		var want []endpoint.Frame
		seq := uint16(65500)
		for _, c := range []*codec.Codec{codec.AV1, codec.VP8, codec.AV1} {
			var packets [][]byte
			for i := range 10 {
				frame, payloads := picture(c, i == 0, byte(len(want)))
				timestamp := uint32(3000 * len(want))
				want = append(want, endpoint.Frame{Codec: c.Name, Data: frame, Keyframe: i == 0, Follows: len(want) > 0})
				for j, payload := range append(payloads, nil) { // the last is padding
					h := wire.RTP{PayloadType: c.PayloadType, SSRC: other.Video, Seq: seq, Timestamp: timestamp, Marker: j == len(payloads)-1}
					if random.IntN(5) == 0 {
						h.PayloadType, h.SSRC, payload = c.RTXPayloadType, other.VideoRTX, append(binary.BigEndian.AppendUint16(nil, seq), payload...)
					}
					packets, seq = append(packets, append(wire.AppendRTPHeader(nil, h), payload...)), seq+1
				}
			}
			packets = append(packets, packets[:5]...)
			random.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
			for _, packet := range packets {
				r.forward(packet)
			}
		}
		if !slices.EqualFunc(*got, want, func(a, b endpoint.Frame) bool {
			return a.Codec == b.Codec && bytes.Equal(a.Data, b.Data) && a.Keyframe == b.Keyframe && a.Follows == b.Follows
		}) {
			t.Fatalf("seed %d: got %v\nwant %v", seed, *got, want)
		}
	}
}

func TestNoPictureComesBetweenALossAndTheNextKeyframe(t *testing.T) {
	r, got := assembling(t)
	r.frame(1, keyStart)
	r.frame(2, deltaStart)
	r.frame(4, deltaStart)
	r.frame(5, keyStart)
	r.resend(3, deltaStart)
	r.frame(6, deltaStart)
	r.forward(videoPacket(7, false, deltaStart)) // its end is never sent
	r.frame(8, deltaStart)
	r.frame(9, keyStart)
	var seen []string
	for _, f := range *got {
		seen = append(seen, fmt.Sprint(f.Timestamp, f.Follows))
	}
	if want := []string{"1 false", "2 true", "5 false", "6 true", "9 false"}; !slices.Equal(seen, want) || len(r.plis()) == 0 {
		t.Errorf("got %q and %d keyframe requests, want %q and some", seen, len(r.plis()), want)
	}
}

func TestAVideoLacksAPictureOnlyWhileSomethingShowsThat(t *testing.T) {
	r, _ := assembling(t)
	report := func(packets uint32) {
		r.wait(time.Second)
		r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Video, Packets: packets}))
	}
	for i, step := range []struct {
		do    func()
		lacks bool
	}{
		{func() { r.frame(1, keyStart); report(1); report(1) }, false},
		{func() { report(2); report(2) }, true},
		{func() { r.resend(2, deltaStart); report(2) }, false},
		{func() { r.frame(4, deltaStart) }, true},
		{func() { r.frame(5, keyStart); report(5); report(5) }, false},
		{func() { r.forward(videoPacket(6, false, deltaStart)) }, true},
	} {
		step.do()
		if lacks := slices.ContainsFunc(other.tracks(), r.Lacks); lacks != step.lacks {
			t.Errorf("after step %d it is %t", i, lacks)
		}
	}
}

func opusFrame(n int) []byte { return []byte{0xf8, byte(n), byte(n >> 8)} }

// sound forwards the nth 20 ms, with copies from so many frames before.
func (r *rig) sound(n int, distances ...int) { r.soundAs(n, n, distances...) }

func (r *rig) soundAs(seq, n int, distances ...int) {
	h := wire.RTP{PayloadType: codec.Opus.REDPayloadType, SSRC: other.Audio, Seq: uint16(seq), Timestamp: uint32(n * 960)}
	packet := wire.AppendRTPHeader(nil, h)
	for _, d := range distances {
		packet = binary.BigEndian.AppendUint32(packet, uint32((0x80|111)<<24|d*960<<10|3))
	}
	packet = append(packet, 111)
	for _, d := range distances {
		packet = append(packet, opusFrame(n-d)...)
	}
	r.forward(append(packet, opusFrame(n)...))
}

func TestAWordsLostStartIsFilledFromItsCopyAtOnce(t *testing.T) {
	r, got := assembling(t)
	r.sound(10)
	r.soundAs(12, 31, 1) // number 11 began the word, after a pause
	if len(*got) != 3 || !bytes.Equal((*got)[1].Data, opusFrame(30)) || !(*got)[1].Follows {
		t.Errorf("%+v", *got)
	}
}

func TestSoundIsFilledFromCopiesAndResendsAndEachLossIsTold(t *testing.T) {
	for seed := range uint64(200) {
		r, got := assembling(t)
		random := rand.New(rand.NewPCG(seed, 0))
		const first, count = 10, 300
		distances := []int{7, 5, 2}
		var arrives [count + 100]bool
		resendAt := map[int][]int{}
		for n := first; n < count; n++ {
			send := resendAt[n]
			if n == first || n > count-20 || random.IntN(10) > 4 {
				send = append(send, n)
			} else if random.IntN(3) == 0 {
				resendAt[n+8] = append(resendAt[n+8], n)
			}
			for _, m := range send {
				r.sound(m, distances...)
				arrives[m], arrives[m-7], arrives[m-5], arrives[m-2] = true, true, true, true
			}
			r.wait(20 * ms)
		}
		r.wait(time.Second)
		for n := first; n < count; n++ {
			if !arrives[n] {
				continue
			}
			if len(*got) == 0 {
				t.Fatalf("seed %d: frame %d never came", seed, n)
			}
			f := (*got)[0]
			if *got = (*got)[1:]; !bytes.Equal(f.Data, opusFrame(n)) || f.Timestamp != uint32(n*960) || f.Follows != (n > first && arrives[n-1]) {
				t.Fatalf("seed %d: in place of frame %d came %+v", seed, n, f)
			}
		}
		if len(*got) > 0 {
			t.Fatalf("seed %d: %d frames too many", seed, len(*got))
		}
	}
}

// The publisher's clock is years out and drifts, and each stream's timestamps start anywhere and wrap.
// Pictures take 25 ms longer than sound, and both stand in a queue for a while.
func TestCaptureTimesAreInStepWhateverThePublishersClockSays(t *testing.T) {
	// After a hiccup Chromium may stamp a camera early for good, and its reports agree.
	wantInStep(t, 25*ms, untimed, map[time.Duration]time.Duration{0: 10 * ms, 150 * ms: 15 * ms})
}

func TestCaptureTimesAreInStepThoughPicturesTakeFarLongerThanSound(t *testing.T) {
	wantInStep(t, 150*ms, untimed, map[time.Duration]time.Duration{0: 10 * ms})
}

func TestCaptureTimesAreInStepIfASlowEncoderSaysHowLongItTakes(t *testing.T) {
	wantInStep(t, 150*ms, inEncoder, map[time.Duration]time.Duration{0: 10 * ms, 150 * ms: 15 * ms})
}

// An effect that keeps each frame's timestamp is such a lag.
func TestCaptureTimesAreInStepThoughChromiumsPicturesLagBeforeTheEncoder(t *testing.T) {
	wantInStep(t, 150*ms, beforeEncoder, map[time.Duration]time.Duration{0: 10 * ms})
}

// Nor is its lag guessed to be a leap, which would move the last pictures of a recording.
func TestAnEffectThatComesAndGoesDoesNotMoveItsCamera(t *testing.T) {
	for from := 300; from < 400; from += 7 {
		r, got := assembling(t)
		r.follow(endpoint.Timing{ExactCamera: true})
		lagAt := func(n int) time.Duration { return time.Duration(max(0, min(n-from, 15, 700-n))) * 10 * ms }
		for n := range 900 {
			*got = nil
			r.wait(20 * ms)
			taken := r.now - 5*ms - lagAt(n)
			sound, picture := wire.Ticks(r.now, 48_000), wire.Ticks(taken, 90_000)
			if n == 10 {
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Audio, NTP: wire.NTP(r.now), Timestamp: sound}))
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Video, NTP: wire.NTP(taken), Timestamp: picture}))
			}
			r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n), Timestamp: sound}), opusFrame(n)...))
			h := wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: picture, Marker: true}
			r.ReceiveRTP(r.now, append(timedPicture(h, lagAt(n), lagAt(n)+5*ms), keyStart...))
			if f := (*got)[1]; (f.Captured-taken).Abs() > 10*ms || f.Correction.By != 0 {
				t.Fatalf("from step %d, at step %d it is %v late, with %+v", from, n, f.Captured-taken, f.Correction)
			}
		}
	}
}

// timing is where video-timing says that pictures lose their time.
type timing int

const (
	untimed timing = iota
	inEncoder
	beforeEncoder
)

// timedPicture is a header with a video-timing element, whose times count from the picture's timestamp.
func timedPicture(h wire.RTP, began, packetized time.Duration) []byte {
	header := append(wire.AppendRTPHeader(nil, h), 0xbe, 0xde, 0, 4, wire.ExtensionVideoTiming<<4|12, 1)
	header[0] |= 0x10
	for _, at := range []time.Duration{began, packetized, packetized, packetized, 0, 0} {
		header = binary.BigEndian.AppendUint16(header, uint16(at.Milliseconds()))
	}
	return append(header, 0, 0)
}

func TestAnEncoderWhoseSpeedChangesDoesNotMoveItsCamera(t *testing.T) {
	for from := 300; from < 400; from += 7 {
		r, got := assembling(t)
		for n := range 900 {
			*got = nil
			r.wait(20 * ms)
			took := 5*ms + time.Duration(max(0, min(n-from, 12, 700-n)))*10*ms
			sound, picture := wire.Ticks(r.now, 48_000), wire.Ticks(r.now-took, 90_000)
			if n == 10 {
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Audio, NTP: wire.NTP(r.now), Timestamp: sound}))
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Video, NTP: wire.NTP(r.now - took), Timestamp: picture}))
			}
			r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n), Timestamp: sound}), opusFrame(n)...))
			h := wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: picture, Marker: true}
			header := wire.AppendRTPHeader(nil, h)
			if n%11 == 0 {
				header = timedPicture(h, 0, took)
			}
			r.ReceiveRTP(r.now, append(header, keyStart...))
			if f := (*got)[1]; (f.Captured-(r.now-took)).Abs() > 10*ms || f.Correction.By != 0 {
				t.Fatalf("slowing from step %d, at step %d it is %v late, with %+v", from, n, f.Captured-(r.now-took), f.Correction)
			}
		}
	}
}

// wantInStep takes how much longer pictures take, what they say of that, and the bound for each time by which they are stamped early.
func wantInStep(t testing.TB, slower time.Duration, said timing, bounds map[time.Duration]time.Duration) {
	const path, drift = 30 * ms, 1.0002
	const years = 127 * 365 * 24 * time.Hour
	for early, within := range bounds {
		r, got := assembling(t)
		r.follow(endpoint.Timing{ExactCamera: said == beforeEncoder})
		began, queue := r.now, time.Duration(0)
		theirs := func(at time.Duration) time.Duration { return time.Duration(float64(at-began) * drift) }
		stamp := func(at time.Duration, rate int64) uint32 { return wire.Ticks(theirs(at), rate) - 5_000_000 }
		for n := range 30_000 {
			*got = nil
			r.wait(20 * ms)
			if n >= 10_000 && n < 10_030 {
				queue += 10 * ms
			} else if n >= 10_500 && n < 10_530 {
				queue -= 10 * ms
			}
			taken := map[track.Source]time.Duration{track.Microphone: r.now - path - queue, track.Camera: r.now - path - queue - slower}
			if n%50 == 0 && n > 0 {
				sent := r.now - path - queue - time.Duration(n%3)*90*ms // some are held up
				for ssrc, rate := range map[uint32]int64{other.Audio: 48_000, other.Video: 90_000} {
					r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: ssrc, NTP: wire.NTP(years + theirs(sent)), Timestamp: stamp(sent, rate)}))
				}
			}
			h := wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n), Timestamp: stamp(taken[track.Microphone], 48_000)}
			r.forward(append(wire.AppendRTPHeader(nil, h), opusFrame(n)...))
			h = wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: stamp(taken[track.Camera]-early, 90_000), Marker: true}
			header := wire.AppendRTPHeader(nil, h)
			switch {
			case said == inEncoder && n%11 == 0:
				header = timedPicture(h, early, early+slower)
			case said == beforeEncoder && n%11 == 0:
				header = timedPicture(h, early+slower-5*ms, early+slower)
			case early > 0 && n == 0: // it is Chromium, though it states no time
				header = timedPicture(h, 0, 0)
			}
			r.ReceiveRTP(r.now, append(header, keyStart...))
			if len(*got) != 2 {
				t.Fatalf("%d frames at step %d", len(*got), n)
			}
			for _, f := range *got {
				late, limit := f.Captured-taken[f.Stream.Track]-path, within
				if f.Codec == track.Opus {
					late += 20 * ms // its first sample is that much older than its packet
				}
				if n < 60 { // only a report can show that pictures take longer
					limit += slower
				}
				if late.Abs() > limit {
					t.Fatalf("with a camera stamped %v early, after %v the %s is %v out", early, r.now-began, f.Stream.Track, late)
				}
			}
			r.delivered, r.rtcp = nil, nil
		}
	}
}

// A publisher that stalls loses samples, and its sound's timestamps fall behind. Its next report may be 7 s away.
func TestACameraFollowsSoundThatSlipsWithinHalfASecond(t *testing.T) {
	r, got := assembling(t)
	slip := time.Duration(0)
	for n := range 500 {
		*got = nil
		if r.wait(20 * ms); n == 310 {
			slip = 100 * ms
			r.wait(slip)
		}
		sound, picture := wire.Ticks(r.now-slip, 48_000), wire.Ticks(r.now, 90_000)
		if n == 10 {
			r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Audio, NTP: wire.NTP(r.now), Timestamp: sound}))
			r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: other.Video, NTP: wire.NTP(r.now), Timestamp: picture}))
		}
		r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n), Timestamp: sound}), opusFrame(n)...))
		r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: picture, Marker: true}), keyStart...))
		if apart := (*got)[1].Captured - (*got)[0].Captured - 20*ms; apart.Abs() > ms && (n < 310 || n > 335) {
			t.Fatalf("at step %d they are %v apart", n, apart)
		}
	}
}

func TestACameraWhoseTimestampsLeapIsCorrectedAfterwards(t *testing.T) {
	const leapAt, leap = 310, 120 * ms
	for _, slowerPath := range []bool{false, true} { // which delays the sound too, and needs no correction
		r, got := assembling(t)
		var pictures, sounds []time.Duration
		for n := range 700 {
			*got = nil
			r.wait(20 * ms)
			sound, picture := r.now, r.now-min(leap, time.Duration(max(0, n-leapAt))*19*ms)
			if slowerPath {
				sound = picture
			}
			r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n), Timestamp: wire.Ticks(sound, 48_000)}), opusFrame(n)...))
			r.ReceiveRTP(r.now, append(timedPicture(wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: wire.Ticks(picture, 90_000), Marker: true}, 0, 0), keyStart...))
			correction, ifLast := (*got)[1].Correction, slices.Clone(pictures)
			for i, at := range pictures {
				if at > correction.Since {
					ifLast[i] += correction.By
				}
			}
			if !correction.Provisional {
				pictures = ifLast
			}
			for _, i := range []int{leapAt - 1, leapAt + 8, n - 1} {
				if n > leapAt+35 && (ifLast[i]-sounds[i]).Abs() > 2*ms {
					t.Fatalf("with a slower path %t, an end at step %d leaves step %d %v apart", slowerPath, n, i, ifLast[i]-sounds[i])
				}
			}
			sounds, pictures = append(sounds, (*got)[0].Captured+20*ms), append(pictures, (*got)[1].Captured)
		}
		for n := range pictures {
			if apart := pictures[n] - sounds[n]; apart.Abs() > 2*ms && (n < leapAt || n > leapAt+7) {
				t.Fatalf("with a slower path %t, at step %d they are %v apart", slowerPath, n, apart)
			}
		}
	}
}

// One publisher's nonsense must not end a program that is in many lessons.
func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x06\xe2\x01\x00\x18\x32\x01\x05\x3f\x01\x00\x6f\xf8"))
	f.Add([]byte("\x0f\xe2\x01\x00\x08\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x01"))
	f.Fuzz(func(t *testing.T, script []byte) {
		r, got := assembling(t)
		for len(script) > 4 {
			size := min(max(4, int(script[0])), len(script))
			h := wire.RTP{Marker: script[1] > 127, PayloadType: script[1] & 127, Seq: uint16(script[2]), Timestamp: uint32(script[3]) * 960, SSRC: other.Video}
			if codec.Opus.Carries(h.PayloadType) {
				h.SSRC = other.Audio
			}
			r.forward(append(wire.AppendRTPHeader(nil, h), script[4:size]...))
			r.wait(200 * ms)
			script = script[size:]
		}
		for _, frame := range *got {
			if !frame.Follows && !frame.Keyframe {
				t.Errorf("%+v cannot be decoded", frame)
			}
		}
	})
}

func TestALatePacketInAPauseOfSpeechDoesNotMoveTheCamera(t *testing.T) {
	r, got := assembling(t)
	for n := range 500 {
		if r.wait(20 * ms); n%21 == 0 {
			sent := r.now
			if n == 315 {
				sent -= 150 * ms // and resent
			}
			r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 111, SSRC: other.Audio, Seq: uint16(n / 21), Timestamp: wire.Ticks(sent, 48_000)}), opusFrame(n)...))
		}
		*got = nil
		r.forward(append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 96, SSRC: other.Video, Seq: uint16(n), Timestamp: wire.Ticks(r.now, 90_000), Marker: true}), keyStart...))
		if early := r.now - (*got)[0].Captured; early.Abs() > ms {
			t.Fatalf("at step %d the picture is dated %v early", n, early)
		}
	}
}
