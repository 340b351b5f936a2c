package judge

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func TestAScreensSoundAndADocumentMustResumeBesideTheirSharersVoice(t *testing.T) {
	for _, c := range []struct {
		soundMS, documentMS int
		plain               bool
		fails               []string
	}{{6000, 6000, false, nil}, {9000, 6000, false, []string{"resume"}}, {6000, 9000, false, []string{"resume"}}, {9000, 9000, true, nil}} {
		r := lesson()
		r.Stays[0].Shares, r.Stays[1].Plain = true, c.plain
		stream(r.Sessions[annOld], r.Sessions[bobOld], 100, record.ScreenAudio, span(1000, 5000))
		stream(r.Sessions[annNew], r.Sessions[bobNew], 101, record.ScreenAudio, span(c.soundMS, 12000))
		stream(r.Sessions[annOld], r.Sessions[bobOld], 102, record.Document, span(1000, 5000))
		stream(r.Sessions[annNew], r.Sessions[bobNew], 103, record.Document, span(c.documentMS, 12000))
		if v := Judge(r); !slices.Equal(failed(v), c.fails) {
			t.Errorf("%+v: %v", c, v)
		}
	}
}
