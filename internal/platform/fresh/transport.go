package fresh

import (
	"cmp"
	"crypto/tls"
	"net/http"
	"slices"
	"sync"
	"time"
)

// RedialEvery is the longest that new requests go to an address after its name has moved.
const RedialEvery = 30 * time.Second

// Transport begins a new pool of connections every RedialEvery. One pool would keep a connection for as long
// as it is used, and so never look its name up or check its certificate again. Requests in progress are not disturbed.
type Transport struct {
	model *http.Transport
	trust func() *tls.Config

	mu    sync.Mutex
	pool  *http.Transport
	since time.Time
}

// NewTransport makes its pools like model. Unless trust is nil, it gives each its TLS settings.
// A pool that is given no authorities has the system's.
func NewTransport(model *http.Transport, trust func() *tls.Config) *Transport {
	model = model.Clone()
	model.IdleConnTimeout = cmp.Or(model.IdleConnTimeout, time.Minute) // it ends a former pool's last connections
	if config := model.TLSClientConfig; config != nil && slices.Contains(config.NextProtos, "h2") {
		model.ForceAttemptHTTP2 = true // or a clone would offer it, and not speak it
	}
	return &Transport{model: model, trust: trust}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.current(request.URL.Scheme == "https").RoundTrip(request)
}

func (t *Transport) current(secure bool) *http.Transport {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pool != nil && time.Since(t.since) < RedialEvery {
		return t.pool
	}
	if t.pool != nil {
		go t.pool.CloseIdleConnections() // closing TLS may wait for the network
	}
	t.pool, t.since = t.model.Clone(), time.Now()
	if t.trust != nil {
		t.pool.TLSClientConfig = t.trust().Clone()
	}
	if config := t.pool.TLSClientConfig; secure && config != nil && config.RootCAs == nil {
		config.RootCAs = SystemRoots()
	} else if secure && config == nil {
		t.pool.TLSClientConfig = &tls.Config{RootCAs: SystemRoots()}
	}
	return t.pool
}

// CloseIdleConnections is what http.Client's method of that name calls.
func (t *Transport) CloseIdleConnections() {
	t.mu.Lock()
	pool := t.pool
	t.mu.Unlock()
	if pool != nil {
		pool.CloseIdleConnections()
	}
}
