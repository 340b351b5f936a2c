package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/pki"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/signal"
)

// call is the body of a request to another node.
type call struct {
	// To guards against an address that has changed hands.
	To string `json:"to"`
	// Room, if set, is applied before the reply, which has its statistics if Stats is set.
	Room     *room.Room `json:"room,omitempty"`
	Revision int64      `json:"revision,omitempty"`
	Stats    bool       `json:"stats,omitempty"`
	// Silent is the caller's word on rooms that the callee stands by for.
	signal.Silent
}

const callPath = "/peer/v1/call"

func newPeerClient(keys *pki.Keys) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: keys.ClientTLS(), ForceAttemptHTTP2: true,
		TLSHandshakeTimeout: writeWithin, IdleConnTimeout: time.Minute,
		// After a cut, a new connection is quicker than TCP's backed-off retransmissions.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: time.Second},
	}}
}

func (c *Cluster) serveCalls(ctx context.Context) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+callPath, func(w http.ResponseWriter, r *http.Request) {
		var request call
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if request.To != c.name {
			http.Error(w, "this is another relay", http.StatusMisdirectedRequest)
		} else {
			_ = json.NewEncoder(w).Encode(c.answer(request))
		}
	})
	server := &http.Server{
		Handler: mux, TLSConfig: c.config.Keys.ServerTLS(), ReadHeaderTimeout: 5 * time.Second,
		ErrorLog: slog.NewLogLogger(c.config.Log.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.ServeTLS(c.config.Calls, "", "")
}

func (c *Cluster) answer(request call) []api.PersonStats {
	c.config.Hub.TellSilent(request.Silent)
	if request.Room == nil {
		return nil
	}
	r := *request.Room
	r.Revision = request.Revision
	c.apply(r)
	if !request.Stats {
		return nil
	}
	return c.config.Hub.Stats(request.Room.ID)
}

func (c *Cluster) call(ctx context.Context, request call) (people []api.PersonStats, err error) {
	if request.To == c.name {
		return c.answer(request), nil
	}
	c.mu.Lock()
	relay, known := c.ring.relay(request.To)
	c.mu.Unlock()
	if !known {
		return nil, fmt.Errorf("relay %s is not registered", request.To)
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+relay.PeerAddr+callPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.peerHTTP.Do(post)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("relay %s answered %s", request.To, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&people)
	return people, err
}
