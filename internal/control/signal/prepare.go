package signal

import (
	"net/http"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// ServePrepare serves protocol.PreparePath. The reply has an offer, a route to the relay that has the lesson, a refusal or nothing.
func (h *Hub) ServePrepare(w http.ResponseWriter, r *http.Request) {
	p, ok := h.readPost(w, r)
	if !ok {
		return
	}
	defer p.leave()
	m := h.prepare(r, p)
	if rewrite := h.config.Rewrite; rewrite != nil {
		m, _ = rewrite(p.claims.Room, p.claims.Member, m) // if it fails, there is no message
	}
	if m.Type == "" {
		p.reply()
	} else {
		p.reply(m)
	}
}

func (h *Hub) prepare(r *http.Request, p post) protocol.Message {
	running := false
	if h.with(p.claims.Room, func(l *lesson.Lesson) { running = l.Running() }); !running {
		route := h.Directory.Locate(r.Context(), p.claims, room.ClientKey(p.claims.Member, p.join.Client))
		if route.Owner.ID == "" {
			return protocol.Message{}
		}
		return protocol.Message{Type: protocol.TypeRoute, Route: &protocol.Route{Owner: route.Owner}} // a guess has no place in the order of routes
	}
	if h.door.running.Wait(r.Context()) != nil {
		return protocol.Message{}
	}
	result := make(chan protocol.Message, 1)
	go h.open(p.claims.Room, func(l *lesson.Lesson) { // as in accept
		m, refusal := l.Prepare(p.join, p.claims)
		if refusal != nil {
			m = protocol.Message{Type: protocol.TypeError, Error: refusal}
		}
		result <- m
	})
	return <-result
}
