package lesson

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/track"
)

// An older standby could not take over a client that uses these.
var (
	aesCM          = compat.Feature{Name: "AES-CM", Since: 4}
	furtherSources = compat.Feature{Name: "a screen's sound", Since: 4}
)

// lacks refuses a feature that the cluster's version does not have.
func (l *Lesson) lacks(feature compat.Feature) *protocol.Error {
	if l.config.Version == nil {
		return nil
	}
	if err := feature.Check(l.config.Version()); err != nil {
		return protocol.NewError(protocol.CodeBadVersion, err.Error())
	}
	return nil
}

// unaddable returns the further sources that a session knows, and cannot be given an m-line for.
func (l *Lesson) unaddable(s *Session) track.SourceSet {
	if s.features.MoreSources && l.lacks(furtherSources) != nil {
		return track.SetOf(track.ScreenAudio)
	}
	return 0
}

// reviewAddable tells clients what a raise of the cluster's version lets them send.
func (l *Lesson) reviewAddable() {
	if slices.ContainsFunc(l.sessions, func(s *Session) bool { return s.channel != nil && s.cannotAdd != l.unaddable(s) }) {
		l.announceSoon(rosterDue | offersDue)
	}
}

// lacksFor refuses a dial that needs such a feature.
func (l *Lesson) lacksFor(join protocol.Join) *protocol.Error {
	switch {
	case join.Features.AESCM:
		return l.lacks(aesCM)
	case slices.ContainsFunc(join.Tracks.Sources(), track.Source.Further):
		return l.lacks(furtherSources)
	}
	return nil
}

// AllowsCM reports whether the session's client has asked to be offered AES-CM.
func (s *Session) AllowsCM() bool { return s.features.AESCM }
