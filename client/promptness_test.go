package client

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// lostSYN is a Network whose first attempt never connects. It tells of the others' requests.
type lostSYN struct {
	offline
	attempts atomic.Int32
	paths    chan string
}

func (n *lostSYN) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	if n.attempts.Add(1) == 1 {
		return n.offline.DialContext(ctx, kind, address)
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		if request, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
			n.paths <- request.URL.Path
		}
	}()
	return near, nil
}

// TestATicketAndTheControlChannelAreEnoughToJoin has the rest of such a join.
func TestALostSYNCostsAQuarterOfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &lostSYN{paths: make(chan string, mostRequests)}
		c, err := New(Config{URLs: []string{"http://owner/"}, Token: "token"}, network)
		if err != nil {
			t.Fatal(err)
		}
		c.Poll(tickEvery)
		time.Sleep(250 * time.Millisecond)
		if len(network.paths) == 0 || <-network.paths != protocol.TicketPath {
			t.Error("no ticket has been asked for")
		}
		c.end(nil)
		time.Sleep(time.Minute) // for its farewells
	})
}

func TestAnUnmuteDoesNotWaitForAStalledWebSocket(t *testing.T) {
	c, s := seated(t)
	var state *TrackState
	s.bond.AddWebSocket(func(protocol.Message) {})
	s.bond.AddChannel(func(value []byte) {
		envelope, _ := protocol.ParseEnvelope(value)
		if m, err := protocol.Decode(envelope.Body); err == nil && m.Type == protocol.TypeState {
			state = m.State
		}
	}, 0)
	for _, muted := range []bool{true, false} {
		c.SetTrackState(TrackState{AudioMuted: muted})
		if c.Poll(c.now + tickEvery); state == nil || state.AudioMuted != muted {
			t.Fatalf("a tick after the mute became %v, the channel has carried %+v", muted, state)
		}
	}
}
