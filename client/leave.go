package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// sayLeave closes the sockets. If the owner has died, the room's changes wait until another node has this word.
func (c *Client) sayLeave() {
	epoch, route := c.machine.IsolatedEpoch(), c.machine.Route()
	var untold []string
	if c.room == "" && epoch == 0 { // a dial with no answer may have arrived, and its close would pass for a crash
		untold = slices.Clone(c.firstDials)
	}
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
		untold = append(untold, route.Owner.URL)
	}
	if !openElsewhere && epoch == 0 {
		for _, standby := range route.Standbys {
			untold = append(untold, standby.URL)
		}
	}
	slices.Sort(untold)
	for _, url := range slices.Compact(untold) {
		c.postLeave(url, epoch)
	}
}

func (c *Client) postLeave(url string, epoch uint64) {
	p, token := c.newPoster(url, protocol.Join{Client: c.id}), c.token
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
