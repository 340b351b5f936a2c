package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

// standIn is the standby as complainsAt plays it: when it answers over TCP, and over UDP.
type standIn struct{ pongs, replies func(time.Duration) bool }

func both(answers func(time.Duration) bool) standIn { return standIn{answers, answers} }

const origin, step, roundTrip = time.Minute, 10 * time.Millisecond, 80 * time.Millisecond

// offline is a Network whose dials hang.
type offline struct{ Network }

func (offline) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// seated returns a client in made-up time, which has been welcomed by these relays.
func seated(t *testing.T, relays ...string) *Client {
	c, err := New(Config{URLs: []string{"http://standby"}, Token: "token"}, offline{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.end(nil) })
	c.now, c.checked = origin, origin
	c.follow(protocol.Route{
		Epoch: 1, Revision: 1,
		Owner: protocol.Relay{ID: "owner", URL: "http://owner"}, Standby: &protocol.Relay{ID: "standby", URL: "http://standby"},
	})
	for _, s := range c.sessions {
		if relay := strings.TrimPrefix(s.url, "http://"); slices.Contains(relays, relay) {
			s.welcome(relay)
			s.media = &connection{session: s}
			s.media.secure(s.media.keys, nil)
		}
	}
	c.live = c.active
	return c
}

// complainsAt plays ten seconds of a lesson, and returns when the client first
// had its proof against the owner, or zero.
func complainsAt(c *Client, ownerHeard func(time.Duration) bool, standby standIn, checkEvery time.Duration) time.Duration {
	var pinged []time.Duration // TCP keeps each ping until the standby can be reached
	answered := 0
	for at := time.Duration(0); at < 10*time.Second; at += step {
		c.now = origin + at
		if ownerHeard(at) && c.live != nil {
			c.live.media.lastHeard = c.now
		}
		for ; answered < len(pinged) && at >= pinged[answered]+roundTrip && standby.pongs(at); answered++ {
			c.standby().receive(protocol.Message{Type: protocol.TypePong, ID: uint64(answered + 1)})
		}
		if slices.Contains(pinged, at-roundTrip) && standby.replies(at) {
			c.doubt.reply(c.now)
		}
		if at%checkEvery == 0 {
			if c.check(); int(c.doubt.pings) > len(pinged) {
				pinged = append(pinged, at)
			}
		}
		if c.doubt.proven() {
			return at
		}
	}
	return 0
}

func except(from, to time.Duration) func(time.Duration) bool {
	return func(at time.Duration) bool { return at < from || at >= to }
}

func TestAnOwnerThatAloneFallsSilentIsComplainedOf(t *testing.T) {
	at := complainsAt(seated(t, "owner", "standby"), except(time.Second, time.Hour), both(except(0, 0)), checkInterval) - time.Second
	if least := protocol.SuspectAfter + protocol.ComplainAfter; at < least || at > time.Second {
		t.Errorf("complained %v after the silence began, want %v to 1s", at, least)
	}
}

func TestTheClientsOwnOutageIsNoCauseForComplaint(t *testing.T) {
	for _, outage := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		// The owner's packets may come back well after the standby's burst of answers.
		end := time.Second + outage
		if at := complainsAt(seated(t, "owner", "standby"), except(time.Second, end+400*time.Millisecond), both(except(time.Second, end)), checkInterval); at != 0 {
			t.Errorf("an outage of %v led to a complaint at %v", outage, at)
		}
	}
}

func TestAnOutageOfUDPAloneIsNoCauseForComplaint(t *testing.T) {
	udp := except(time.Second, 4*time.Second)
	if at := complainsAt(seated(t, "owner", "standby"), udp, standIn{pongs: except(0, 0), replies: udp}, checkInterval); at != 0 {
		t.Errorf("complained at %v", at)
	}
}

func TestAJoinerDialsTheOwnerThreeTimesBeforeItComplains(t *testing.T) {
	c := seated(t, "standby")
	tries := map[*session]bool{}
	at := complainsAt(c, func(time.Duration) bool {
		for _, s := range c.sessions {
			if s.url == c.route.Owner.URL {
				tries[s] = true
			}
		}
		return false
	}, both(except(0, 0)), checkInterval)
	if len(tries) != 3 || at == 0 || at > 7*time.Second {
		t.Errorf("complained at %v, after %d tries", at, len(tries))
	}
}

func TestAnOwnerThatResetsALessonGetsNoRetries(t *testing.T) {
	c := seated(t, "standby", "owner")
	c.active.fail(errors.New("connection reset"))
	if at := complainsAt(c, except(0, 0), both(except(0, 0)), checkInterval); at == 0 || at > 2800*time.Millisecond {
		t.Errorf("complained at %v", at)
	}
}

// A new session would take seconds on a lossy link, and the old one's media needs no signalling.
func TestAStandbyWhoseSignallingStallsIsKept(t *testing.T) {
	c := seated(t, "owner", "standby")
	standby := c.standby()
	c.live.media.streams = []protocol.Stream{{Member: "ann"}}
	complainsAt(c, except(0, 0), both(except(0, time.Hour)), checkInterval)
	if standby.dropped {
		t.Error("it was replaced")
	}
}

func TestATokenWithALineBreakIsRefusedAtOnce(t *testing.T) {
	_, err := New(Config{URLs: []string{"http://relay"}, Token: "token\n"}, offline{})
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != CodeBadToken {
		t.Errorf("got %v", err)
	}
}

func TestAPauseEndsWhenItsMemberLeaves(t *testing.T) {
	c := seated(t, "owner")
	var told []bool
	c.config.OnVideoPaused = func(_ string, paused bool) { told = append(told, paused) }
	for range 2 {
		c.active.receive(protocol.Message{Type: protocol.TypePaused, Member: "ann"})
		c.active.receive(protocol.Message{Type: protocol.TypeRoster, People: []Person{{Member: "ann"}}})
		c.active.receive(protocol.Message{Type: protocol.TypeRoster})
	}
	if want := []bool{true, false, true, false}; !slices.Equal(told, want) {
		t.Errorf("told %v, want %v", told, want)
	}
}

func TestAClientThatKeepsStallingBlamesNobody(t *testing.T) {
	if at := complainsAt(seated(t, "owner", "standby"), except(time.Second, time.Hour), both(except(0, 0)), 400*time.Millisecond); at != 0 {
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
