package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
)

// brightrelay follows "The smallest client" of docs/protocol.md, against one node.
type brightrelay struct {
	addr string
	p    *participant
	ws   *signalling
	c    *connection
}

func newBrightrelay(addr string, p *participant) relay { return &brightrelay{addr: addr, p: p} }

// publish returns once the first offer is answered. Later ones bring the others' tracks.
func (b *brightrelay) publish(ctx context.Context) error {
	token, err := b.admit(ctx)
	if err != nil {
		return err
	}
	url := fmt.Sprintf("ws://%s/v1/signal?client=yardstick-%s", b.addr, b.p.name)
	if b.ws, err = dial(ctx, url, "brightrelay.v1", "token."+token); err != nil {
		return err
	}
	if b.c, err = b.p.twoWayConnection(ctx); err != nil {
		return err
	}
	for b.c.pc.LocalDescription() == nil {
		if err := b.step(); err != nil {
			return err
		}
	}
	go serve(ctx, b.p, b.step)
	return nil
}

// subscribe has nothing to do: everyone gets everyone.
func (b *brightrelay) subscribe(context.Context) error { return nil }

// admit makes the participant a member, and the room if it is the first. It returns their token.
func (b *brightrelay) admit(ctx context.Context) (string, error) {
	room, role := fmt.Sprintf("/v1/rooms/r%d", b.p.room.id), "student"
	if b.p == b.p.room.people[0] {
		role = "tutor"
		if _, err := b.call(ctx, http.MethodPut, room, "{}"); err != nil {
			return "", err
		}
	}
	member := room + "/members/" + b.p.name
	if _, err := b.call(ctx, http.MethodPut, member, fmt.Sprintf(`{"name": %q, "role": %q}`, b.p.name, role)); err != nil {
		return "", err
	}
	reply, err := b.call(ctx, http.MethodPost, member+"/token", "{}")
	if err != nil {
		return "", err
	}
	var granted struct{ Token string }
	err = json.Unmarshal([]byte(reply), &granted)
	return granted.Token, err
}

func (b *brightrelay) call(ctx context.Context, method, path, body string) (string, error) {
	return request(ctx, method, "http://"+b.addr+path, body, http.Header{
		"Authorization": {"Bearer " + os.Getenv("BRIGHTRELAY_API_KEY")},
		"Content-Type":  {"application/json"},
	})
}

func (b *brightrelay) step() error {
	var m struct {
		Type, SDP string
		ID        int
		Route     struct{ Epoch uint64 }
		Error     struct{ Code, Message string }
	}
	if err := b.ws.ReadJSON(&m); err != nil {
		return err
	}
	switch m.Type {
	case "route":
		return b.ws.sendJSON(object{"type": "switched", "epoch": m.Route.Epoch})
	case "offer":
		answer, err := b.c.answer(m.SDP)
		if err != nil {
			return err
		}
		return b.ws.sendJSON(object{"type": "answer", "id": m.ID, "sdp": answer})
	case "paused":
		b.p.count[pauses].Add(1)
	case "error":
		return fmt.Errorf("brightrelay: %s: %s", m.Error.Code, m.Error.Message)
	}
	return nil
}
