package judge

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func TestAScreensSoundMustResumeBesideItsSharersVoice(t *testing.T) {
	for _, c := range []struct {
		resumesMS int
		plain     bool
		fails     []string
	}{{6000, false, nil}, {9000, false, []string{"resume"}}, {9000, true, nil}} {
		r := lesson()
		r.Stays[0].Shares, r.Stays[1].Plain = true, c.plain
		stream(r.Sessions[annOld], r.Sessions[bobOld], 100, record.ScreenAudio, span(1000, 5000))
		stream(r.Sessions[annNew], r.Sessions[bobNew], 101, record.ScreenAudio, span(c.resumesMS, 12000))
		if v := Judge(r); !slices.Equal(failed(v), c.fails) {
			t.Errorf("%+v: %v", c, v)
		}
	}
}
