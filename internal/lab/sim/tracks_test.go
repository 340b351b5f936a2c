package sim_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/sim"
)

func TestScreensTilesAndLatecomersPlayOnGoodLinks(t *testing.T) {
	mustPass(t, run(t, parse(t, `
duration: 11s
warmup: 3s
media: {client: sdk, video: 400kbps, small_video: 100kbps}
links: {fast: {down: 20Mbps, up: 20Mbps}, narrow: {down: 900kbps}}
rooms:
  - {name: slides, people: [{link: fast, screen: true}, {link: fast}, {link: fast, tiles: speaker, start: 2s}]}
  # Only small tiles leave room for everyone.
  - {name: tiles, media: {audio: 16kbps}, people: [{count: 3, link: fast}, {link: narrow, tiles: speaker}]}
expect:
  slides.page_p99_ms: {min: 50, max: 2000}
  slides.keyframes_made_per_min: {min: 1}
  tiles.late_frames: {max: 0}
  # Four of the ten large views are of students who leave 100 of their 400 to a small encoding.
  tiles.video_kbps: {min: 345, max: 375}
  total.shown_low: {max: 0}
  relay.video_streams: {min: 20, max: 20}
`), sim.Options{}).Report)
}

func TestThePublishersResendsAreCounted(t *testing.T) {
	mustPass(t, run(t, parse(t, `
duration: 10s
links: {lossy: {loss: 0.1}}
rooms: [{name: lossy, people: [{count: 2, link: lossy}]}, {name: lossless, people: [{count: 2}]}]
expect: {lossy.uplink_resent_ratio: {min: 0.09, max: 0.2}, lossless.uplink_resent_ratio: {max: 0}}
`), sim.Options{}).Report)
}

func TestOnlyAScenarioWithTracksReportsTheirFields(t *testing.T) {
	for client, want := range map[string]bool{"plain": false, "sdk": true} {
		s := parse(t, "{duration: 1s, warmup: 0s, media: {client: "+client+"}, rooms: [{name: pair, people: [{count: 2}]}]}")
		text, err := json.Marshal(run(t, s, sim.Options{}).Report)
		if err != nil || strings.Contains(string(text), `"shown_low":0`) != want {
			t.Errorf("%s: %s, %v", client, text, err)
		}
	}
}
