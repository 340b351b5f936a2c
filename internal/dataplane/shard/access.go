package shard

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
)

// SetAccess binds before it returns.
func (s *Session) SetAccess(access media.Access) {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	s.watcher = access.Watcher
	r.reweigh()
	s.shard.call(func() {
		r.deliver() // what came under a mute must not pass for later
		if s.access = access; s.peer == nil {
			return
		}
		s.peer.SetAccess(udp.Now(), access)
		r.countStreams()
		for _, publisher := range r.open {
			if s.view(publisher); slices.Contains(access.Hidden, publisher.ID()) {
				s.voidWaiting(publisher.offered...)
			}
		}
		for _, own := range s.offered {
			if access.Denied.Barred().Has(own.Source) {
				r.recall(own)
			}
		}
	})
}

// headcount is the most that the room is expected to hold, of each kind. The caller holds mu.
func (r *Room) headcount() (seated, watchers int) {
	for _, s := range r.sessions {
		if s.watcher {
			watchers++
		} else if !s.weightless {
			seated++
		}
	}
	return max(2, r.members, seated), max(r.watchers, watchers)
}

// countStreams brings the shard's count of outgoing video streams up to date.
func (r *Room) countStreams() {
	streams := max(0, r.peers-r.media.Watchers()) * (r.peers - 1)
	r.shard.shared.streams.Add(int64(streams - r.streams))
	r.streams = streams
}
