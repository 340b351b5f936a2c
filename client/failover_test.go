package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

// complainsAt plays five seconds of a lesson in made-up time, and returns when the
// client first had its proof against the owner, or zero.
func complainsAt(ownerHeard, standbyAnswers func(time.Duration) bool, checkEvery time.Duration) time.Duration {
	const origin, step, roundTrip = time.Minute, 10 * time.Millisecond, 80 * time.Millisecond
	c := &Client{joined: make(chan struct{}), route: protocol.Route{
		Epoch: 1, Revision: 1, Owner: protocol.Relay{ID: "owner"}, Standby: &protocol.Relay{ID: "standby"},
	}}
	for _, relay := range []string{"owner", "standby"} {
		s := &session{client: c, relay: relay, socket: newSocket()}
		s.media = &connection{session: s}
		s.media.secure(s.media.keys, nil)
		c.sessions = append(c.sessions, s)
	}
	c.active, c.live = c.sessions[0], c.sessions[0]

	var pinged []time.Duration // TCP keeps each ping until the standby can be reached
	answered := 0
	for at := time.Duration(0); at < 5*time.Second; at += step {
		c.now = origin + at
		if ownerHeard(at) {
			c.live.media.lastHeard = c.now
		}
		for ; answered < len(pinged) && at >= pinged[answered]+roundTrip && standbyAnswers(at); answered++ {
			c.sessions[1].receive(protocol.Message{Type: protocol.TypePong, ID: uint64(answered + 1)})
		}
		if at%checkEvery == 0 {
			if c.check(); int(c.doubt.pings) > len(pinged) {
				pinged = append(pinged, at)
			}
		}
		if c.doubt.proven {
			return at
		}
	}
	return 0
}

func except(from, to time.Duration) func(time.Duration) bool {
	return func(at time.Duration) bool { return at < from || at >= to }
}

func TestAnOwnerThatAloneFallsSilentIsComplainedOf(t *testing.T) {
	at := complainsAt(except(time.Second, time.Hour), except(0, 0), checkInterval) - time.Second
	if least := protocol.SuspectAfter + protocol.ComplainAfter; at < least || at > time.Second {
		t.Errorf("complained %v after the silence began, want %v to 1s", at, least)
	}
}

func TestTheClientsOwnOutageIsNoCauseForComplaint(t *testing.T) {
	for _, outage := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		// The owner's packets may come back well after the standby's burst of answers.
		end := time.Second + outage
		if at := complainsAt(except(time.Second, end+400*time.Millisecond), except(time.Second, end), checkInterval); at != 0 {
			t.Errorf("an outage of %v led to a complaint at %v", outage, at)
		}
	}
}

func TestAClientThatKeepsStallingBlamesNobody(t *testing.T) {
	if at := complainsAt(except(time.Second, time.Hour), except(0, 0), 400*time.Millisecond); at != 0 {
		t.Errorf("complained at %v", at)
	}
}

// lostSYN is a Network whose first attempt never connects.
type lostSYN struct {
	Network
	attempts, abandoned atomic.Int32
}

func (n *lostSYN) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	if n.attempts.Add(1) > 1 {
		conn, _ := net.Pipe()
		return conn, nil
	}
	<-ctx.Done()
	n.abandoned.Add(1)
	return nil, errors.New("abandoned")
}

func TestALostSYNCostsAQuarterOfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, start := &lostSYN{}, time.Now()
		_, err := dialEagerly(t.Context(), network, "tcp", "relay:1")
		synctest.Wait()
		if took := time.Since(start); err != nil || took != 250*time.Millisecond || network.abandoned.Load() != 1 {
			t.Errorf("got %v after %v, with %d attempts abandoned", err, took, network.abandoned.Load())
		}
	})
}
