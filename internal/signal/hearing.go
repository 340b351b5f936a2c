package signal

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
	// SilentEvery is how often Silent must be called, and its result passed on.
	SilentEvery = 100 * time.Millisecond
	// unheardAfter is longer than a burst of loss.
	unheardAfter = 400 * time.Millisecond
	// streamingStreak tells a client that sends media from one that sends only checks.
	streamingStreak = 5
	// unheardLasts spans one late report. It is well below protocol.ComplainAfter,
	// so a client whose own outage has ended is told in time.
	unheardLasts = 250 * time.Millisecond
	// strayedLasts covers the time that media takes to come back.
	strayedLasts = time.Second
)

// Silent lists, by room, the members whose packets do not reach a relay by their path.
type Silent struct {
	// Unheard were sending media, and have fallen silent without muting.
	Unheard map[string][]string `json:"unheard,omitempty"`
	// Strayed are heard from an address that they have yet to prove. The fault is their own.
	Strayed map[string][]string `json:"strayed,omitempty"`
}

// Silent looks through the members whose media this relay carries. Only one goroutine may call it.
func (h *Hub) Silent() Silent {
	silent := NewSilent()
	for _, s := range h.activeSessions() {
		switch silence := s.media.Silence(); {
		case silence < SilentEvery:
			s.streak++
		case s.media.Strayed():
			s.lesson.mu.Lock()
			silent.Strayed[s.lesson.id] = append(silent.Strayed[s.lesson.id], s.claims.Member)
			s.lesson.mu.Unlock()
		case s.streak < streamingStreak:
			s.streak = 0
		case silence >= unheardAfter:
			s.lesson.mu.Lock()
			if s.shouldStream() {
				silent.Unheard[s.lesson.id] = append(silent.Unheard[s.lesson.id], s.claims.Member)
			} else {
				s.streak = 0
			}
			s.lesson.mu.Unlock()
		}
	}
	return silent
}

// NewSilent returns empty lists.
func NewSilent() Silent {
	return Silent{Unheard: map[string][]string{}, Strayed: map[string][]string{}}
}

// shouldStream is false for one who is muted, or shows only a screen, which may be still.
func (s *session) shouldStream() bool {
	tracks := s.media.Tracks()
	return tracks.Audio != 0 && !s.state.AudioMuted || tracks.Video != 0 && !s.state.VideoMuted && !s.state.Screen
}

// TellSilent takes an owner's word on members who have a standby session here.
func (h *Hub) TellSilent(silent Silent) {
	h.eachStandbyOf(silent.Unheard, (*session).tellUnheard)
	h.eachStandbyOf(silent.Strayed, func(s *session) { s.strayedAt = time.Now() })
}

func (h *Hub) eachStandbyOf(members map[string][]string, do func(*session)) {
	for id, members := range members {
		h.with(id, func(l *lesson) {
			for _, s := range l.sessions {
				if !s.active && slices.Contains(members, s.claims.Member) {
					do(s)
				}
			}
		})
	}
}

func (s *session) tellUnheard() {
	if s.unheardAt.IsZero() {
		s.out.Send(protocol.Message{Type: protocol.TypeUnheard})
	}
	said := time.Now()
	s.unheardAt = said
	s.lesson.after(unheardLasts, func() {
		if s.unheardAt.Equal(said) {
			s.unheardAt = time.Time{}
			s.out.Send(protocol.Message{Type: protocol.TypeHeard})
		}
	})
}

func (s *session) strayed() bool { return time.Since(s.strayedAt) < strayedLasts }

func (s *session) pinged(id uint64) {
	if s.strayed() {
		s.strayedPing = max(s.strayedPing, id)
	}
}

// complain takes a member's word against the owner of an epoch, unless the owner has explained
// their silence. TCP can hold a complaint up for seconds, so it is dated by the last pong before it.
func (s *session) complain(epoch, pong uint64) {
	switch l := s.lesson; {
	case s.active || epoch != l.record.Epoch:
	case s.strayed() || pong != 0 && pong <= s.strayedPing:
		l.hub.count("complaints_of_strays")
	default:
		s.complainedOf, s.complainedAt = epoch, time.Now()
		s.directory.Complained(l.id)
	}
}

// TellIsolated tells everyone whose media this relay carries that it cannot reach the store.
func (h *Hub) TellIsolated() {
	for _, s := range h.activeSessions() {
		s.out.Send(protocol.Message{Type: protocol.TypeIsolated})
	}
}

func (h *Hub) activeSessions() []*session {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.active))
}
