package gate

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

var candidate = regexp.MustCompile(`(?m)^(a=candidate:\S+ \d+ udp \d+) (\S+) (\d+)`)

// Member says whose link a gate is, and where the nodes look for it.
type Member struct {
	// Directory is the nodes' setting link-gates.
	Directory string
	Room, ID  string
}

// file holds the URL at which the member's gate rewrites messages.
func (m Member) file() string {
	return filepath.Join(m.Directory, fmt.Sprintf("%x", sha256.Sum256([]byte(m.Room+"/"+m.ID))))
}

type rewriteRequest struct {
	Node    string // its URL
	Message protocol.Message
}

// Rewriter returns the function through which a node passes each message to a member.
// It is nil without a directory. A member who has no gate gets the message as it is.
func Rewriter(directory, node string) func(room, member string, message protocol.Message) (protocol.Message, error) {
	if directory == "" {
		return nil
	}
	client := http.Client{Timeout: handshakeTimeout}
	return func(room, member string, message protocol.Message) (rewritten protocol.Message, err error) {
		url, err := os.ReadFile(Member{directory, room, member}.file())
		if errors.Is(err, fs.ErrNotExist) {
			return message, nil
		} else if err != nil {
			return rewritten, err
		}
		body, err := json.Marshal(rewriteRequest{node, message})
		if err != nil {
			return rewritten, err
		}
		response, err := client.Post(string(url), "application/json", bytes.NewReader(body))
		if err != nil {
			return rewritten, err
		}
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&rewritten)
		return rewritten, err
	}
}

// announce makes the gate known to the nodes.
func (g *Gate) announce() error {
	address, err := g.serve(func(w http.ResponseWriter, r *http.Request) {
		var request rewriteRequest
		err := json.NewDecoder(r.Body).Decode(&request)
		if err == nil {
			err = g.rewrite(request.Node, &request.Message)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(w).Encode(request.Message) // the node notices
	})
	if err != nil {
		return err
	}
	return os.WriteFile(g.member.file(), []byte("http://"+address), 0o600)
}

// rewrite points a node's message at the gate's proxies.
func (g *Gate) rewrite(node string, message *protocol.Message) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	var failed error
	front := func(target string, listen func(string) (string, error)) string {
		address, err := g.front(target, listen)
		failed = errors.Join(failed, err)
		return address
	}
	frontRelay := func(relay *protocol.Relay) {
		g.nodes[relay.ID] = relay.URL
		relay.URL = front(relay.URL, g.listenSignalling)
	}
	frontMedia := func(node, sdp string) string {
		return candidate.ReplaceAllStringFunc(sdp, func(line string) string {
			parts := candidate.FindStringSubmatch(line)
			address := net.JoinHostPort(parts[2], parts[3])
			// Another node may take the port of one that has died.
			return parts[1] + " " + front(node+" "+address, func(string) (string, error) { return g.listenMedia(node, address) })
		})
	}
	message.ICEServers = nil // TURN would go around the link
	if route := message.Route; route != nil {
		frontRelay(&route.Owner)
		if route.Standby != nil {
			frontRelay(route.Standby)
		}
		for i := range route.Standbys {
			frontRelay(&route.Standbys[i])
		}
	}
	if message.Type == protocol.TypeRoster {
		g.streams = len(message.People) - 1
		g.resolve()
	}
	message.SDP = frontMedia(node, message.SDP)
	for i := range message.Standbys {
		standby := &message.Standbys[i]
		standby.SDP, standby.ICEServers = frontMedia(g.nodes[standby.Relay], standby.SDP), nil
	}
	return failed
}
