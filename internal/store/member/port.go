package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// routes are what members ask of each other. Clients take the door instead.
func (m *server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statusPath, m.serveStatus)
	mux.HandleFunc("GET "+clockPath, m.serveClock)
	mux.HandleFunc("GET "+readPath, m.serveRead)
	mux.HandleFunc("GET "+standingPath, m.serveStanding)
	mux.HandleFunc("POST "+imagePath, m.serveImage)
	mux.HandleFunc("POST "+refusalPath, m.serveRefusal)
	mux.HandleFunc("POST "+resetPath+"{peer}", m.serveReset)
	mux.HandleFunc("POST "+termPath+"{term}", m.serveTerm)
	mux.HandleFunc("POST "+snapshotPath, m.serveSnapshot)
	mux.HandleFunc("/", compressStreams(func(w http.ResponseWriter, r *http.Request) {
		m.noteCaller(r)
		if etcd := m.etcd.Load(); etcd != nil {
			m.streams.serve(etcd.raft, thinReplies(w, r, etcd.behind), r)
		} else {
			http.Error(w, "this member is catching up", http.StatusServiceUnavailable)
		}
	}))
	return m.signed(mux)
}

// call makes a request of another member, and returns the body of a success.
func (m *server) call(ctx context.Context, method, name, path string) (io.ReadCloser, error) {
	response, err := m.send(ctx, method, m.config.Members[name], name, path)
	if err != nil {
		return nil, err
	}
	if err := m.checkSender(name, response.Header); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return nil, errors.Join(fmt.Errorf("%s: %q", name, reason), response.Body.Close())
	}
	return response.Body, nil
}

func (m *server) send(ctx context.Context, method, address, addressee, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(AddresseeHeader, addressee)
	return m.peers.Do(request)
}

// quorumOfOthers asks all other members at once, and reports whether a quorum says yes within readTimeout.
func (m *server) quorumOfOthers(ctx context.Context, ask func(ctx context.Context, name string) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	answers := make(chan bool, len(m.config.Members))
	for name := range m.config.Members {
		if name != m.config.Name {
			go func() { answers <- ask(ctx, name) }()
		}
	}
	missing := quorumOf(len(m.config.Members))
	for pending := len(m.config.Members) - 1; missing > 0 && pending >= missing; pending-- {
		if <-answers {
			missing--
		}
	}
	return missing == 0
}
