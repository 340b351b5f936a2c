package main

import (
	"context"
	"fmt"
	"net/http"
)

// mediasoup has no signalling of its own. This adapter trades SDP with the
// small server in peers/mediasoup.cjs.
type mediasoup struct {
	addr string
	p    *participant
}

func newMediasoup(addr string, p *participant) relay { return &mediasoup{addr: addr, p: p} }

func (m *mediasoup) publish(ctx context.Context) error {
	c, offer, err := m.p.publishConnection(ctx)
	if err != nil {
		return err
	}
	answer, err := m.post(ctx, "publish", offer)
	if err != nil {
		return err
	}
	return c.accept(answer)
}

func (m *mediasoup) subscribe(ctx context.Context) error {
	offer, err := m.post(ctx, "subscribe", "")
	if err != nil {
		return err
	}
	c, err := m.p.subscribeConnection(ctx)
	if err != nil {
		return err
	}
	answer, err := c.answer(offer)
	if err != nil {
		return err
	}
	_, err = m.post(ctx, "start", answer)
	return err
}

func (m *mediasoup) post(ctx context.Context, action, body string) (string, error) {
	url := fmt.Sprintf("http://%s/%s/%d/%s", m.addr, action, m.p.room.id, m.p.name)
	return request(ctx, http.MethodPost, url, body, http.Header{})
}
