package client_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// filtered loses each request that is not for the one path that may pass.
type filtered struct {
	net.Conn
	path string
}

func (f filtered) Write(request []byte) (int, error) {
	if bytes.Contains(request, []byte(" /v1/")) && !bytes.Contains(request, []byte(f.path)) {
		return len(request), nil
	}
	return f.Conn.Write(request)
}

func only(path string) func(net.Conn) net.Conn {
	return func(conn net.Conn) net.Conn { return filtered{conn, path} }
}

func configOfB(t *testing.T, cluster *harness.Cluster, packets *atomic.Int32) client.Config {
	config := client.Config{URLs: cluster.URLs(), Audio: true, OnPacket: func(*client.Packet) { packets.Add(1) }}
	must(t, func(ctx context.Context) error {
		token, err := cluster.Nodes[0].API().Token(ctx, roomID, "b", 0)
		config.Token = token.Token
		return err
	})
	return config
}

func TestATicketAndTheControlChannelAreEnoughToJoin(t *testing.T) {
	cluster := startLesson(t, 1)
	a := join(t, cluster, "a", true)
	var packets atomic.Int32
	config := configOfB(t, cluster, &packets)
	var b *client.Client
	must(t, func(ctx context.Context) (err error) {
		b, err = client.JoinThrough(ctx, config, only(protocol.TicketPath))
		return err
	})
	t.Cleanup(b.Close)
	a.await(t, "media", func() bool { return packets.Load() > 0 })
	for _, muted := range []bool{true, false} {
		b.SetTrackState(client.TrackState{AudioMuted: muted})
		a.await(t, "a switch of the microphone", func() bool { return len(a.people) == 2 && a.people[1].State.AudioMuted == muted })
	}
}

// isPostedLeave finds the request with which a join is given up. One that comes while the join goes on counts as any other.
func isPostedLeave(join context.Context, r *http.Request) bool {
	return join.Err() != nil && r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, protocol.Path)
}

func TestAClientThatIsToldQueuedMakesNoOtherRequest(t *testing.T) {
	t.Parallel()
	var told atomic.Bool
	var later atomic.Int32
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isPostedLeave(ctx, r) {
			return
		}
		if told.Load() {
			later.Add(1)
		}
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{protocol.Subprotocol}})
		if err != nil {
			return
		}
		defer conn.CloseNow() //nolint:errcheck // the client has gone
		// The pong shows that the word has been read, and the pause lets in a request that was under way.
		for open := conn.CloseRead(t.Context()); wsjson.Write(open, conn, protocol.Message{Type: protocol.TypeQueued}) == nil && conn.Ping(open) == nil; {
			time.Sleep(300 * time.Millisecond)
			told.Store(true)
		}
	}))
	defer node.Close()
	if _, err := client.Join(ctx, client.Config{URLs: []string{node.URL, node.URL + "/other"}, Token: "token"}); err == nil || !told.Load() || later.Load() > 0 {
		t.Errorf("it made %d more requests, and ended with %v", later.Load(), err)
	}
}

func TestANewcomerWhoIsToldThatTheClusterIsBusyAsksForNoTicket(t *testing.T) {
	t.Parallel()
	var dials, tickets atomic.Int32
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isPostedLeave(ctx, r) {
			return
		}
		if strings.HasPrefix(r.URL.Path, "/slow") {
			if r.Method == http.MethodPost {
				tickets.Add(1)
				return
			}
			dials.Add(1)
			<-r.Context().Done()
		} else if conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{protocol.Subprotocol}}); err == nil {
			_ = wsjson.Write(r.Context(), conn, protocol.Message{Type: protocol.TypeError, Error: protocol.NewError(protocol.CodeUnavailable, "busy")})
			<-conn.CloseRead(t.Context()).Done()
		}
	}))
	defer node.Close()
	if _, err := client.Join(ctx, client.Config{URLs: []string{node.URL, node.URL + "/slow"}, Token: "token"}); err == nil || dials.Load() == 0 || tickets.Load() > 0 {
		t.Errorf("its %d slow dials asked for %d tickets, and it ended with %v", dials.Load(), tickets.Load(), err)
	}
}

func TestAPreparedClientIsUnseenAndThenJoinsWithoutTCP(t *testing.T) {
	cluster := startLesson(t, 2)
	a := join(t, cluster, "a", true)
	var packets atomic.Int32
	config := configOfB(t, cluster, &packets)
	a.await(t, "its relay", func() bool {
		if config.URLs = cluster.URLs()[:1]; a.relay == cluster.Nodes[0].Name {
			config.URLs = cluster.URLs()[1:] // so it must find the owner
		}
		return len(a.people) == 1
	})
	prepared := client.PrepareThrough(t.Context(), config, only(protocol.PreparePath))
	defer prepared.Close()
	a.SetTrackState(client.TrackState{VideoMuted: true})
	a.await(t, "a later roster without it", func() bool { return len(a.people) == 1 && a.people[0].State.VideoMuted })
	if packets.Load() > 0 {
		t.Error("it got media before its join")
	}
	must(t, func(ctx context.Context) error {
		b, err := prepared.Join(ctx)
		if err == nil {
			t.Cleanup(b.Close)
		}
		return err
	})
	a.await(t, "media", func() bool { return packets.Load() > 0 && len(a.people) == 2 })
}
