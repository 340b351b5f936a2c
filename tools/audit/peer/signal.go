package peer

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

const (
	maxMessage  = 192 << 10
	synRace     = 250 * time.Millisecond
	screenAudio = "screen_audio"
)

// message is any message of docs/protocol.md.
type message struct {
	Type    string  `json:"type,omitempty"`
	ID      int     `json:"id,omitempty"`
	Epoch   int64   `json:"epoch,omitempty"`
	SDP     string  `json:"sdp,omitempty"`
	Relay   string  `json:"relay,omitempty"`
	Token   string  `json:"token,omitempty"`
	Value   []byte  `json:"value,omitempty"`
	Route   route   `json:"route,omitzero"`
	Streams []ssrcs `json:"streams,omitempty"`
	Tracks  []track `json:"tracks,omitempty"`
	Publish []track `json:"publish,omitempty"`
	State   state   `json:"state,omitzero"`
	// An entry of Standbys has the fields of an offer or an answer, with Relay and Connection.
	Standbys   []message `json:"standbys,omitempty"`
	Connection string    `json:"connection,omitempty"`
	Error      struct {
		Code    string `json:"code"`
		Message string `json:"message"`
		Final   bool   `json:"final"`
	} `json:"error,omitzero"`
}

// track is what an offer says of one source. Another member's has an ID, and one to publish a Source.
type track struct {
	ID        string `json:"id"`
	Source    string `json:"source"`
	Encodings []struct {
		SSRC uint32 `json:"ssrc"`
		RTX  uint32 `json:"rtx_ssrc"`
	} `json:"encodings"`
}

// offered gives the SSRCs of an offer in either form. Each encoding of a track stands for a stream's video.
func (m message) offered() []ssrcs {
	streams := m.Streams
	for _, t := range m.Tracks {
		for _, encoding := range t.Encodings {
			streams = append(streams, ssrcs{Video: encoding.SSRC, RTX: encoding.RTX, shared: t.ID == screenAudio})
		}
	}
	return streams
}

// ssrcs are those of one publisher.
type ssrcs struct {
	Audio  uint32 `json:"audio_ssrc"`
	Video  uint32 `json:"video_ssrc"`
	RTX    uint32 `json:"video_rtx_ssrc"`
	shared bool   // Video is a screen's sound.
}

type place struct {
	ID  string `json:"id"`
	URL string `json:"url"`
}

type route struct {
	Epoch    int64   `json:"epoch"`
	Revision int64   `json:"revision"`
	Owner    place   `json:"owner"`
	Standby  place   `json:"standby"`
	Standbys []place `json:"standbys"`
}

func (r route) above(o route) bool {
	return r.Epoch > o.Epoch || r.Epoch == o.Epoch && r.Revision > o.Revision
}

// Dialer opens WebSockets from one address.
type Dialer struct {
	Local    netip.Addr
	TLS      *tls.Config
	Compress bool // Offers permessage-deflate, as browsers do.
	pinged   func()
}

var errUncompressed = errors.New("the relay declined permessage-deflate")

func (d Dialer) dial(ctx context.Context, url, query, token, client string, age time.Duration) (*websocket.Conn, error) {
	url = fmt.Sprintf("%s/v1/signal?client=%s&age=%d&%s", url, client, age.Milliseconds(), query)
	transport := &http.Transport{
		TLSClientConfig: d.TLS, DisableKeepAlives: true,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) { return d.race(ctx, address) },
	}
	options := websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}, Subprotocols: []string{"brightrelay.v1", "token." + token}}
	if d.pinged != nil {
		options.OnPingReceived = func(context.Context, []byte) bool { d.pinged(); return true }
	}
	if d.Compress {
		options.CompressionMode = websocket.CompressionContextTakeover
	}
	socket, response, err := websocket.Dial(ctx, url, &options) //nolint:bodyclose // The library owns the body.
	if err != nil {
		return nil, err
	}
	if d.Compress && response.Header.Get("Sec-WebSocket-Extensions") == "" {
		return nil, errors.Join(errUncompressed, socket.CloseNow())
	}
	socket.SetReadLimit(maxMessage)
	return socket, nil
}

// race gets past a lost SYN by starting further connections.
func (d Dialer) race(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results := make(chan result)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: d.Local.AsSlice()}}
	for {
		go func() {
			conn, err := dialer.DialContext(ctx, "tcp4", address)
			select {
			case results <- result{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.conn, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(synRace):
		}
	}
}

// Knock reports whether the node at url welcomes token, and whether it answered at all.
func (d Dialer) Knock(ctx context.Context, url, token string) (welcomed, answered bool) {
	socket, err := d.dial(ctx, url, "standbys=1", token, rand.Text(), 0)
	if err != nil {
		return false, false
	}
	defer socket.CloseNow() //nolint:errcheck // The answer is already known.
	for {
		var m message
		if wsjson.Read(ctx, socket, &m) != nil {
			return false, false
		}
		if m.Type == "welcome" || m.Type == "error" {
			return m.Type == "welcome", true
		}
	}
}
