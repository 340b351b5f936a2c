package client

import (
	"context"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/client/choice"
	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/turn/turnclient"
)

// turnTrial is how long TURN has to answer. A handshake on a lossy link takes seconds.
const turnTrial = 8 * time.Second

// delivery is what a connection keeps for the choice between UDP and TURN.
type delivery struct {
	candidates []netip.AddrPort
	viaTURN    bool
	heardAt    time.Duration // when its checks began, it was put to use, or SRTP or SRTCP last came
	// By the relay's last report:
	unheard time.Duration
	narrow  bool
}

func (c *connection) wantsTURN() bool {
	return c.client.config.ForceTURN || len(c.servers) > 0 && c.client.chooser.TURN()
}

func (c *Client) noteQuality(report *protocol.Quality) {
	if owner := c.live; owner != nil {
		owner.delivery.narrow, owner.delivery.unheard = report.NarrowPath, 0
		if c.now-owner.lastSent < time.Second { // one who is alone and muted may send nothing
			owner.delivery.unheard = time.Duration(report.UnheardMillis) * time.Millisecond
		}
	}
}

// chooseTransport leaves the choice to any Network whose sockets are not the system's, since a trial uses those.
func (c *Client) chooseTransport() {
	_, records := c.network.(clienthooks.Recorder)
	if _, own := c.network.(*systemNetwork); !own && !records || c.config.ForceTURN {
		return
	}
	var try choice.Trial
	var reconnect bool
	if owner := c.used; owner != nil && len(owner.flows) > 0 && len(owner.servers) > 0 {
		d := owner.delivery
		try, reconnect = c.chooser.Tick(c.now, choice.Connection{Up: owner == c.live, Silent: max(c.now-d.heardAt, d.unheard), Narrow: d.narrow})
	}
	switch try {
	case choice.UDP:
		c.tryUDP()
	case choice.TURN:
		c.tryTURN(c.used.servers)
	case choice.NoTrial:
	}
	for _, each := range c.connections {
		if reconnect || len(each.flows) > 0 && each.delivery.viaTURN != each.wantsTURN() {
			each.report(failover.Failed)
		}
	}
}

// tryUDP includes the standbys' ports. If only the owner is out of reach, the cluster moves the room, and needs their connections for that.
func (c *Client) tryUDP() {
	var ports []netip.AddrPort
	for _, each := range c.connections {
		ports = append(ports, each.delivery.candidates...)
	}
	url := c.machine.Route().Owner.URL
	go func() {
		verdict := choice.Try(context.Background(), url, c.config.TLS, ports) // it ends within seconds
		c.mail.Post(func() { c.chooser.Tried(c.now, verdict) })
	}()
}

func (c *Client) tryTURN(servers []protocol.ICEServer) {
	config := turnclient.Config{Servers: servers, Dial: c.network.DialContext, TLS: c.config.TLS}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), turnTrial)
		defer cancel()
		err := turnclient.Reach(ctx, config)
		c.mail.Post(func() { c.chooser.TriedTURN(c.now, err == nil) })
	}()
}
