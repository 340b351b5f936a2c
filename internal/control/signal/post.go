package signal

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/freelist"
)

const (
	// MaxPostBytes has room for a token, and several times a full room's hello.
	MaxPostBytes = 16 << 10
	// heldAfter is more than a join takes on a relay that has time, and less than a client waits between its requests.
	heldAfter = 80 * time.Millisecond
)

// A ticket has three offers. Compressed, it takes two TCP segments and not ten.
var gzipWriters = freelist.New(func() *gzip.Writer { return gzip.NewWriter(nil) })

// post is a dial that has come as a POST. Its reply is a list of messages.
type post struct {
	join   protocol.Join
	claims token.Claims
	rest   []byte // of the body, after the token
	leave  func() // must be called once it is answered
	w      http.ResponseWriter
}

// allowAnyPage is safe because the token is the authority, and no cookie is read.
func allowAnyPage(w http.ResponseWriter) { w.Header().Set("Access-Control-Allow-Origin", "*") }

// readPost has replied if it fails.
func (h *Hub) readPost(w http.ResponseWriter, r *http.Request) (p post, ok bool) {
	allowAnyPage(w)
	w.Header().Set("Content-Type", "application/json")
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
	}
	p.w = w
	if refusal := h.parsePost(&p, r); refusal != nil {
		p.refuse(refusal)
		return p, false
	}
	connlimit.Keep(connlimit.Conn(r.Context()))
	return p, true
}

func (h *Hub) parsePost(p *post, r *http.Request) (refusal *protocol.Error) {
	body, err := io.ReadAll(http.MaxBytesReader(p.w, r.Body, MaxPostBytes))
	if err != nil {
		return protocol.NewError(protocol.CodeBadMessage, err.Error())
	}
	body, p.rest, _ = bytes.Cut(body, []byte(" "))
	if p.claims, refusal = h.config.verify(string(body)); refusal != nil {
		return refusal
	}
	if p.join, refusal = protocol.ParseOpening([]byte(string(body) + " " + r.URL.RawQuery)); refusal != nil {
		return refusal
	}
	if p.join.Socket == 0 {
		return protocol.NewError(protocol.CodeBadMessage, "the query needs a socket")
	}
	var ok bool
	if p.leave, ok = h.door.enter(dialler{p.claims.Room, p.claims.Member, p.claims.Incarnation + "/posts"}); !ok {
		return protocol.NewError(protocol.CodeUnavailable, "this member has too many requests under way")
	}
	return nil
}

func (p post) refuse(reason *protocol.Error) {
	p.w.WriteHeader(http.StatusBadRequest)
	p.reply(protocol.Message{Type: protocol.TypeError, Error: reason})
}

// hold tells the client that the wait is the relay's, so that further requests would only add to it.
func (p post) hold() {
	p.w.WriteHeader(http.StatusAccepted)
	_ = http.NewResponseController(p.w).Flush() // the reply fails too
}

func (p post) reply(messages ...protocol.Message) {
	var out io.Writer = p.w
	if p.w.Header().Get("Content-Encoding") != "" {
		compressor := gzipWriters.Get()
		defer gzipWriters.Put(compressor)
		defer compressor.Close()
		compressor.Reset(p.w)
		out = compressor
	}
	_ = json.NewEncoder(out).Encode(append([]protocol.Message{}, messages...)) // the client has other ways
}
