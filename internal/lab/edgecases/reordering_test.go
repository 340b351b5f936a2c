package edgecases

import (
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

func TestReorderingIsNotReportedAsLoss(t *testing.T) {
	for name, c := range map[string]struct {
		link, events string
		losesReports bool
		least, most  float64
	}{
		"every other report is lost":        {losesReports: true, most: 0.02},
		"after a loss has brought requests": {link: "loss: 0.1,", events: "{at: 1s, set_link: bonded, to: {loss: 0}}", most: 0.02},
		"a real loss still shows":           {link: "loss: 0.1,", least: 0.05, most: 0.15},
	} {
		loss, reports := 0.0, 0
		simulate(t, fmt.Sprintf(`
duration: 20s
media: {client: sdk, adapts: true}
links: {bonded: {%s delay: 20ms, down: 20Mbps, reorder: 0.5, reorder_by: 60ms}}
rooms: [{name: pair, people: [{link: clean}, {link: bonded, camera: false}]}]
events: [%s]
`, c.link, c.events), sim.Options{Tap: func(p sim.Packet) bool {
			if p.Person != student || len(ofKind(wire.KindTransportFeedback, p.Data, p.RTCP && p.Up)) == 0 {
				return true
			}
			loss, reports = p.Peer.Stats().Loss, reports+1
			return !c.losesReports || reports%2 == 0
		}})
		if reports == 0 || loss < c.least || loss > c.most {
			t.Errorf("%s: the relay reports a loss of %.3f, after %d reports", name, loss, reports)
		}
	}
}

func TestALinkThatLosesAndReordersIsRepairedAndNotTakenForACrowds(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 25s
media: {client: sdk}
links:
  mild: {loss: 0.08, burst: 25ms, delay: 20ms, reorder: 0.25, reorder_by: 30ms, lossy_publish: false}
  heavy: {loss: 0.15, burst: 25ms, delay: 20ms, reorder: 0.5, reorder_by: 60ms, lossy_publish: false}
rooms:
  - {name: mild, count: 12, people: [{count: 2, link: mild}]}
  - {name: heavy, count: 6, people: [{count: 2, link: heavy}]}
expect: {mild.frozen: {max: 0.095}, heavy.late_frames: {max: 0.15}}
`, nil)
}
