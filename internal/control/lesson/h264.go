package lesson

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/track"
)

// A member who lacks H.264 costs the class only the cameras that they show large. See journal/h264.md.

// An older standby would drop its packets.
var h264 = compat.Feature{Name: "H.264", Since: 4}

// h264Bar is what a lesson knows of the cameras that would rather be in H.264, and must not.
type h264Bar struct {
	neededAt map[string]time.Time // by member, in VP8
	onOwner  []string             // for a standby, which may have no session of the one who lacks it
}

// barredH264 lists the members whose cameras those are.
func (l *Lesson) barredH264() []string {
	b := &l.withoutH264
	bar := func(member string) {
		if b.neededAt == nil {
			b.neededAt = map[string]time.Time{}
		}
		b.neededAt[member] = l.now
	}
	for _, member := range b.onOwner {
		bar(member)
	}
	if l.owned() {
		b.onOwner = nil
	}
	for _, from := range l.sessions {
		needs := func(viewer *Session) bool {
			return viewer.party.LacksH264() && !l.memberOf(viewer).Waiting && viewer.takesLargeCamera(from)
		}
		if from.features.H264Camera && (l.lacks(h264) != nil || slices.ContainsFunc(l.sessions, needs)) {
			bar(from.member())
		}
	}
	if len(b.neededAt) == 0 {
		return nil
	}
	maps.DeleteFunc(b.neededAt, func(_ string, at time.Time) bool { return l.since(at) >= codecAgainAfter })
	return slices.Sorted(maps.Keys(b.neededAt))
}

// takesLargeCamera reports whether the session's picture of a camera may come from the first encoding.
func (s *Session) takesLargeCamera(from *Session) bool {
	published, _ := from.party.Tracks()
	camera, _ := track.Find(published, track.Camera)
	hasSmall := len(camera.Encodings) != 1 && !from.state.SmallCamera
	return !slices.ContainsFunc(s.views, func(v protocol.View) bool {
		return v.Member == from.member() && v.Track == track.Camera && (v.Size == track.Off || v.Size == track.Small && hasSmall && s.features.Adaptive)
	})
}

// hideUnplayable shows as off, and says why, each track that is on in a format which the viewer lacks.
func (s *Session) hideUnplayable(person *protocol.Person, to *Session) {
	if !to.party.Unplayable(s.party, track.Camera) {
		return
	}
	tracks := person.Tracks.All()
	for i, t := range tracks {
		if t.Sending && to.party.Unplayable(s.party, t.ID) {
			tracks[i].Sending, tracks[i].Unplayable = false, true
			person.State = person.State.Without(track.SetOf(t.ID, t.Source))
		}
	}
	person.State.VideoMuted, person.Tracks = true, protocol.NewTrackStatuses(tracks...)
}
