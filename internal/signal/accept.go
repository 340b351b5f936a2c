package signal

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/token"
)

// admitWithin spans an election in the store.
const admitWithin = 2500 * time.Millisecond

// Directory knows where rooms are.
type Directory interface {
	// Admit returns the room as the store has it now, after passing it to
	// Hub.Apply. If this relay is the owner, the client is stored in it.
	// A *protocol.Error goes to the client as it is.
	Admit(ctx context.Context, claims token.Claims, client string) (room.Room, protocol.Route, error)
	// Complained says that a room's Presence has a complaint.
	Complained(roomID string)
}

// Handler returns the handler for protocol.Path.
func (h *Hub) Handler(directory Directory) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Any page may connect: the token is the authority, and no cookie is read.
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{
			Subprotocols: []string{protocol.Subprotocol}, InsecureSkipVerify: true, CompressionMode: protocol.Compression,
		})
		if err != nil {
			h.count("bad_handshakes")
			return
		}
		conn.SetReadLimit(protocol.MaxMessageBytes)
		join, refusal := protocol.ParseJoin(r)
		if h.connections.Add(1) > int64(h.config.MaxConnections) {
			refusal = protocol.NewError(protocol.CodeUnavailable, "this relay has too many connections")
		}
		s := newSession(conn, directory, join)
		if refusal == nil {
			refusal = h.admit(s, join.Token)
		}
		if refusal != nil {
			h.count("refused_" + string(refusal.Code))
			s.hangUp(refusal, 0)
		}
		// Returning frees the request, its buffers and the stack that admission grew.
		go func() {
			defer h.connections.Add(-1)
			s.serve(refusal == nil)
		}()
	})
}

// admit starts the session, or says why not.
func (h *Hub) admit(s *session, signed string) (refusal *protocol.Error) {
	// A token's expiry is final, so it must not be judged by a clock that the peers may yet outvote.
	if !h.config.Clock.Settled() {
		return protocol.NewError(protocol.CodeUnavailable, "this relay has not joined the cluster yet")
	}
	claims, err := h.config.Tokens.Verify(signed, h.config.Clock.Now())
	if err != nil {
		return protocol.NewError(protocol.CodeBadToken, err.Error())
	}
	endTurn, ok := h.turns.take()
	if !ok {
		return protocol.NewError(protocol.CodeUnavailable, "this relay has too many joins waiting")
	}
	s.endTurn = endTurn
	defer func() {
		if refusal != nil {
			endTurn()
		}
	}()
	s.claims, s.client = claims, room.ClientKey(claims.Member, s.client)

	// The lesson exists before the store is read, so no later record can miss it.
	l := h.open(claims.Room)
	refusal = l.expect(s)
	l.mu.Unlock()
	if refusal != nil {
		return refusal
	}
	ctx, cancel := context.WithTimeout(context.Background(), admitWithin)
	defer cancel()
	record, route, err := s.directory.Admit(ctx, claims, s.client)

	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.expected, s)
	if refusal, ok := errors.AsType[*protocol.Error](err); ok {
		return refusal
	}
	if err != nil {
		return protocol.NewError(protocol.CodeUnavailable, err.Error())
	}
	if !h.serves(record) {
		s.out.Send(protocol.Message{Type: protocol.TypeRoute, Route: &route})
		return errElsewhere
	}
	return l.attach(s)
}

func (h *Hub) serves(record room.Room) bool {
	return record.Owner == h.config.Relay || record.Standby == h.config.Relay
}
