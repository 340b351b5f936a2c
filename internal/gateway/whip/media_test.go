package whip

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
)

func TestAQueueRepairsAcrossTheWrapAndOwnsUpToWhatItLoses(t *testing.T) {
	var got []string
	q := queue{patience: time.Second, deliver: func(p packet, lost int) { got = append(got, fmt.Sprint(p.timestamp, "-", lost)) }}
	began := time.Now()
	at := func(ms int) time.Time { return began.Add(time.Duration(ms) * time.Millisecond) }
	add := func(ms int, seq uint16, resent bool) bool {
		return q.add(at(ms), seq, packet{timestamp: uint32(seq)}, resent)
	}
	add(0, 65534, false)
	add(0, 2, false)
	if first, soon := q.due(at(1)), q.due(at(20)); !slices.Equal(first, []uint16{65535, 0, 1}) || soon != nil {
		t.Errorf("it asks for %v, and then %v", first, soon)
	}
	if !add(161, 65535, true) || add(162, 65535, true) || add(162, 2, false) || add(162, 30_000, true) {
		t.Error("a repeat, or a resend from far away, is taken for new")
	}
	if again, soon := q.due(at(170)), q.due(at(240)); !slices.Equal(again, []uint16{0, 1}) || soon != nil {
		t.Errorf("with a round trip of 160 ms it asks for %v, and 70 ms later %v", again, soon)
	}
	q.release(at(1000))
	add(1001, 0, true)
	add(9000, 5003, false)
	if want := []string{"65534-0", "65535-0", "2-2", "5003-5000"}; !slices.Equal(got, want) {
		t.Errorf("it delivers %v", got)
	}
}

// Units of H.264. The first is of a real encoder's, for 640 by 360.
const (
	sps                  = "\x67\x42\xc0\x1e\xda\x02\x80\xbf\xe5\xc0\x44\x00\x00\x03\x00\x04\x00\x00\x03\x00\xf0\x3c\x58\xba\x80"
	pps, delimiter       = "\x68\xce", "\x09\x10"
	secondPPS            = "\x68\x53"
	idr, idrsRest, slice = "\x65\x88", "\x65\x08", "\x41\x9a"
)

// feed gives a framer one frame, and returns the types of the units that it passes.
func feed(f *framer, timestamp uint32, payloads ...string) (string, error) {
	var kinds []string
	for i, payload := range payloads {
		frame, err := f.add(packet{timestamp: timestamp, marker: i == len(payloads)-1, payload: []byte(payload)})
		if err != nil {
			return "", err
		}
		for unit := range strings.SplitSeq(string(frame), string(startCode)) {
			if unit != "" {
				kinds = append(kinds, fmt.Sprint(unit[0]&0x1f))
			}
		}
	}
	return strings.Join(kinds, " "), nil
}

func TestOnlyFramesThatCanBeDecodedPassAndEachKeyframeHasItsParameterSets(t *testing.T) {
	f := &framer{codec: codec.H264}
	for i, step := range []struct {
		what     string
		lost     bool
		payloads []string
		want     string
	}{
		{"an IDR before any parameter sets", false, []string{idr}, ""},
		{"sets alone", false, []string{sps, pps}, ""},
		{"a slice before any keyframe", false, []string{slice}, ""},
		{"an IDR", false, []string{delimiter, idr, idrsRest}, "7 8 9 5 5"},
		{"sets before a slice", false, []string{sps, pps, slice}, "1"},
		{"a second PPS before a slice", false, []string{secondPPS, slice}, "8 1"},
		{"an IDR that needs both", false, []string{idr}, "7 8 8 5"},
		{"a changed PPS alone", false, []string{pps + "\x80"}, ""},
		{"the slice that needs it", false, []string{slice}, "8 1"},
		{"another SPS, which ends those", false, []string{sps[:3] + "\x1f" + sps[4:], pps, idr}, "7 8 5"},
		{"a slice after a loss", true, []string{slice}, ""},
		{"an IDR without its first slice", true, []string{idrsRest}, ""},
		{"an IDR without its first fragment", true, []string{"\x7c\x45\x88"}, ""},
		{"a whole one in fragments", true, []string{"\x7c\x85\x88", "\x7c\x45\x88"}, "7 8 5"},
		{"the next", false, []string{slice}, "1"},
		{"a packet of mode 2", false, []string{"\x19\x00\x00"}, ""},
		{"the one after it", false, []string{slice}, ""},
	} {
		if step.lost {
			f.breakChain()
		}
		if got, err := feed(f, uint32(3000*i), step.payloads...); got != step.want || err != nil {
			t.Errorf("%s passes as %q: %v", step.what, got, err)
		}
	}
}

func TestAPictureThatBrowsersCannotPlayIsRefused(t *testing.T) {
	for want, payloads := range map[error][]string{
		errReordered: {slice},
		errProfile:   {"\x67\xf4" + sps[2:], idr},
		errTooLarge:  slices.Repeat([]string{slice + strings.Repeat("x", 1000)}, 1100),
	} {
		f := &framer{codec: codec.H264}
		_, _ = feed(f, 6000, sps, pps, idr) // it is sound
		if _, err := feed(f, 3000, payloads...); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func FuzzFramer(f *testing.F) {
	f.Add(sps, pps, idr)
	f.Add("\x78\x00\x02\x67", "\x7c\x85", "\x10\x00")
	f.Fuzz(func(t *testing.T, a, b, c string) {
		for _, each := range []*codec.Codec{codec.H264, codec.VP8} {
			framer := &framer{codec: each}
			if passed, _ := feed(framer, 0, a, b, c); passed != "" && !framer.key {
				t.Errorf("%s starts with no keyframe", each.Name)
			}
		}
	})
}
