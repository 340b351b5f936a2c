package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/transport"
)

// offline is a Network whose dials hang.
type offline struct{ Network }

func (offline) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// seated returns a client that an owner has welcomed, and that socket.
func seated(t *testing.T) (*Client, *socket) {
	c, err := New(Config{URLs: []string{"http://owner/"}, Token: "token"}, offline{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.end(nil) })
	c.Poll(Now() + tickEvery)
	s := c.sockets["http://owner"]
	c.receive(s, protocol.Message{Type: protocol.TypeRoute, Route: &protocol.Route{
		Epoch: 1, Revision: 1, Owner: protocol.Relay{ID: "owner", URL: "http://owner"},
	}})
	c.receive(s, protocol.Message{Type: protocol.TypeWelcome, Relay: "owner", Connection: "1"})
	return c, s
}

func TestATokenWithALineBreakIsRefusedAtOnce(t *testing.T) {
	_, err := New(Config{URLs: []string{"http://relay"}, Token: "token\n"}, offline{})
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != CodeBadToken {
		t.Errorf("got %v", err)
	}
}

func TestAPauseEndsWhenItsMemberLeaves(t *testing.T) {
	c, s := seated(t)
	var told []bool
	c.config.OnVideoPaused = func(_ string, paused bool) { told = append(told, paused) }
	for range 2 {
		c.receive(s, protocol.Message{Type: protocol.TypePaused, Member: "ann"})
		c.receive(s, protocol.Message{Type: protocol.TypeRoster, People: []Person{{Member: "ann"}}})
		c.receive(s, protocol.Message{Type: protocol.TypeRoster})
	}
	if want := []bool{true, false, true, false}; !slices.Equal(told, want) {
		t.Errorf("told %v, want %v", told, want)
	}
}

func TestAPauseThatEndedWhileThereWasNoSocketIsLifted(t *testing.T) {
	c, s := seated(t)
	c.receive(s, protocol.Message{Type: protocol.TypePaused, Member: "ann"})
	c.step(failover.Event{Kind: failover.Disconnected, URL: s.url})
	c.Poll(Now() + time.Second)
	var told []bool
	c.config.OnVideoPaused = func(_ string, paused bool) { told = append(told, paused) }
	c.receive(c.sockets[s.url], protocol.Message{Type: protocol.TypeWelcome, Relay: "owner", Connection: "1"})
	if want := []bool{false}; !slices.Equal(told, want) {
		t.Errorf("told %v, want %v", told, want)
	}
}

// The standbys may have changed places unheard, so the second one's epoch may be the very next.
func TestTheEpochOfATakeoverIsNeverOverstated(t *testing.T) {
	c, s := seated(t)
	c.receive(s, protocol.Message{Type: protocol.TypeRoute, Route: &protocol.Route{
		Epoch: 1, Revision: 2, Owner: protocol.Relay{ID: "owner", URL: s.url},
		Standbys: []protocol.Relay{{ID: "first", URL: "http://first"}, {ID: "second", URL: "http://second"}},
	}})
	var told []uint64
	c.config.OnRelay = func(_ string, epoch uint64) { told = append(told, epoch) }
	c.step(failover.Event{Kind: failover.Offered, Relay: "second", Connection: "2"})
	media := c.connectionWith("second")
	media.secure(transport.Keys{}, nil)
	media.report(failover.Media)
	if want := []uint64{2}; !slices.Equal(told, want) {
		t.Errorf("told %v, want %v", told, want)
	}
}
