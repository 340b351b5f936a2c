package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"
	"sync"

	"github.com/gorilla/websocket"
)

// relay speaks one relay's signalling for one participant. Everything it
// opens lasts until the context ends.
type relay interface {
	// publish joins the room and negotiates the participant's own tracks.
	publish(ctx context.Context) error
	// subscribe asks for everyone else's. The whole room is publishing by then.
	subscribe(ctx context.Context) error
}

var relays = map[string]func(addr string, p *participant) relay{
	"brightrelay": newBrightrelay,
	"livekit":     newLiveKit,
	"janus":       newJanus,
	"galene":      newGalene,
	"mediasoup":   newMediasoup,
}

// signalling is a WebSocket that any goroutine may write to.
type signalling struct {
	*websocket.Conn
	mu sync.Mutex
}

func dial(ctx context.Context, url string, protocols ...string) (*signalling, error) {
	dialer := websocket.Dialer{Subprotocols: protocols}
	conn, _, err := dialer.DialContext(ctx, url, nil) //nolint:bodyclose // the dialer has closed it
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return &signalling{Conn: conn}, nil
}

func (s *signalling) sendJSON(v any) error {
	data, err := json.Marshal(v) // WriteJSON adds a newline, which Janus rejects
	if err != nil {
		return err
	}
	return s.send(websocket.TextMessage, data)
}

func (s *signalling) sendBinary(data []byte) error { return s.send(websocket.BinaryMessage, data) }

func (s *signalling) send(kind int, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.WriteMessage(kind, data)
}

// serve repeats step until it fails, and logs a failure in mid-run.
func serve(ctx context.Context, p *participant, step func() error) {
	for {
		if err := step(); err != nil {
			if ctx.Err() == nil {
				log.Printf("%s: signalling: %v", p.name, err)
			}
			return
		}
	}
}

// request returns the body of a successful HTTP call.
func request(ctx context.Context, method, url, body string, header http.Header) (string, error) {
	r, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	r.Header = header
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s", method, url, reply)
	}
	return string(reply), err
}

type object = map[string]any
