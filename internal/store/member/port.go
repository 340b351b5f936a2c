package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
)

// routes are what members ask of each other. Clients take the door instead.
func (m *Member) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statusPath, m.serveStatus)
	mux.HandleFunc("GET "+readPath, m.serveRead)
	mux.HandleFunc("POST "+imagePath, m.serveImage)
	mux.HandleFunc("POST "+refusalPath, m.serveRefusal)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if etcd := m.etcd.Load(); etcd != nil {
			etcd.raft.ServeHTTP(thinReplies(w, r, etcd.behind), r)
		} else {
			http.Error(w, "this member is catching up", http.StatusServiceUnavailable)
		}
	})
	return mux
}

// call makes a request of another member, and returns the body of a success.
func (m *Member) call(ctx context.Context, method, name, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+m.config.Members[name]+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := m.peers.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return nil, errors.Join(fmt.Errorf("%s: %q", name, reason), response.Body.Close())
	}
	return response.Body, nil
}

// connections holds those that are open on the member's port.
type connections struct{ open sync.Map }

func (c *connections) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		c.open.Store(conn, nil)
	case http.StateClosed, http.StateHijacked:
		c.open.Delete(conn)
	}
}

func (c *connections) closeAll() {
	for conn := range c.open.Range {
		_ = conn.(*tls.Conn).NetConn().Close() // TLS's own Close would wait for a peer that is cut off
	}
}
