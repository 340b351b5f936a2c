package dev

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httputil"
	"sync"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/gate"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// links puts each member who gets a token behind an emulated link of their own.
type links struct {
	link      *scenario.Link // nil for none
	directory string         // in which the nodes find the gates

	mu    sync.Mutex
	made  uint64
	gates map[string]*gate.Gate // by room and member
}

// urls returns what a member dials in place of the nodes' own URLs.
func (l *links) urls(room, member string, nodes []string) ([]string, error) {
	if l.link == nil {
		return nodes, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	key := room + "/" + member
	if l.gates[key] == nil {
		l.made++
		g, err := gate.New(gate.Member{Directory: l.directory, Room: room, ID: member}, *l.link, l.made)
		if err != nil {
			return nil, err
		}
		l.gates[key] = g
	}
	return l.gates[key].URLs(nodes)
}

// tokens passes on the API's calls for a token, and puts the member's link in each answer's URLs.
func (l *links) tokens(toNode func(*httputil.ProxyRequest)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		proxy := httputil.ReverseProxy{Rewrite: toNode, ModifyResponse: func(response *http.Response) error {
			if response.StatusCode >= http.StatusMultipleChoices {
				return nil
			}
			defer response.Body.Close() // the node's, which is replaced below
			var token api.Token
			err := json.NewDecoder(response.Body).Decode(&token)
			if err != nil {
				return err
			}
			if token.URLs, err = l.urls(r.PathValue("room"), r.PathValue("member"), token.URLs); err != nil {
				return err
			}
			body, err := json.Marshal(token)
			response.Body = io.NopCloser(bytes.NewReader(body))
			response.Header.Del("Content-Length")
			return err
		}}
		proxy.ServeHTTP(w, r)
	}
}

func (l *links) drop(room, member string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g := l.gates[room+"/"+member]; g != nil {
		_ = g.Close()
		delete(l.gates, room+"/"+member)
	}
}

func (l *links) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range l.gates {
		_ = g.Close()
	}
}
