package protocol

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// Path is where every node accepts participants' WebSockets.
	Path = "/v1/signal"
	// Subprotocol names this version of the protocol.
	Subprotocol = "brightrelay.v1"

	// The token travels as a second subprotocol: it is the only header that a
	// browser can set, and proxies do not log it as they do a URL.
	tokenPrefix = "token."
)

var (
	// ClientPattern fits every Join.Client.
	ClientPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{8,40}$`)
	// TokenPattern fits every token, and nothing that a subprotocol cannot hold.
	TokenPattern = regexp.MustCompile(`^[\w.-]+$`)
)

// Join is what a client says in its WebSocket handshake.
type Join struct {
	Token string
	// Client is random, and the same for all sessions of one stay in a lesson.
	Client string
	// Age is the time since that stay began. Of a member's clients, the youngest stays.
	Age time.Duration
	// Tracks is what the client publishes.
	Tracks track.Layout
	// Features need Tracks.
	Features Features
	// Standbys asks the owner to negotiate the connections with the standbys too. It is what keeps a resume
	// within 3 s, and is off for clients that do not know it. Every new one should ask: journal/standby-connections.md.
	Standbys bool
	// Keeps, with Standbys, says that the client keeps its connections through a move, and reads announced epochs.
	Keeps bool
	// Connection names the client's connection with this relay, for the socket to attach to.
	Connection string
	// Socket, with Standbys, numbers the dials of a stay from 1, and asks for a control channel on each connection: see Carriers.
	Socket uint32
	// Hello, with Socket, says that the client sends one. The relay then begins DTLS without waiting for the answer.
	Hello bool
	// Prepared names a connection from PreparePath, for the new session to take over.
	Prepared string
	// Unreached names an owner that the client has tried in vain.
	Unreached string
	// Seen is the highest route that a relay has sent during this stay, if any.
	Seen Seen
}

// Seen is a route's place in the order of routes.
type Seen struct {
	Epoch    uint64
	Revision int64
	// First says that the stay has just begun, and no relay has welcomed it yet.
	First bool
}

// AmongDevices is the revision by which the client may be an earlier device than its member's last.
// Two that are joining get their routes in any order, so their ages must decide.
func (s Seen) AmongDevices() int64 {
	if s.First {
		return 0
	}
	return s.Revision
}

// After reports whether a client that has seen this ignores a route.
func (s Seen) After(route Route) bool {
	return Route{Epoch: s.Epoch, Revision: s.Revision}.After(route)
}

func parseSeen(text string) (Seen, error) {
	before, after, _ := strings.Cut(cmp.Or(text, "0.0"), ".")
	epoch, badEpoch := strconv.ParseUint(before, 10, 64)
	revision, badRevision := strconv.ParseInt(after, 10, 64)
	return Seen{Epoch: epoch, Revision: revision}, cmp.Or(badEpoch, badRevision)
}

// URL returns the address to dial at the node with the given http or https base URL.
func (j Join) URL(base string) string {
	if rest, ok := strings.CutPrefix(base, "http"); ok {
		base = "ws" + rest
	}
	return strings.TrimSuffix(base, "/") + Path + "?" + j.query()
}

// Opening is the dial as a control channel carries it.
func (j Join) Opening() []byte { return []byte(j.Token + " " + j.query()) }

// ParseOpening undoes Opening.
func ParseOpening(body []byte) (Join, *Error) {
	token, text, _ := strings.Cut(string(body), " ")
	query, _ := url.ParseQuery(text) // as in a URL, a pair that cannot be read is left out
	return parseJoin(token, query)
}

func (j Join) query() string {
	query := url.Values{
		"client": {j.Client},
		"age":    {strconv.FormatInt(j.Age.Milliseconds(), 10)},
	}
	if j.Tracks != track.Plain {
		query.Set("tracks", string(j.Tracks))
	}
	if j.Tracks == track.Plain && j.Features == j.Features.plays() {
		j.Features.addTo(query, "plays")
	} else {
		j.Features.addTo(query, "features")
	}
	if j.Standbys {
		query.Set("standbys", "1")
	}
	if j.Keeps {
		query.Set("keeps", "1")
	}
	if j.Connection != "" {
		query.Set("connection", j.Connection)
	}
	if j.Hello {
		query.Set("hello", "1")
	}
	if j.Prepared != "" {
		query.Set("prepared", j.Prepared)
	}
	if j.Unreached != "" {
		query.Set("unreached", j.Unreached)
	}
	if j.Seen != (Seen{}) {
		query.Set("seen", fmt.Sprintf("%d.%d", j.Seen.Epoch, j.Seen.Revision))
	}
	if j.Seen.First {
		query.Set("first", "1")
	}
	if j.Socket != 0 {
		query.Set("socket", strconv.FormatUint(uint64(j.Socket), 10))
	}
	return query.Encode()
}

// Subprotocols returns the list to offer when dialling.
func (j Join) Subprotocols() []string { return []string{Subprotocol, tokenPrefix + j.Token} }

// ParseJoin reads a Join from a handshake.
func ParseJoin(r *http.Request) (Join, *Error) {
	offered := strings.FieldsFunc(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","),
		func(c rune) bool { return c == ',' || c == ' ' })
	if !slices.Contains(offered, Subprotocol) {
		return Join{}, NewError(CodeBadVersion, "offer the subprotocol "+Subprotocol)
	}
	var token string
	for _, name := range offered {
		if rest, ok := strings.CutPrefix(name, tokenPrefix); ok {
			token = rest
		}
	}
	return parseJoin(token, r.URL.Query())
}

func parseJoin(token string, query url.Values) (Join, *Error) {
	join := Join{
		Token: token, Client: query.Get("client"), Standbys: query.Get("standbys") == "1",
		Connection: query.Get("connection"), Unreached: query.Get("unreached"), Tracks: track.Layout(query.Get("tracks")),
		Features: parseFeatures(query.Get("features")), Keeps: query.Get("keeps") == "1",
	}
	if join.Token == "" {
		return Join{}, NewError(CodeBadToken, "offer the token as the subprotocol "+tokenPrefix+"TOKEN")
	}
	if !ClientPattern.MatchString(join.Client) {
		return Join{}, NewError(CodeBadMessage, "client must be 8 to 40 letters, digits, _ or -")
	}
	if query.Has("tracks") && join.Tracks == track.Plain {
		return Join{}, NewError(CodeBadMessage, "tracks must list sources, or be none")
	} else if err := join.Tracks.Check(); err != nil {
		return Join{}, NewError(CodeBadMessage, "tracks: "+err.Error())
	} else if join.Features != (Features{}) && join.Tracks == track.Plain {
		return Join{}, NewError(CodeBadMessage, "features are only for a client with tracks")
	}
	if join.Tracks == track.Plain {
		join.Features = parseFeatures(query.Get("plays")).plays()
	}
	age, err := strconv.ParseUint(cmp.Or(query.Get("age"), "0"), 10, 32)
	if err != nil {
		return Join{}, NewError(CodeBadMessage, "age must be a whole number of milliseconds")
	}
	join.Age = time.Duration(age) * time.Millisecond
	if join.Seen, err = parseSeen(query.Get("seen")); err != nil {
		return Join{}, NewError(CodeBadMessage, "seen must be a route's epoch and revision, such as 3.120")
	}
	join.Seen.First = query.Get("first") == "1"
	socket, err := strconv.ParseUint(cmp.Or(query.Get("socket"), "0"), 10, 32)
	if join.Socket = uint32(socket); err != nil || socket != 0 && !join.Standbys {
		return Join{}, NewError(CodeBadMessage, "socket must be a whole number, and needs standbys=1")
	}
	join.Hello, join.Prepared = query.Get("hello") == "1" && socket != 0, query.Get("prepared")
	return join, nil
}
