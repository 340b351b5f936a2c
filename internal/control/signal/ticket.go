package signal

import (
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// maxTicketMessages is many times those that come before an offer.
const maxTicketMessages = 64

// ticket is a socket's messages up to its first offer, or its refusal. Its bond's lock guards it.
type ticket struct {
	messages []protocol.Message
	complete chan struct{}
}

func (t *ticket) note(m protocol.Message) {
	if m.SendsToWait(t.messages) {
		t.void()
	}
	select {
	case <-t.complete:
		if m.Type == protocol.TypeError { // its member may have been removed
			t.messages = nil
		}
	default:
		if m.Numbered() {
			t.messages = append(t.messages, m)
		}
		if m.Type == protocol.TypeOffer || m.Type == protocol.TypeError || len(t.messages) == maxTicketMessages {
			close(t.complete)
		}
	}
}

// void makes it empty for good.
func (t *ticket) void() {
	t.note(protocol.Message{Type: protocol.TypeError})
	t.messages = nil
}

// ServeTicket serves protocol.TicketPath. However many requests and carriers bring a dial, it is admitted once.
func (h *Hub) ServeTicket(w http.ResponseWriter, r *http.Request) { h.serveTicket(w, r, false) }

// ServePassedTicket is ServeTicket for a request that another node has passed on.
func (h *Hub) ServePassedTicket(w http.ResponseWriter, r *http.Request) { h.serveTicket(w, r, true) }

func (h *Hub) serveTicket(w http.ResponseWriter, r *http.Request, passed bool) {
	h.count("ticket_requests")
	if h.config.Engine.Joins().Waiting() { // then the relay is what dials wait for, and each request would add to that
		allowAnyPage(w)
		w.WriteHeader(http.StatusNoContent)
		return
	}
	p, ok := h.readPost(w, r)
	if !ok {
		return
	}
	defer p.leave()
	b, isNew := h.bondFor(p.join, p.claims)
	if b == nil {
		p.refuse(errDialsTooOften)
		return
	}
	if isNew {
		h.count("dials_by_ticket")
		go h.serveBond(r.Context(), b, Dial{Join: p.join, Unusable: true, Passed: passed, Open: func() (Carrier, error) { return b, nil }})
	}
	for held, waits := time.After(heldAfter), true; waits; {
		select {
		case <-held:
			p.hold()
		case <-b.ticket.complete:
			waits = false
		case <-b.ctx.Done():
			waits = false
		case <-r.Context().Done():
			return
		}
	}
	p.reply(b.issueTicket()...)
}

func (b *bond) issueTicket() []protocol.Message {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ticket.messages
}

// ServeHello serves protocol.HelloPath. By then TCP is connected, so this is often ahead of the control channel.
func (h *Hub) ServeHello(w http.ResponseWriter, r *http.Request) {
	p, ok := h.readPost(w, r)
	if !ok {
		return
	}
	defer p.leave()
	// Each dial has one turn, since a short hello can inflate to the full limit.
	if b, _ := h.bondOf(p.join, false); b != nil && !b.hadHello.Swap(true) {
		if e, err := protocol.ParseEnvelope(p.rest); err == nil && e.Kind == protocol.KindHello {
			go h.with(p.claims.Room, func(l *lesson.Lesson) { l.HelloOf(p.claims.Member, protocol.ParseHello(e)) }) // as in accept
		}
	}
	p.reply()
}

func (c *controlChannel) hello(e protocol.Envelope) (ok bool) {
	if ok = c.opens.Allow(); ok {
		c.runner.step(func(l *lesson.Lesson) { l.Hello(c.session, protocol.ParseHello(e)) })
	}
	return ok
}
