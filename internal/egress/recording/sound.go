package recording

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
)

// silences are Opus packets of 20 ms and of 2.5 ms.
var silences = [][]byte{{0xf8, 0xff, 0xfe}, {0xe0, 0xff, 0xfe}}

const (
	// slackMS is how far sound may run from its capture times, which waver, before silence is added.
	slackMS = 20
	// mostLateMS is how late it may run after a capture time has gone back, until a pause takes that up.
	mostLateMS = 50
	// lookAheadMS is how late an Opus encoder's output is.
	lookAheadMS = 6
	// mostLayers is twice what the greatest overlap needs that an unstacker leaves.
	mostLayers = 8
)

// soundLanes puts microphones that are never on together in one lane, so that the mixer's work does not grow with all who came.
func soundLanes(tracks []Track) (lanes [][]Track) {
	tracks = slices.DeleteFunc(slices.Clone(tracks), func(t Track) bool { return t.Source.Video() || len(t.Segments) == 0 })
	slices.SortStableFunc(tracks, func(a, b Track) int { return cmp.Compare(a.Segments[0].From, b.Segments[0].From) })
	for _, t := range tracks {
		i := slices.IndexFunc(lanes, func(lane []Track) bool {
			last := lane[len(lane)-1].Segments
			return last[len(last)-1].Until+longestQueueMS < t.Segments[0].From
		})
		if i < 0 {
			i, lanes = len(lanes), append(lanes, nil)
		}
		lanes[i] = append(lanes[i], t)
	}
	return lanes
}

// layer is one unbroken stream of sound, since a mixer goes by its count of samples and not by its times.
type layer struct {
	file    *os.File
	w       *bufio.Writer
	samples int64
	out     []frame
}

func (l *layer) endMS() int64 { return l.samples / 48 }

func (l *layer) add(packet []byte) {
	l.out = append(l.out, frame{l.endMS(), true, packet})
	l.samples += codec.OpusSamples(packet)
}

func (l *layer) fill(until int64) {
	for _, silence := range silences {
		for l.samples+codec.OpusSamples(silence) <= until*48 {
			l.add(silence)
		}
	}
}

// layers hold a lane. Sound that overlaps what came before goes on in another, so the mix is both whole and in step.
type layers struct {
	path     string
	lengthMS int64
	all      []*layer
	current  *layer
	err      error
}

// free returns one that has ended by a time, or nil.
func (ls *layers) free(at int64) *layer {
	if i := slices.IndexFunc(ls.all, func(l *layer) bool { return l.endMS() <= at+slackMS }); i >= 0 {
		return ls.all[i]
	} else if len(ls.all) == mostLayers || ls.err != nil {
		return nil
	}
	l := &layer{}
	if l.file, ls.err = os.Create(fmt.Sprintf("%s-%d.webm", ls.path, len(ls.all))); ls.err != nil {
		return nil
	}
	l.w = bufio.NewWriter(l.file)
	ls.all, ls.err = append(ls.all, l), opusHeader.write(l.w, ls.lengthMS)
	return l
}

// place reports whether the packet's sound is now in a layer.
func (ls *layers) place(p soundPacket, at int64) bool {
	l, exactly := ls.current, p.afterBreak
	if p.repeats && l.endMS() > at+slackMS {
		return true
	}
	if l.endMS() > at+mostLateMS || exactly && l.endMS() > at+slackMS {
		if l, exactly = ls.free(at), true; l == nil {
			return false
		}
	}
	if exactly || at > l.endMS()+slackMS {
		l.fill(at)
	}
	l.add(p.data)
	ls.current = l
	return true
}

func (ls *layers) flush() error {
	for _, l := range ls.all {
		ls.err, l.out = cmp.Or(ls.err, writeFrames(l.w, l.out)), l.out[:0]
	}
	return ls.err
}

func (ls *layers) close() (paths []string, err error) {
	for _, l := range ls.all {
		l.fill(ls.lengthMS)
		err, paths = cmp.Or(err, ls.flush(), l.w.Flush(), l.file.Close()), append(paths, l.file.Name())
	}
	return paths, cmp.Or(ls.err, err)
}

// saveSound writes a lane's layers to files whose names begin with path.
func (e *Exporter) saveSound(ctx context.Context, lane []Track, r Cut, path string) (paths []string, err error) {
	ls := layers{path: path, lengthMS: r.LengthMS()}
	if ls.current = ls.free(0); ls.current == nil {
		return nil, ls.err
	}
	for _, t := range lane {
		told := false
		packets := unstacker{place: func(p soundPacket) {
			at, kept := r.fromRecording(p.at)
			if !kept || !t.shownAt(p.at) || codec.OpusSamples(p.data) <= 0 {
				return
			}
			if !ls.place(p, at-lookAheadMS) && ls.err == nil && !told {
				told = true
				e.Undecodable(fmt.Errorf("all of the %s of %q from %v on: it has far more sound than time", t.Source, t.Member, time.Duration(at)*time.Millisecond))
			}
		}}
		err = cmp.Or(err, e.eachSegment(ctx, t.Segments, func(s Segment, _ []byte, frames []frame) error {
			packets.add(frames, s.Follows)
			return ls.flush()
		}))
		packets.flush()
	}
	paths, closeErr := ls.close()
	return paths, cmp.Or(err, closeErr)
}
