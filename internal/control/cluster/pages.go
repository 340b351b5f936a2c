package cluster

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
)

// PageSources returns the URLs of the living relays whose pages every node serves in an upgrade, or none if this one's are those.
// They have the lowest digest. So all nodes agree, also with a release that has none and serves only its own.
func (c *Cluster) PageSources(ctx context.Context) []string {
	if !c.hasJoined() {
		return nil
	}
	relays := ask(c, func(p *plan.Planner, _ time.Duration) []store.Relay { return slices.Clone(p.Relays()) })
	return pageSources(c.config.Self, relays, func(names ...string) map[string]detect.Report { return c.reports(ctx, names...) })
}

func pageSources(self store.Relay, relays []store.Relay, living func(names ...string) map[string]detect.Report) (urls []string) {
	lower := slices.DeleteFunc(relays, func(r store.Relay) bool { return r.Name == self.Name || r.PagesDigest() >= self.Pages.Digest })
	if len(lower) == 0 {
		return nil
	}
	var names []string
	for _, r := range lower {
		names = append(names, r.Name)
	}
	alive := living(names...)
	lower = slices.DeleteFunc(lower, func(r store.Relay) bool { _, is := alive[r.Name]; return !is })
	slices.SortFunc(lower, func(a, b store.Relay) int { return cmp.Compare(a.PagesDigest(), b.PagesDigest()) })
	for _, r := range lower {
		if r.PagesDigest() == lower[0].PagesDigest() {
			urls = append(urls, r.URL)
		}
	}
	return urls
}
