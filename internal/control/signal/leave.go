package signal

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// maxTokenBytes is several times the longest token.
const maxTokenBytes = 4 << 10

// ServeLeave takes the "leave" of a client that has no socket, such as a page that Firefox is replacing.
func (h *Hub) ServeLeave(w http.ResponseWriter, r *http.Request) {
	id := r.URL.Query().Get("client")
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxTokenBytes))
	if err != nil || !protocol.ClientPattern.MatchString(id) {
		http.Error(w, "to leave, name the client in the query, and send its token as the body", http.StatusBadRequest)
		return
	}
	claims, err := h.config.Tokens.Verify(string(body), h.config.Clock.Now())
	if err != nil && !errors.Is(err, token.ErrExpired) { // an expired token still shows who leaves
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	if !h.awaitLeaving(claims) {
		h.count("leaves_refused")
		http.Error(w, "this member leaves too often", http.StatusTooManyRequests)
		return
	}
	client := room.ClientKey(claims.Member, id)
	epoch, _ := strconv.ParseUint(r.URL.Query().Get("epoch"), 10, 64) // most have none
	vacated := false
	h.with(claims.Room, func(l *lesson.Lesson) {
		if vacated = l.Vacate(claims.Member, client, epoch); !vacated {
			l.Leave(claims.Member, client)
		}
	})
	if !vacated {
		h.left(claims, client)
	}
	w.WriteHeader(http.StatusNoContent)
}

// awaitLeaving waits in the line that all rooms' leaves share, unless the member has had their part of it.
func (h *Hub) awaitLeaving(claims token.Claims) (ok bool) {
	done, ok := h.door.enter(dialler{claims.Room, claims.Member, claims.Incarnation + "/leaves"})
	if !ok {
		return false
	}
	defer done()
	if ok = h.leaves.Allow(diallerOf(claims)); ok {
		h.door.leave()
	}
	return ok
}

// left takes a "leave" that came by no session.
func (h *Hub) left(claims token.Claims, client string) {
	h.Directory.Left(room.Departure{Room: claims.Room, Client: client, Below: room.EveryEpoch}, MediaLifetime)
}

// Leave takes one that a client has said to another node.
func (h *Hub) Leave(d room.Departure) {
	member, _, _ := strings.Cut(d.Client, "/")
	h.with(d.Room, func(l *lesson.Lesson) { l.Leave(member, d.Client) })
}
