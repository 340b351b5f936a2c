package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// The pause between attempts grows between these, so a client that waits for long costs the cluster little.
	firstPreparePause, longestPreparePause = time.Second, 10 * time.Second
	// prepareWithin is for one attempt, and allows for a very lossy link.
	prepareWithin = 10 * time.Second
)

// Prepared is a client that has yet to join.
type Prepared struct {
	client *Client
	stop   context.CancelFunc
}

// Prepare connects ahead of a join, which is then much quicker. Nobody sees or hears the member until then, and no callback is made.
// It returns after one attempt, or when ctx ends. While nobody is in the lesson, or it cannot be reached, it keeps trying.
// Only a bad Config makes it fail: a relay's refusal comes from the join.
func Prepare(ctx context.Context, config Config) (*Prepared, error) {
	c, err := newOnSystem(config)
	if err != nil {
		return nil, err
	}
	return c.prepare(ctx), nil
}

func (c *Client) prepare(ctx context.Context) *Prepared {
	c.preparing = true
	preparing, stop := context.WithCancel(context.Background())
	first, tried := context.WithCancel(ctx)
	go c.keepPrepared(preparing, c.join(), tried)
	go c.pollUntilDone()
	<-first.Done()
	return &Prepared{c, stop}
}

// Join enters the lesson, as the function Join does.
func (p *Prepared) Join(ctx context.Context) (*Client, error) {
	p.stop()
	p.client.mail.Post(p.client.enter)
	return p.client.awaitJoined(ctx)
}

// Close gives the connection up. After a Join it does nothing.
func (p *Prepared) Close() {
	p.stop()
	p.client.mail.Post(func() {
		if p.client.preparing {
			p.client.end(context.Canceled)
		}
	})
}

// preparation is a connection that the failover machine does not know yet.
type preparation struct {
	media *connection
	url   string
	up    chan struct{}
	lost  chan struct{}
}

func (c *Client) keepPrepared(ctx context.Context, join protocol.Join, tried func()) {
	defer tried()
	join.Socket = 1
	for pause, i := firstPreparePause, 0; ctx.Err() == nil; pause, i = min(pause+pause/4, longestPreparePause), i+1 {
		if p := c.prepareAt(ctx, baseURL(c.config.URLs[i%len(c.config.URLs)]), join); p != nil {
			tried()
			select {
			case <-p.lost:
			case <-ctx.Done():
			}
		}
		tried()
		wait.Sleep(ctx, pause*3/4+rand.N(pause/2))
	}
}

// prepareAt returns nil unless it has connected.
func (c *Client) prepareAt(ctx context.Context, url string, join protocol.Join) *preparation {
	ctx, cancel := context.WithTimeout(ctx, prepareWithin)
	defer cancel()
	m := c.askToPrepare(ctx, url, join)
	if m.Type == protocol.TypeRoute {
		url = baseURL(m.Route.Owner.URL)
		m = c.askToPrepare(ctx, url, join)
	}
	if m.Type != protocol.TypeOffer {
		return nil
	}
	p := &preparation{url: url, up: make(chan struct{}), lost: make(chan struct{})}
	c.mail.Post(func() { c.connectPrepared(p, m) })
	select {
	case <-p.up:
		return p
	case <-p.lost:
	case <-ctx.Done():
	}
	return nil
}

func (c *Client) askToPrepare(ctx context.Context, url string, join protocol.Join) (none protocol.Message) {
	p := c.newPoster(url, join)
	defer p.CloseIdleConnections()
	response, err := p.post(ctx, protocol.PreparePath, nil)
	if err != nil {
		return none
	}
	defer response.Body.Close()
	if messages, _ := readMessages(response.Body); len(messages) > 0 {
		return messages[0]
	}
	return none
}

// The methods below belong to the goroutine that polls.

func (c *Client) connectPrepared(p *preparation, offer protocol.Message) {
	if !c.preparing || c.Status() == Closed {
		return
	}
	c.discardPrepared()
	c.prepared, p.media = p, newConnection(c, offer.Relay, offer.Connection)
	p.media.servers, p.media.awaitsRelay = offer.ICEServers, true
	c.negotiate(p.media, ownPart(offer))
}

func (c *Client) discardPrepared() {
	if p := c.prepared; p != nil {
		c.prepared = nil
		p.media.close()
		close(p.lost)
	}
}

// enter begins the stay. Its age counts from now, so a lobby's wait makes it no older than the member's other devices.
func (c *Client) enter() {
	if !c.preparing {
		return
	}
	urls := c.config.URLs
	if c.prepared != nil {
		urls = append([]string{c.prepared.url}, urls...)
	}
	if c.prepared != nil && c.prepared.media.channel == nil {
		c.discardPrepared()
	}
	c.preparing, c.began, c.machine = false, Now(), newMachine(urls, c.conduct)
}

// openConnection takes the prepared one, if that is the one which a relay has named.
func (c *Client) openConnection(relay, id string) *connection {
	if p := c.prepared; p != nil && p.media.id == id {
		c.prepared, p.media.delivery.heardAt = nil, c.now
		return p.media
	}
	c.discardPrepared()
	return newConnection(c, relay, id)
}
