package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// sayLeave closes the sockets. If the owner has died, the room's changes wait until another node has this word.
func (c *Client) sayLeave() {
	epoch, route := c.machine.IsolatedEpoch(), c.machine.Route()
	var anyOpen, openElsewhere bool
	for _, s := range c.sockets {
		if epoch == 0 || s.relay == route.Owner.ID {
			s.send(protocol.Message{Type: protocol.TypeLeave, Epoch: epoch})
		}
		if s.out.Load() != nil {
			anyOpen, openElsewhere = true, openElsewhere || s.relay != "" && s.relay != route.Owner.ID
		}
		s.close()
	}
	if !anyOpen && route.Owner.ID != "" {
		c.postLeave(route.Owner, epoch)
	}
	if !openElsewhere && epoch == 0 {
		for _, standby := range route.Standbys {
			c.postLeave(standby, 0)
		}
	}
}

func (c *Client) postLeave(relay protocol.Relay, epoch uint64) {
	p, token := c.newPoster(relay.URL, protocol.Join{Client: c.id}), c.token
	address := fmt.Sprint(p.join.PostURL(p.url, protocol.Path), "&epoch=", epoch)
	c.running.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), farewellTimeout)
		defer cancel()
		defer p.CloseIdleConnections()
		if request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader(token)); err == nil {
			if response, err := p.RoundTrip(request); err == nil { // nobody is left to tell of a failure
				response.Body.Close()
			}
		}
	})
}
