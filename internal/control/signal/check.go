package signal

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/store"
)

const (
	// checkLasts is how long a check's TURN credentials work, unless its client hangs up first.
	checkLasts = 30 * time.Second
	// Past readRoomWithin the network is checked without the room.
	readRoomWithin = 2 * time.Second
)

// ServeCheck tells a client how to test its network. It opens no session and writes nothing, so no lesson learns of it.
func (h *Hub) ServeCheck(w http.ResponseWriter, r *http.Request) {
	if h.door.newLessons.Wait(r.Context()) != nil {
		return
	}
	join, refusal := protocol.ParseJoin(r)
	socket, err := acceptWebSocket(w, r)
	if err != nil {
		h.count("bad_handshakes")
		return
	}
	socket.SetReadLimit(lastMessageBytes)
	defer socket.Close(0)
	reply := protocol.Message{Type: protocol.TypeCheck, Error: refusal}
	var claims token.Claims
	if reply.Error == nil {
		claims, reply.Error = h.config.verify(join.Token)
	}
	if reply.Error != nil {
		socket.Send(reply)
		return
	}
	// Checks are counted apart, so that they keep no join out.
	leave, ok := h.door.enter(dialler{claims.Room, claims.Member, "check"})
	if !ok {
		reply.Error = protocol.NewError(protocol.CodeUnavailable, "this member has too many checks under way")
		socket.Send(reply)
		return
	}
	defer leave()
	if reply.Check, reply.Error = h.describeCheck(r.Context(), claims); reply.Check == nil {
		socket.Send(reply)
		return
	}
	connlimit.Keep(connlimit.Conn(r.Context()))
	secrets := credentials{&h.config}
	id := secrets.SessionID()
	if reply.ICEServers = secrets.ICEServers(id); reply.ICEServers != nil {
		defer h.config.RevokeTURN(id)
	}
	h.count("checks")
	socket.Send(reply)
	socket.Close(checkLasts)
	_, _ = socket.Read()
}

// describeCheck returns no Check for a token that will never admit anybody. One whose room has yet to open gets both.
func (h *Hub) describeCheck(ctx context.Context, claims token.Claims) (*protocol.Check, *protocol.Error) {
	ports := h.config.Engine.Ports()
	check := &protocol.Check{FirstPort: ports[0].Advertised, LastPort: ports[len(ports)-1].Advertised}
	ctx, cancel := context.WithTimeout(ctx, readRoomWithin)
	defer cancel()
	record, err := h.config.ReadRoom(ctx, claims.Room)
	if errors.Is(err, store.ErrNotFound) {
		return nil, protocol.NewError(protocol.CodeNoRoom, "there is no such room")
	} else if err != nil {
		return check, protocol.NewError(protocol.CodeUnavailable, "this relay cannot read the room")
	}
	if refusal := lesson.Admissible(record, claims, "check", protocol.Seen{}); refusal != nil {
		return nil, refusal
	}
	refusal := lesson.OutsideHours(record.Rules, h.config.Clock.Now())
	if refusal != nil && refusal.Code == protocol.CodeClosed {
		return nil, refusal
	}
	member, _ := record.Member(claims.Member)
	check.Role, check.Denied, check.Record = string(member.Role), member.Denied, record.Record
	return check, refusal
}
