package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

func TestAClientWithNoOpenSocketPostsItsLeaveToTheStandbys(t *testing.T) {
	leaveBeforeAStandbyAnswers(t, false)
}

func TestAClientWhoseOnlySocketIsWithTheOwnerPostsItsLeaveToTheStandbys(t *testing.T) {
	leaveBeforeAStandbyAnswers(t, true)
}

func TestAJoinThatIsGivenUpPostsItsLeaveWhereItHasDialled(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	left := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.ReadAll(r.Body); r.Method == http.MethodPost && r.URL.Path == protocol.Path {
			close(left)
			return
		}
		giveUp()
		<-r.Context().Done()
	}))
	defer node.Close()
	if _, err := client.Join(ctx, client.Config{URLs: []string{node.URL}, Token: "token"}); !errors.Is(err, context.Canceled) {
		t.Fatal("the join ended with", err)
	}
	select {
	case <-left:
	case <-time.After(20 * time.Second):
		t.Error("the node got no leave")
	}
}

func leaveBeforeAStandbyAnswers(t *testing.T, ownerKeepsSocket bool) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var dialledAs atomic.Value
	var dials atomic.Int32
	leaves := make(chan string, 1)
	standby := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost && r.URL.Path == protocol.Path {
			leaves <- r.URL.Query().Get("client") + " " + string(body)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer standby.Close()
	// The owner gives a route on the first socket, and takes no other.
	owner := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if dials.Add(1) > 1 {
			if !ownerKeepsSocket { // or else its refusal ends the join
				giveUp()
			}
			<-r.Context().Done()
		} else if conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: protocol.Join{}.Subprotocols()}); err == nil {
			dialledAs.Store(r.URL.Query().Get("client"))
			_ = wsjson.Write(ctx, conn, protocol.Message{Type: protocol.TypeRoute, Route: &protocol.Route{
				Epoch: 1, Revision: 1, Owner: protocol.Relay{ID: "a", URL: "http://" + r.Host}, Standbys: []protocol.Relay{{ID: "b", URL: standby.URL}},
			}})
			if ownerKeepsSocket {
				_ = wsjson.Write(ctx, conn, protocol.Message{Type: protocol.TypeError, Error: &protocol.Error{Code: protocol.CodeReplaced, Final: true}})
				<-conn.CloseRead(t.Context()).Done()
			}
			_ = conn.Close(websocket.StatusGoingAway, "")
		}
	}))
	defer owner.Close()
	if _, err := client.Join(ctx, client.Config{URLs: []string{owner.URL}, Token: "token"}); err == nil || errors.Is(err, context.Canceled) == ownerKeepsSocket {
		t.Fatal("the join ended with", err)
	}
	select {
	case got := <-leaves:
		if want := dialledAs.Load().(string) + " token"; got != want {
			t.Errorf("the standby got %q, want %q", got, want)
		}
	case <-time.After(20 * time.Second):
		t.Error("the standby got no leave")
	}
}
