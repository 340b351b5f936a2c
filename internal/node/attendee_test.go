package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/transport"
)

// attendee asks for standby connections and answers every offer, but has no media. What else it says is up to the test.
type attendee struct {
	t    *testing.T
	join protocol.Join
	ice  transport.Credentials
	// untried leaves the standbys' offers unanswered. A drain waits longer for a client that is trying to connect there.
	untried     bool
	connections sync.Map                  // their ids, by relay
	answered    atomic.Pointer[time.Time] // the last offer
}

func newAttendee(t *testing.T, join protocol.Join) *attendee {
	join.Standbys = true
	return &attendee{t: t, join: join, ice: transport.NewCredentials()}
}

// dial attaches to the connection with a relay, if one has been offered.
func (a *attendee) dial(relay *harness.Node) *socket {
	join := a.join
	if id, ok := a.connections.Load(relay.Name); ok {
		join.Connection = id.(string)
	}
	s := dial(a.t, relay.URL, join)
	s.inbox = make(chan protocol.Message, 4096)
	go func() {
		defer close(s.inbox)
		for m := (protocol.Message{}); wsjson.Read(a.t.Context(), s.conn, &m) == nil; m = (protocol.Message{}) {
			if m.Type == protocol.TypeOffer {
				s.send(a.answer(m))
				a.answered.Store(new(time.Now()))
			}
			s.inbox <- m
		}
	}()
	return s
}

func (a *attendee) answer(offer protocol.Message) protocol.Message {
	accept := func(sdp string) string {
		if sdp == "" {
			return ""
		}
		answer := transport.Answer{ICE: a.ice, Fingerprint: "sha-256 CD"}
		return answer.Marshal(must(transport.ParseOffer(sdp)))
	}
	answer := protocol.Message{Type: protocol.TypeAnswer, ID: offer.ID, SDP: accept(offer.SDP)}
	for _, part := range offer.Standbys {
		a.connections.Store(part.Relay, part.Connection)
		if !a.untried {
			answer.Standbys = append(answer.Standbys, protocol.StandbySDP{Relay: part.Relay, SDP: accept(part.SDP)})
		}
	}
	return answer
}

// attach waits for a standby's offer, and returns a socket that it has welcomed.
func (a *attendee) attach(ctx context.Context, standby *harness.Node) (*socket, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second) // the room may have another by now
	defer cancel()
	for _, offered := a.connections.Load(standby.Name); !offered; _, offered = a.connections.Load(standby.Name) {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return nil, fmt.Errorf("%s has made no offer", standby.Name)
		}
	}
	s := a.dial(standby)
	if m := s.next(protocol.TypeWelcome); m.Error != nil {
		return nil, m.Error
	}
	return s, nil
}

// expectTurnedAway waits for a relay's error. One that wakes with an offer unanswered may first close the socket as stalled, and a client then dials again.
func (a *attendee) expectTurnedAway(s *socket, relay *harness.Node) {
	a.t.Helper()
	ctx, cancel := context.WithTimeout(a.t.Context(), patience)
	defer cancel()
	for {
		switch m, err := s.read(ctx); {
		case errors.Is(err, net.ErrClosed):
			a.expectRemovedAt(relay)
			return
		case err != nil:
			a.t.Fatal("no error message: ", err)
		case m.Type == protocol.TypeError:
			return
		}
	}
}

func (a *attendee) expectRemovedAt(relay *harness.Node) {
	a.t.Helper()
	eventually(a.t, "refuse them as removed", func(context.Context) error {
		switch refusal := a.dial(relay).next(protocol.TypeWelcome).Error; {
		case refusal == nil:
			a.t.Fatalf("%s welcomed them again", relay.Name)
		case refusal.Code != protocol.CodeRemoved:
			return refusal
		}
		return nil
	})
}

// awaitQuiet returns once the offers have ceased, and the relay has read the last answer.
func (a *attendee) awaitQuiet(s *socket) {
	a.t.Helper()
	eventually(a.t, "stop offering", func(context.Context) error {
		if at := a.answered.Load(); at == nil || time.Since(*at) < time.Second {
			return errors.New("an offer may still come")
		}
		return nil
	})
	s.expectAlive()
}
