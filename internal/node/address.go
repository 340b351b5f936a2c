package node

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/turn"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// lookUpEvery is how soon a new address of the URL's host is advertised.
const lookUpEvery = 5 * time.Second

// followAddress keeps the media addresses those of the URL's host, unless a setting gives them.
// An answer that the node would not have started with, or that needs other sockets, changes nothing.
func (n *node) followAddress(ctx context.Context) {
	sorted := func(addrs []netip.AddrPort) []netip.AddrPort {
		return slices.SortedFunc(slices.Values(addrs), netip.AddrPort.Compare)
	}
	for advertised := n.mediaAdvertise; len(n.MediaAdvertise) == 0 && wait.Sleep(ctx, lookUpEvery); {
		now := plan{Settings: n.Settings, host: n.host, lookUp: n.lookUp}
		if now.planMedia(ctx) != nil || now.mediaListen != n.mediaListen || slices.Equal(sorted(now.mediaAdvertise), sorted(advertised)) {
			continue
		}
		advertised = now.mediaAdvertise
		if n.engine.Advertise(advertised); n.turn != nil {
			n.turn.SetMedia(n.mediaPorts())
		}
		n.log.Warn("the host of --url has new addresses", "media", n.engine.Addrs())
	}
}

// mediaPorts tells TURN where each advertised address leads.
func (n *node) mediaPorts() (ports []turn.MediaPort) {
	shards := n.engine.Status()
	for i, port := range n.engine.Ports() {
		local := shards[i].Addr
		if local.Addr().IsUnspecified() {
			local = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), local.Port())
		}
		for _, advertised := range port.Advertised {
			ports = append(ports, turn.MediaPort{Advertised: advertised, Local: local})
		}
	}
	return ports
}
