package recording

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestSoundWhoseCaptureTimesMoveIsAllExportedAndItsStallsAreListed(t *testing.T) {
	const count, farBack = 400, "far back, with no pause"
	for name, c := range map[string]struct {
		skipped map[int]int64 // milliseconds, by packet
		gaps    string
	}{
		"a stall":              {map[int]int64{100: 300}, "device 2.1-2.4"},
		"a long stall":         {map[int]int64{100: 1500}, "device 2.1-3.6"},
		"on, and back":         {map[int]int64{100: 70, 150: -70}, ""},
		"on, and partly back":  {map[int]int64{100: 300, 150: -100}, "device 2.1-2.3"},
		"back, with no pause":  {map[int]int64{200: -37}, ""},
		"back, and on at last": {map[int]int64{200: -37, 350: 26}, ""},
		farBack:                {map[int]int64{200: -120}, ""},
	} {
		a := newArchive(t)
		s := newScript(t, a, 0, sending("ann", track.Microphone))
		var taken []int64
		for n, ms, last := 0, int64(100), int64(0); n < count; n, ms = n+1, ms+20 {
			ms += c.skipped[n]
			last, taken = max(last, ms), append(taken, ms) // Captured never goes back
			f := client.Frame{
				Member: "ann", Stream: client.Stream{Track: track.Microphone}, Codec: track.Opus, Data: []byte{0xf8, byte(n >> 8), byte(n), 0},
				Keyframe: true, Follows: n > 0, Captured: at(last), Skipped: time.Duration(c.skipped[n]) * time.Millisecond,
			}
			s.steps = append(s.steps, step{last, func() { s.add(&f) }})
		}
		s.finish(taken[count-1] + 100)
		r := recordings(a)[0]
		t.Run(name, func(t *testing.T) {
			sound := r.Tracks[0]
			wantGaps(t, Track{Gaps: sound.Gaps[1:]}, c.gaps) // the first is before the first word
			exported := 0
			for _, f := range exportedSound(t, a) {
				if len(f.data) != 4 { // silence
					continue
				}
				n := int(f.data[1])<<8 | int(f.data[2])
				overlaps := name == farBack && n >= 200 && n < 206 // Captured stands still for them
				if exported++; n >= 150 && !overlaps && max(f.at-taken[n], taken[n]-f.at) > mostLateMS {
					t.Fatalf("packet %d of %d ms is at %d", n, taken[n], f.at)
				}
			}
			if exported != count {
				t.Errorf("%d packets of %d were exported", exported, count)
			}
		})
	}
}
