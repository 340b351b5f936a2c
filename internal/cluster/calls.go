package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/pki"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/signal"
	"github.com/brightbay/brightrelay/internal/store"
)

// checkAgainAfter is how often a pending change looks for a takeover, and calls a relay again.
const checkAgainAfter = 100 * time.Millisecond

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

// AwaitApplied implements api.Cluster. It hands the record to every relay that
// may carry the room, and waits until each has applied it or has dropped out of the record.
func (c *Cluster) AwaitApplied(ctx context.Context, r room.Room) error {
	c.announceReservation(r)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting := carriers(r, r.Epoch)
	confirmed := make(chan string, len(waiting))
	for _, relay := range waiting {
		go func() {
			for ok := true; ok; ok = wait(ctx, time.After(checkAgainAfter)) {
				if _, err := c.call(ctx, call{To: relay, Room: &r, Revision: r.Revision}); err == nil {
					confirmed <- relay
					return
				}
			}
		}()
	}
	for len(waiting) > 0 {
		select {
		case relay := <-confirmed:
			waiting = slices.DeleteFunc(waiting, func(name string) bool { return name == relay })
		case <-time.After(checkAgainAfter):
			if latest, err := c.config.Store.Get(ctx, r.ID); err == nil || errors.Is(err, store.ErrNotFound) {
				still := carriers(latest, r.Epoch)
				waiting = slices.DeleteFunc(waiting, func(name string) bool { return !slices.Contains(still, name) })
			}
		case <-ctx.Done():
			c.count("changes_pending", 1)
			return fmt.Errorf("waiting for relay %s", strings.Join(waiting, " and "))
		}
	}
	return nil
}

// Stats implements api.Cluster.
func (c *Cluster) Stats(ctx context.Context, r room.Room) ([]api.PersonStats, error) {
	if r.Owner == "" {
		return nil, nil
	}
	people, err := c.call(ctx, call{To: r.Owner, Room: &r, Revision: r.Revision, Stats: true})
	if err != nil {
		return nil, &api.Error{Code: api.CodeUnavailable, Message: "the room's relay, " + r.Owner + ", does not answer"}
	}
	return people, nil
}
