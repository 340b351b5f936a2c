package signal

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
	// UnheardEvery is how often Unheard must be called, and its result passed on.
	UnheardEvery = 100 * time.Millisecond
	// unheardAfter is longer than a burst of loss.
	unheardAfter = 400 * time.Millisecond
	// streamingStreak tells a client that sends media from one that sends only checks.
	streamingStreak = 5
	// unheardLasts spans one late report. It is well below protocol.ComplainAfter,
	// so a client whose own outage has ended is told in time.
	unheardLasts = 250 * time.Millisecond
)

// Unheard lists, by room, the members who were sending media to this relay and
// have fallen silent without muting. Only one goroutine may call it.
func (h *Hub) Unheard() map[string][]string {
	unheard := map[string][]string{}
	for _, s := range h.activeSessions() {
		switch silence := s.media.Silence(); {
		case silence < UnheardEvery:
			s.streak++
		case s.streak < streamingStreak:
			s.streak = 0
		case silence >= unheardAfter:
			s.lesson.mu.Lock()
			if s.shouldStream() {
				unheard[s.lesson.id] = append(unheard[s.lesson.id], s.claims.Member)
			} else {
				s.streak = 0
			}
			s.lesson.mu.Unlock()
		}
	}
	return unheard
}

// shouldStream is false for one who is muted, or shows only a screen, which may be still.
func (s *session) shouldStream() bool {
	return s.tracks.Audio != 0 && !s.state.AudioMuted || s.tracks.Video != 0 && !s.state.VideoMuted && !s.state.Screen
}

// TellUnheard passes the owner's word on to members who have a standby session here.
func (h *Hub) TellUnheard(roomID string, members []string) {
	h.with(roomID, func(l *lesson) {
		for _, s := range l.sessions {
			if s.active || !slices.Contains(members, s.claims.Member) {
				continue
			}
			if s.unheardAt.IsZero() {
				s.out.send(protocol.Message{Type: protocol.TypeUnheard})
			}
			said := time.Now()
			s.unheardAt = said
			l.after(unheardLasts, func() {
				if s.unheardAt.Equal(said) {
					s.unheardAt = time.Time{}
					s.out.send(protocol.Message{Type: protocol.TypeHeard})
				}
			})
		}
	})
}

// TellIsolated tells everyone whose media this relay carries that it cannot reach the store.
func (h *Hub) TellIsolated() {
	for _, s := range h.activeSessions() {
		s.out.send(protocol.Message{Type: protocol.TypeIsolated})
	}
}

func (h *Hub) activeSessions() []*session {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.active))
}
