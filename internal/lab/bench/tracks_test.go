package bench

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/timed"
)

func TestScreensTilesAndLatecomersComeThroughATakeover(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	result := play(t, parse(t, `
duration: 8s
warmup: 1s
relays: 3
media: {client: sdk, video: 60kbps, small_video: 20kbps, fps: 15, audio: 16kbps}
links: {fast: {down: 50Mbps, up: 50Mbps}}
rooms: [{name: class, people: [{link: fast, screen: true}, {link: fast}, {link: fast, tiles: speaker, start: 500ms}]}]
events: [{at: 3s, kill: busiest}]
`), Options{})
	wantRightAnswers(t, result)
	r := result.Report
	if c := r.Total; *c.PageP99MS == 0 || *c.PageP99MS > 4000 || c.LateFrames > 0.5 || c.VideoKbps > 45 || r.Promises.Resume.Checked == 0 || r.Relay.VideoStreams < 7 {
		t.Error("the tracks were not played as written")
	}
}
