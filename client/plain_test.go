package client

import (
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

func TestAPauseNamesItsTrack(t *testing.T) {
	for allTracks, want := range map[bool][]Source{true: {Screen}, false: {"any", Camera}} {
		c, s := seated(t)
		var told []Source
		c.config.AllTracks = allTracks
		c.config.OnVideoPaused = func(string, bool) { told = append(told, "any") }
		c.config.OnTrackPaused = func(_ string, video Source, _ bool) { told = append(told, video) }
		if c.receive(s, protocol.Message{Type: protocol.TypePaused, Member: "ann", Track: Screen}); !slices.Equal(told, want) {
			t.Errorf("told %v, want %v", told, want)
		}
	}
}

func TestBadTracksAreRefused(t *testing.T) {
	create := func(config Config) error {
		config.URLs, config.Token = []string{"http://relay"}, "token"
		_, err := New(config, offline{})
		return err
	}
	c, _ := seated(t)
	for want, err := range map[string]error{
		"neither Audio nor Video": create(Config{Video: true, Publish: []Source{Screen}}),
		"only one encoding":       create(Config{Publish: []Source{Microphone, Microphone}}),
		`"none" is not`:           create(Config{Publish: []Source{"none"}}),
		"not a video that this":   c.WriteStream(Stream{Track: Screen}, 0, []byte{1}),
		`"board" is not`:          c.SetView("ann", "board", Small),
		"large, small or off":     c.SetView("ann", Camera, "tiny"),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
