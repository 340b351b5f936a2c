package standin

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/client/paths"
	"github.com/brightbay/brightrelay/internal/track"
)

var browser = Media{VideoBps: 1_500_000, SmallBps: 100_000, AudioBps: 64_000, FPS: 30, AudioPackets: 50, KeyframeFactor: 9, Browser: true}

// readSteps reads steps that web/test/adapt.test.js also plays to the SDK.
func readSteps(t *testing.T, name string, steps any) {
	t.Helper()
	if text, err := os.ReadFile("testdata/" + name + ".json"); err != nil || json.Unmarshal(text, steps) != nil {
		t.Fatal("cannot read the steps of", name, err)
	}
}

func TestABrowserSendsTheEncodingsThatTheSDKDoes(t *testing.T) {
	var steps []struct {
		Why                     string
		AfterMS                 int `json:"after_ms"`
		Moved, Report           bool
		Needs, Requested, Sends []string
	}
	readSteps(t, "demand", &steps)
	streams := map[string]endpoint.Stream{"large": {Track: track.Camera}, "small": {Track: track.Camera, Encoding: 1}, "screen": {Track: track.Screen}}
	p, now := new(Room).Add(Config{Media: browser, Screen: true}), time.Second
	for _, step := range steps {
		if now += time.Duration(step.AfterMS) * time.Millisecond; step.Moved {
			p.Connect(nil)
		}
		var needs track.Needs
		for _, name := range step.Needs {
			needs = needs.With(streams[name].Track, streams[name].Encoding)
		}
		if step.Needs != nil {
			p.SetNeeds(needs)
		}
		for _, name := range step.Requested {
			p.RequestKeyframe(now, streams[name])
		}
		if step.Report {
			p.Report([]*Link{{}})
		}
		for name, stream := range streams {
			if sends := p.sends(now, stream); sends != slices.Contains(step.Sends, name) {
				t.Errorf("%s: it sends %s: %v", step.Why, name, sends)
			}
		}
	}
}

func TestABrowserAnswersReportsOfLossAsTheSDKDoes(t *testing.T) {
	type link struct {
		Down, Up float64
		Limit    int
		RTT      int // in milliseconds
	}
	var steps []struct {
		Why         string
		Times       int
		Own, Theirs link
		OpusBps     float64 `json:"opus_bps"`
		CopiesMS    []int64 `json:"copies_ms"`
		BufferMS    int64   `json:"buffer_ms"`
	}
	readSteps(t, "reports", &steps)
	var room Room
	p, other := room.Add(Config{Media: browser}), room.Add(Config{Media: browser})
	for _, step := range steps {
		for range max(step.Times, 1) {
			var links []*Link
			for _, l := range []link{step.Own, step.Theirs} {
				links = append(links, &Link{DownLoss: l.Down, UpLoss: l.Up, RTT: time.Duration(l.RTT) * time.Millisecond, LimitBps: l.Limit})
			}
			p.Report(links)
		}
		sound, buffer := p.microphone.sound, p.views[1].from.bufferTarget().Round(10*time.Millisecond).Milliseconds()
		sameCopies := slices.EqualFunc(sound.Distances(), step.CopiesMS, func(d time.Duration, ms int64) bool { return d.Milliseconds() == ms })
		if covered := p.View(other, track.Camera) == track.Covered; !sameCopies || float64(sound.OpusBps()) != step.OpusBps || buffer != step.BufferMS || covered != (buffer > 0) {
			t.Errorf("%s: sound %v, buffer %d ms, covered %v", step.Why, sound, buffer, covered)
		}
	}
}

// tap counts each stream's bytes, and passes on the audio that it is not told to lose.
type tap struct {
	to    *Person
	bytes map[endpoint.Stream]int
	loses func(now time.Duration) bool
}

func (s tap) WriteVideo(_ time.Duration, stream endpoint.Stream, _ uint32, _ bool, payload []byte) {
	s.bytes[stream] += len(payload)
}

func (s tap) WriteAudio(now time.Duration, _ uint32, _ uint8, payload []byte) {
	if !s.loses(now) {
		s.to.Receive(now, &endpoint.Packet{Payload: payload, Stream: endpoint.Stream{Track: track.Microphone}})
	}
}

func TestABrowserSendsWhatIsNeededAndItsCopiesBridgeABurst(t *testing.T) {
	const second = time.Second
	large, small := endpoint.Stream{Track: track.Camera}, endpoint.Stream{Track: track.Camera, Encoding: 1}
	var room Room
	room.Measure(Span{second, 30 * second})
	p, viewer := room.Add(Config{Media: browser}), room.Add(Config{Media: browser, MicrophoneOff: true})
	// The first burst is 200 ms long, and the others 100.
	sink := tap{viewer, map[endpoint.Stream]int{}, func(now time.Duration) bool {
		return now > 2*second && (now%second < 100*time.Millisecond || now < 2200*time.Millisecond)
	}}
	now := second
	p.Join(now)
	viewer.Join(now)
	p.Connect(sink)
	for range 2 {
		p.Report([]*Link{{}, {DownLoss: 0.1}})
	}
	var nothing track.Needs
	for _, step := range []struct {
		needs                track.Needs
		largeKbps, smallKbps int
	}{
		{nothing, 1125, 0}, // a new relay gets the large one for 3 s
		{nothing, 0, 0},
		{nothing.With(track.Camera, 1), 0, 100},
		{nothing.With(track.Camera, 0).With(track.Camera, 1), 1400, 100},
	} {
		clear(sink.bytes)
		p.SetNeeds(step.needs)
		for end := now + 4*second; now < end; {
			now = p.Tick(now)
		}
		for stream, want := range map[endpoint.Stream]int{large: step.largeKbps, small: step.smallKbps} {
			if got := sink.bytes[stream] * 8 / 4000; got < want*98/100 || got > want*102/100 {
				t.Errorf("%+v: encoding %d took %d kbit/s", step, stream.Encoding, got)
			}
		}
	}
	farthest := slices.Max(paths.Full.Distances())
	if audio, want := room.Finish(now).Audio, int64((200*time.Millisecond-farthest)/p.microphone.interval); audio.Bad != want {
		t.Errorf("%d of %d frames of audio were lost, not %d", audio.Bad, audio.All, want)
	}
}
