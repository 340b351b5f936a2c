package standin

import (
	"slices"
	"time"
)

// ResumeLimit is how soon everyone is promised to be back after a relay's fault.
const ResumeLimit = 3 * time.Second

const (
	// faultReach is how long after a fault a move to another connection is put down to it.
	faultReach = 10 * time.Second
	// ordinaryStall is how long loss alone may stall a stream. A stall that began
	// no earlier than this before a fault, and outlasted its start, is that fault's.
	ordinaryStall = 2 * time.Second
)

// playback records the gaps in a stream's picture or sound.
type playback struct {
	freeze      time.Duration // a longer gap is a stall
	off         *offTimes     // of its source
	first, last time.Duration
	path        path
	pathSince   time.Duration
	stalls      []stall
}

type stall struct {
	Span
	moved bool // it ended on another connection, or outlasted an ordinary one and never ended
	// pathSince is when the connection that stalled first played this stream.
	pathSince time.Duration
}

func (p *playback) play(at time.Duration, by path) {
	if p.first == 0 {
		p.first = at
	} else if at-p.last > p.freeze {
		p.stalls = append(p.stalls, stall{Span{p.last, at}, by != p.path, p.pathSince})
	}
	if by != p.path {
		p.pathSince = at
	}
	p.last, p.path = max(p.last, at), by
}

// stallsUntil includes a stall that was still going on at the end, and leaves out
// the times when there was nothing to play.
func (p *playback) stallsUntil(end time.Duration) (stalls []stall) {
	gaps := p.stalls
	if p.first != 0 {
		gaps = append(slices.Clip(gaps), stall{Span{p.last, Never}, end-p.last > ordinaryStall, p.pathSince})
	}
	keep := func(s stall) {
		if s.To != Never && s.To-s.From > p.freeze || s.To == Never && end-s.From > p.freeze {
			stalls = append(stalls, s)
		}
	}
	for _, gap := range gaps {
		for _, off := range *p.off {
			if off.overlap(gap.Span) > 0 {
				keep(stall{Span{gap.From, off.From}, gap.moved, gap.pathSince})
				// A move while the source was off interrupted nothing.
				gap.From, gap.moved = off.To, false
			}
		}
		keep(gap)
	}
	return stalls
}

// pauses are the times in which the relay said that a video did not fit the viewer's link.
type pauses []Span

func (p *pauses) set(now time.Duration, paused bool) {
	open := len(*p) > 0 && (*p)[len(*p)-1].To == Never
	switch {
	case paused && !open:
		*p = append(*p, Span{now, Never})
	case !paused && open:
		(*p)[len(*p)-1].To = now
	}
}

// Fault notes the start of a fault of the relay that carries this person's room.
func (p *Person) Fault(now time.Duration) { p.faults = append(p.faults, now) }

// Resume is one person's return from a fault that interrupted them.
type Resume struct {
	Fault time.Duration
	Took  time.Duration // until the end of their lesson, if they never resumed
	Never bool
}

// Resumes is valid once the room has finished. It leaves out a fault that stalled
// none of the person's streams, and a stream that ended within ResumeLimit of it.
func (p *Person) Resumes() []Resume {
	var resumes []Resume
	for i, at := range p.faults {
		fault := Span{at, Never}
		if i+1 < len(p.faults) {
			fault.To = p.faults[i+1]
		}
		resume := Resume{Fault: at}
		for _, v := range p.views {
			if v != nil {
				resume.await(fault, v.together().To, &v.picture, v.pauses)
				resume.await(fault, v.together().To, &v.sound, nil)
			}
			if v != nil && v.slides != nil && !v.publisher.screen.canvas {
				resume.await(fault, v.together().To, &v.slides.playback, v.slides.pauses)
			}
		}
		if resume.Took > 0 {
			resumes = append(resumes, resume)
		}
	}
	return resumes
}

// await extends the resume over the stalls that the fault caused in one stream:
// those that began as its last packets arrived, and those of a later move. The
// fault's span ends where the next one begins.
func (r *Resume) await(fault Span, end time.Duration, stream *playback, pauses []Span) {
	for _, s := range stream.stallsUntil(end) {
		ofNextFault := s.To > fault.To && s.From > fault.To-ordinaryStall
		// A stream that was back on a new connection when the promise fell due has kept it.
		kept := s.pathSince > fault.From && s.From > fault.From+ResumeLimit
		laterMove := s.moved && s.From < fault.From+faultReach && !ofNextFault && !kept
		if s.From > fault.From+Deadline && !laterMove {
			continue
		}
		back := s.To
		for _, pause := range pauses {
			if pause.To > max(s.From, fault.From) && pause.From < back {
				back = pause.From
			}
		}
		if back == Never {
			if end-fault.From <= ResumeLimit {
				continue
			}
			back, r.Never = end, true
		}
		r.Took = max(r.Took, back-fault.From)
	}
}
