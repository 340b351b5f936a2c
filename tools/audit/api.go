package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// A node answers within 3 s, with "pending" if need be.
	callTimeout = 4 * time.Second
	repeatPause = 50 * time.Millisecond
	// Only an answer as prompt as this tells the time well enough.
	promptAnswer = 50 * time.Millisecond
)

// api calls the HTTP API as docs/api.md tells an application to, and records the calls.
type api struct {
	urls     []string
	key      string
	keys     string // The key directory.
	tls      *tls.Config
	client   *http.Client
	recorder *record.Recorder
	// clocks holds how far each host's clock is ahead of ours. Without it, calls have no deadline.
	clocks *sync.Map
	// steady is shared by every change and read, and held while the store is rebuilt.
	steady *sync.RWMutex
}

func newAPI(urls []string, keys string, recorder *record.Recorder) (*api, error) {
	lines, err := os.ReadFile(filepath.Join(keys, "api.key"))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(keys, "ca.crt"))
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	key, _, _ := strings.Cut(string(lines), "\n")
	client := &http.Client{Timeout: callTimeout, Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 64}}
	return &api{urls, key, keys, config, client, recorder, &sync.Map{}, &sync.RWMutex{}}, nil
}

// call returns the status and the body, or zero if there was no answer.
func (a *api) call(ctx context.Context, method, url string, body any) (int, []byte) {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // Bodies are plain data.
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(encoded))
	if err != nil {
		return 0, nil
	}
	request.Header.Set("Authorization", "Bearer "+a.key)
	began := time.Now()
	if a.clocks != nil {
		known, _ := a.clocks.LoadOrStore(request.Host, time.Duration(0))
		request.Header.Set("Brightrelay-Deadline", began.Add(known.(time.Duration)+a.client.Timeout).Format(time.RFC3339Nano))
	}
	response, err := a.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if theirs, err := time.Parse(time.RFC3339Nano, response.Header.Get("Brightrelay-Time")); err == nil && a.clocks != nil && time.Since(began) < promptAnswer {
		a.clocks.Store(request.Host, time.Until(theirs))
	}
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// insist repeats a call at one node after another. It returns nil if the call never succeeded.
func (a *api) insist(ctx context.Context, method, path string, body any) (answer []byte, abandoned int) {
	return a.insistUntil(ctx, method, path, body, func([]byte) bool { return false })
}

// insistUntil also gives up once enough says so of a refusal.
func (a *api) insistUntil(ctx context.Context, method, path string, body any, enough func(refusal []byte) bool) (answer []byte, abandoned int) {
	for turn := rand.N(len(a.urls)); ctx.Err() == nil; turn++ {
		status, answer := a.call(ctx, method, a.urls[turn%len(a.urls)]+"/v1/"+path, body)
		switch status {
		case http.StatusOK, http.StatusCreated, http.StatusNoContent:
			return answer, abandoned
		case 0:
			abandoned++
		case http.StatusServiceUnavailable, http.StatusTooManyRequests:
			if enough(answer) {
				return nil, abandoned
			}
		default:
			a.recorder.Mishap("%s %s was answered %d %s", method, path, status, answer)
			sleep(ctx, time.Second)
		}
		sleep(ctx, repeatPause)
	}
	return nil, abandoned
}

// within returns an api that gives each call up after timeout.
func (a *api) within(timeout time.Duration) *api {
	other := *a
	other.client = &http.Client{Transport: a.client.Transport, Timeout: timeout}
	return &other
}

type relayState struct {
	Name, URL   string
	StoreLeader bool `json:"store_leader"`
}

func (a *api) relays(ctx context.Context) []relayState {
	answer, _ := a.insist(ctx, http.MethodGet, "relays", nil)
	return parseRelays(answer)
}

func parseRelays(answer []byte) []relayState {
	var list struct{ Relays []relayState }
	_ = json.Unmarshal(answer, &list) // No answer, no relays.
	return list.Relays
}

// unready says why the first node that is not ready is not, or returns nothing.
func (a *api) unready(ctx context.Context) string {
	for _, url := range a.urls {
		if status, why := a.within(time.Second).call(ctx, http.MethodGet, url+"/readyz", nil); status != http.StatusOK {
			return url + ": " + string(why)
		}
	}
	return ""
}

func (a *api) scrape(ctx context.Context, relay relayState) {
	scrape := record.Scrape{Relay: relay.Name}
	scrape.From = a.recorder.Now()
	status, page := a.call(ctx, http.MethodGet, relay.URL+"/metrics", nil)
	scrape.To = a.recorder.Now()
	if status != http.StatusOK {
		return
	}
	for line := range strings.Lines(string(page)) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), " "); name {
		case `brightrelay_nacks_refused_total{reason="late"}`:
			scrape.LateNACKs, _ = strconv.ParseFloat(value, 64)
		case "brightrelay_socket_resends_in_gap_total":
			scrape.InGap, _ = strconv.ParseFloat(value, 64)
		case "brightrelay_deadline_filter":
			scrape.Filtered = value == "1"
		}
	}
	a.recorder.Edit(func(r *record.Record) { r.Scrapes = append(r.Scrapes, scrape) })
}
