package scenario_test

import (
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

func TestTheSDKsFrameSizesYieldToGivenOnesAndAScreenCountsInMultiples(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration: 1s
media: {frame_spread: 0.5, client: sdk}
rooms:
  - {name: a, people: [{screen: true}, {screen: false, tiles: all}]}
  - {name: b, media: {client: plain}, people: [{count: 2}]}
`))
	if err != nil {
		t.Fatal(err)
	}
	sdk, plain := s.Rooms[0].Media, s.Rooms[1].Media
	if usual := scenario.DefaultMedia.KeyframeFactor; sdk.FrameSpread != 0.5 || sdk.KeyframeFactor == usual || plain.KeyframeFactor != usual {
		t.Errorf("%+v, %+v", sdk, plain)
	}
	if student := s.Lessons()[0].People[1].Nominal; student.Down()-student.Up() != 1_500_000 || s.Rooms[1].ByTracks() {
		t.Errorf("%+v", student)
	}
}

func TestBadTrackKeysAreRefused(t *testing.T) {
	for rooms, want := range map[string]string{
		"media: {client: firefox}, people: [{count: 2}]":    "plain",
		"media: {small_video: 1Mbps}, people: [{count: 2}]": "at most half",
		"people: [{count: 2, tiles: grid}]":                 "speaker",
		"people: [{count: 2, screen: 3}]":                   "canvas",
		"people: [{count: 2, start: 9s}]":                   "not before the end",
		"stay: 2s, people: [{count: 2, start: 1s}]":         "neither start nor stay",
	} {
		if _, err := scenario.Parse([]byte("{duration: 5s, rooms: [{name: a, " + rooms + "}]}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", rooms, err, want)
		}
	}
}
