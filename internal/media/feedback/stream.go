package feedback

import (
	"math"
	"slices"
	"time"
)

// Stream hears what became of its sends.
type Stream interface {
	// OnArrived comes once, and may follow any of the others.
	OnArrived(s *Send)
	OnLost(now time.Duration, s *Send)
	// OnReportLost says that no word of the send will come.
	OnReportLost(now time.Duration, s *Send)
	// OnSuspected says that the send was probably lost, and reports whether that is news.
	OnSuspected(now time.Duration, s *Send) bool
}

// StreamID stands for a Stream in its sends. A viewer of a full room has about 35.
type StreamID uint8

// noStream is the Stream of zero, and of every StreamID that is free.
type noStream struct{}

func (noStream) OnArrived(*Send)                       {}
func (noStream) OnLost(time.Duration, *Send)           {}
func (noStream) OnReportLost(time.Duration, *Send)     {}
func (noStream) OnSuspected(time.Duration, *Send) bool { return false }

// AddStream returns the ID for a stream's sends.
func (p *Path) AddStream(s Stream) StreamID {
	if free := slices.Index(p.streams[1:], Stream(noStream{})); free >= 0 {
		p.streams[1+free] = s
		return StreamID(1 + free)
	}
	if len(p.streams) > math.MaxUint8 {
		panic("feedback: more streams than any room has")
	}
	p.streams = append(p.streams, s)
	return StreamID(len(p.streams) - 1)
}

// RemoveStream frees an ID. The next stream to take it hears nothing of the sends so far.
func (p *Path) RemoveStream(id StreamID) {
	p.streams[id] = noStream{}
	for n := p.sends.First(); n < p.sends.End(); n++ {
		if s := p.sends.At(n); s.Stream == id {
			s.Stream = 0
		}
	}
}
