package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/gateway/whip"
	"github.com/brightbay/brightrelay/internal/track"
)

// source is one WHIP session's stay in a lesson.
type source struct {
	sound, picture client.Source // what it publishes as
	ufrag          string        // its own, which an ICE restart would change
	lesson         *client.Client
	session        atomic.Pointer[whip.Session]
	end            context.CancelCauseFunc
	rosters        chan []client.Person // the latest
	metrics        *metrics
	log            *slog.Logger

	wanted track.SourceSet
	unsent track.SourceSet // those of them that have yet to be switched on

	meter *ear // decodes only to know the level, by which viewers see who speaks
	warn  sync.Once
}

func (s *source) clientConfig(offer *whip.Offer) client.Config {
	config := client.Config{
		NoVideo: true, H264: offer.Video() == client.H264, VideoBitrate: whip.MostBps, ScreenBitrate: whip.MostBps,
		OnPeople: func(roster []client.Person) {
			select {
			case <-s.rosters:
			default:
			}
			s.rosters <- roster
		},
		OnStreamKeyframeNeeded: func(client.Stream) {
			if session := s.session.Load(); session != nil {
				session.RequestKeyframe()
			}
		},
		OnStatus: func(status client.Status) {
			if status == client.Reconnecting {
				s.metrics.reconnects.Inc()
			}
		},
	}
	if offer.Audio() {
		config.Publish = append(config.Publish, s.sound)
	}
	if offer.Video() != "" {
		config.Publish = append(config.Publish, s.picture)
	}
	s.wanted = track.SetOf(config.Publish...)
	s.unsent = s.wanted
	return config
}

// follow switches each track on when it is first allowed, and again after the waiting room. One that a tutor
// has muted stays off, as a person's does. It reports whether the member waits, or may publish anything.
func (s *source) follow(roster []client.Person) (welcome bool) {
	_, self := s.lesson.Identity()
	state := s.lesson.TrackState()
	state.SteadySound = true // what comes late is dated by SetCaptureTime, and is no mute
	for _, person := range roster {
		if person.Member != self {
			_ = s.lesson.SetView(person.Member, client.Microphone, client.Off) // it is valid
			continue
		}
		if welcome = person.Waiting; person.Waiting {
			s.unsent = s.wanted
			continue
		}
		for _, each := range s.wanted.List() {
			allowed := !person.Denied.Has(each.Permission())
			if welcome = welcome || allowed; allowed && s.unsent.Has(each) {
				s.unsent &^= track.SetOf(each)
				state = switchedOn(state, each)
				s.lesson.SetTrackState(state)
			}
		}
	}
	return welcome
}

func switchedOn(state client.TrackState, on client.Source) client.TrackState {
	state.AudioMuted = state.AudioMuted && on != client.Microphone
	state.VideoMuted = state.VideoMuted && on != client.Camera
	state.Screen = state.Screen || on == client.Screen
	state.ScreenAudio = state.ScreenAudio || on == client.ScreenAudio
	return state
}

// run returns why the stay has ended.
func (s *source) run(ctx context.Context) error {
	defer s.end(nil)
	go func() {
		for {
			select {
			case roster := <-s.rosters:
				s.follow(roster)
			case <-s.lesson.Done():
				s.end(cmp.Or[error](s.lesson.Err(), errLeft))
				return
			case <-ctx.Done():
				return
			}
		}
	}()
	return s.session.Load().Run(ctx, s)
}

// Sound is whip.Sink's.
func (s *source) Sound(timestamp uint32, captured time.Time, opus []byte, lost int) {
	write := s.lesson.WriteAudio
	if s.sound == client.ScreenAudio {
		write = s.lesson.WriteScreenAudio
	}
	if s.skip(s.sound, lost); len(opus) == 0 {
		return
	}
	samples, _ := s.meter.decode(opus)
	s.lesson.SetCaptureTime(client.Stream{Track: s.sound}, timestamp, captured)
	if write(timestamp, levelOf(samples), opus) != nil { // too large for a packet
		s.skip(s.sound, 1)
	}
}

// Picture is whip.Sink's.
func (s *source) Picture(timestamp uint32, captured time.Time, frame []byte, lost int) {
	s.skip(s.picture, lost)
	s.metrics.sourceFrames.Inc()
	s.lesson.SetCaptureTime(client.Stream{Track: s.picture}, timestamp, captured)
	_ = s.lesson.WriteStream(client.Stream{Track: s.picture}, timestamp, frame) // it is published
}

func (s *source) skip(of client.Source, lost int) {
	if lost > 0 {
		s.metrics.sourceLost.Add(float64(lost))
		s.lesson.SkipPackets(client.Stream{Track: of}, lost)
	}
}

// KeyframeOverdue is whip.Sink's.
func (s *source) KeyframeOverdue() {
	s.metrics.keyframesOverdue.Inc()
	s.warn.Do(func() { s.log.Warn("viewers have waited 2 s for a keyframe: have the source send one every second") })
}
