package client

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

type nowhere struct{ offline }

func (nowhere) Open(netip.AddrPort, *Flow) (Path, error) { return nowhere{}, nil }
func (nowhere) Send([]byte)                              {}
func (nowhere) Close()                                   {}

func TestARelayThatKnowsNoTracksGetsTheMicrophoneAndOneVideo(t *testing.T) {
	id, err := identity()
	if err != nil {
		t.Fatal(err)
	}
	offer := &transport.Offer{
		ICE: transport.NewCredentials(), Fingerprint: id.Fingerprint, Publish: []track.Codec{track.Opus, track.VP8},
		Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:9")},
	}
	for _, want := range []struct {
		publish, sent []Source
		state         TrackState // that it hears of a shared screen beside a muted camera
	}{
		{[]Source{Screen, Camera, Camera, Microphone}, []Source{Microphone, Camera}, TrackState{VideoMuted: true}},
		{[]Source{Screen}, []Source{Screen}, TrackState{Screen: true}},
	} {
		c, err := New(Config{URLs: []string{"http://owner"}, Token: "token", Publish: want.publish}, nowhere{})
		if err != nil {
			t.Fatal(err)
		}
		media := newConnection(c, "owner", "1")
		if _, err := media.answer(protocol.StandbySDP{SDP: offer.Marshal()}); err != nil {
			t.Fatal(err)
		}
		media.close()
		var sent []Source
		for _, each := range media.tracks {
			sent = append(sent, each.Source)
		}
		video := media.tracks[len(sent)-1].Encodings
		if !slices.Equal(sent, want.sent) || len(media.local.Sent) != 2 || !slices.Equal(video, media.local.Sent[1:]) {
			t.Errorf("%v: publishes %v as %v", want.publish, media.tracks, media.local.Sent)
		}
		if state := c.plainState(TrackState{VideoMuted: true, Screen: true}); !media.plain || state != want.state {
			t.Errorf("%v: says %+v", want.publish, state)
		}
	}
}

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
