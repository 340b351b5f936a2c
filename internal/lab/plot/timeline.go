// Package plot records a run over time, and draws it as one self-contained HTML page.
package plot

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/bwe"
)

const (
	leastStep = 100 * time.Millisecond
	// mostPoints keeps the page small for a long run.
	mostPoints = 1000
)

type series int

const (
	capacity series = iota
	estimate
	mediaRate
	resentRate
	tokens
	linkQueue
	seenQueue
	pacerDelay
	lateFrames
	upCapacity
	upEstimate
	upRate
	seriesCount
)

type mean struct{ sum, n float64 }

// points holds each series' mean at each step.
type points [][seriesCount]mean

// group is the people of one rooms entry who have the same link and behaviour.
type group struct {
	title    string
	people   int
	first    int // the Person.Index of the one who is shown alone
	mu       sync.Mutex
	all, one points
	cuts     []cut // of that one
}

// cut is a fall of an estimate between two samples.
type cut struct {
	of series
	at time.Duration
	by bwe.Reason
}

// Timeline collects samples from the start of the warm-up to the end of the measured time.
type Timeline struct {
	scenario *scenario.Scenario
	network  *link.Network
	step     time.Duration
	groups   []*group
	tracks   []Track
}

// Track is one person's part of a Timeline. Different Tracks may be used at once.
type Track struct {
	timeline *Timeline
	group    *group
	person   scenario.Person

	lastAt      time.Duration
	last        media.PeerStats
	lastUpBytes uint64
}

// New returns an empty Timeline for a run on the given network.
func New(s *scenario.Scenario, network *link.Network) *Timeline {
	t := &Timeline{scenario: s, network: network}
	t.step = max(leastStep, ((s.Warmup + s.Duration) / mostPoints).Round(leastStep))
	steps := int((s.Warmup + s.Duration) / t.step)
	for _, lesson := range s.Lessons() {
		for _, p := range lesson.People {
			title := titleOf(lesson, p)
			i := slices.IndexFunc(t.groups, func(g *group) bool { return g.title == title })
			if i < 0 {
				i = len(t.groups)
				t.groups = append(t.groups, &group{title: title, first: p.Index, all: make(points, steps), one: make(points, steps)})
			}
			t.groups[i].people++
			t.tracks = append(t.tracks, Track{timeline: t, group: t.groups[i], person: p})
		}
	}
	return t
}

func titleOf(lesson scenario.Lesson, p scenario.Person) string {
	words := []string{lesson.Rooms.Name, "on", p.Link}
	if p.Via != "" {
		words = append(words, "via", p.Via)
	}
	if p.Behaviour != scenario.Normal {
		words = append(words, "("+string(p.Behaviour)+")")
	}
	return strings.Join(words, " ")
}

// Step is how often a Track is best sampled. Rarer samples are joined by lines.
func (t *Timeline) Step() time.Duration { return t.step }

// Track returns a person's Track.
func (t *Timeline) Track(p scenario.Person) *Track { return &t.tracks[p.Index] }

// Sample records what the relay says of the person, and the state of their link.
// Both times are on the links' clock: now, and the start of the measured time.
func (k *Track) Sample(now, start time.Duration, stats media.PeerStats) {
	access := k.timeline.network.Access(k.person)
	downBps, queued := access.Down.State(now)
	if access.SharedDown != nil {
		_, sharedQueued := access.SharedDown.State(now)
		queued += sharedQueued
	}
	upBps, _ := access.Up.State(now)
	upBytes := access.Up.Stats().Bytes

	k.group.mu.Lock()
	defer k.group.mu.Unlock()
	at := now - start
	if downBps > 0 {
		k.add(at, capacity, downBps)
	}
	if upBps > 0 {
		k.add(at, upCapacity, upBps)
	}
	k.add(at, estimate, float64(stats.EstimateBps))
	k.add(at, upEstimate, float64(stats.UplinkEstimateBps))
	if k.person.Index == k.group.first && stats.EstimateBps < k.last.EstimateBps {
		k.group.cuts = append(k.group.cuts, cut{estimate, at, stats.CutBy})
	}
	if k.person.Index == k.group.first && stats.UplinkEstimateBps < k.last.UplinkEstimateBps {
		k.group.cuts = append(k.group.cuts, cut{upEstimate, at, stats.UplinkCutBy})
	}
	k.add(at, tokens, float64(stats.Tokens))
	k.add(at, linkQueue, queued.Seconds())
	k.add(at, seenQueue, stats.QueueDelay.Seconds())
	k.add(at, pacerDelay, stats.PacerDelay.Seconds())
	// A new connection counts from zero again.
	if seconds := (now - k.lastAt).Seconds(); k.lastAt != 0 && seconds > 0 &&
		stats.MediaBytes >= k.last.MediaBytes && stats.ResentBytes >= k.last.ResentBytes {
		k.add(at, mediaRate, 8*float64(stats.MediaBytes-k.last.MediaBytes)/seconds)
		k.add(at, resentRate, 8*float64(stats.ResentBytes-k.last.ResentBytes)/seconds)
		k.add(at, upRate, 8*float64(upBytes-k.lastUpBytes)/seconds)
	}
	k.lastAt, k.last, k.lastUpBytes = now, stats, upBytes
}

// Frame records the fate of a frame that was sent to the person, at a time into the measured time.
func (k *Track) Frame(at time.Duration, late bool) {
	var value float64
	if late {
		value = 1
	}
	k.group.mu.Lock()
	defer k.group.mu.Unlock()
	k.add(at, lateFrames, value)
}

func (k *Track) add(at time.Duration, s series, value float64) {
	since := at + k.timeline.scenario.Warmup
	step := int(since / k.timeline.step)
	if since < 0 || step >= len(k.group.all) {
		return
	}
	m := &k.group.all[step][s]
	m.sum, m.n = m.sum+value, m.n+1
	if k.person.Index == k.group.first {
		m = &k.group.one[step][s]
		m.sum, m.n = m.sum+value, m.n+1
	}
}
