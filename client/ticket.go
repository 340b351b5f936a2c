package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// A slow dial is also posted, on one new connection after another: see protocol.TicketPath.
const (
	// askEvery is longer than most bursts of loss. A WebSocket on a good link has opened by then.
	askEvery     = 100 * time.Millisecond
	mostRequests = 6
	// openSocketTurns are skipped if the WebSocket has opened before the first. It more likely waits for the store than for TCP.
	openSocketTurns = 4
	// A crowd that keeps dialling a slow cluster must not multiply its load. So a client makes so many requests, and then one now and then.
	requestBurst, requestEvery = 2 * mostRequests, 2 * time.Second
)

// poster posts one dial to one node.
type poster struct {
	*http.Transport
	url  string
	join protocol.Join
}

func (c *Client) newPoster(url string, join protocol.Join) poster {
	const idleFor = 2 * time.Second // a hello follows its ticket at once
	return poster{&http.Transport{TLSClientConfig: c.config.TLS, DialContext: c.network.DialContext, IdleConnTimeout: idleFor}, url, join}
}

func (p poster) post(ctx context.Context, path string, more []byte) (*http.Response, error) {
	body := append([]byte(p.join.Token+" "), more...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.join.PostURL(p.url, path), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	return p.RoundTrip(request)
}

func readMessages(body io.Reader) (messages []protocol.Message, err error) {
	var texts []json.RawMessage
	if err := json.NewDecoder(io.LimitReader(body, 2*protocol.MaxMessageBytes)).Decode(&texts); err != nil {
		return nil, err
	}
	for _, text := range texts {
		m, err := protocol.Decode(text)
		if err != nil {
			return nil, err
		}
		messages = append(messages, m)
	}
	return messages, nil
}

// ticket is the requests for one socket's. If they fail, as on an older relay, the WebSocket works alone.
type ticket struct {
	poster
	settle    context.CancelFunc // ends them
	asked     atomic.Bool
	enough    atomic.Bool // no more may begin
	unwelcome atomic.Bool // the relay is busy, or has no tickets
}

var errNoTickets = errors.New("the node gives no ticket")

func (c *Client) requestTicket(s *socket) {
	if resumes := c.member != "" && s.url == c.machine.Route().Owner.URL; !resumes && c.machine.ToldBusy() {
		return
	}
	ctx, settle := context.WithCancel(s.ctx)
	t := &ticket{poster: c.newPoster(s.url, s.join), settle: settle}
	s.ticket = t
	context.AfterFunc(s.ctx, t.CloseIdleConnections)
	ask := func() {
		if messages, err := t.ask(ctx); err == nil {
			c.mail.Post(func() { c.takeTicket(s, messages) })
		}
		t.enough.Store(true)
	}
	go func() {
		for requests, openFor := 0, 0; requests < mostRequests && wait.Sleep(ctx, askEvery) && !t.enough.Load(); {
			if s.out.Load() != nil && requests == 0 && openFor < openSocketTurns {
				openFor++
				continue
			}
			if requests++; c.ticketRequests.Allow() {
				go ask()
			}
		}
	}()
}

func (t *ticket) ask(ctx context.Context) ([]protocol.Message, error) {
	t.asked.Store(true)
	response, err := t.post(ctx, protocol.TicketPath, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.enough.Store(true)
		if t.unwelcome.Store(true); response.StatusCode != http.StatusAccepted {
			return nil, errNoTickets
		}
	}
	return readMessages(response.Body)
}

func (c *Client) takeTicket(s *socket, messages []protocol.Message) {
	for i, m := range messages {
		if s.bond.Take(uint32(i + 1)) {
			c.receive(s, m)
		}
	}
}

// postHello follows a socket's first offer. If the dial was slow, a connection is open, and the control channel needs three more round trips.
func (s *socket) postHello(hello protocol.Hello) {
	t := s.ticket
	if t == nil {
		return
	}
	s.ticket = nil
	spared := t.unwelcome.Load() && s.out.Load() != nil // a busy relay needs no hello, if a WebSocket can take the answer
	if t.settle(); t.asked.Load() && !spared && hello.SDP != "" {
		go func() {
			if response, err := t.post(s.ctx, protocol.HelloPath, hello.Marshal()); err == nil {
				response.Body.Close()
			}
			t.CloseIdleConnections()
		}()
	}
}

// dropTicket is for a socket whose connection is up, so that no hello is due.
func (s *socket) dropTicket() { s.postHello(protocol.Hello{}) }
