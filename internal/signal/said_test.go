package signal

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/track"
)

var annOff = []protocol.View{{Member: "ann", Track: track.Camera, Size: track.Off}}

// idleSession is on a standby, with a socket that was welcomed a minute ago.
func idleSession(t *testing.T) (*lesson, *session) {
	engine, err := shard.Start(shard.Config{Shards: 1, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { engine.Close() })
	l := &lesson{announcing: true}
	s := &session{lesson: l, confirmed: true, socket: &socket{}, party: l.offers.Join(negotiate.Config{}), said: said{welcome: time.Now().Add(-time.Minute)}}
	s.media, _ = engine.OpenRoom(shard.RoomConfig{Standby: true}).OpenSession(shard.SessionConfig{})
	return l, s
}

func TestOnAStandbyTheWordThatArrivedLastHolds(t *testing.T) {
	for ownerToldAgo, ownersHolds := range map[time.Duration]bool{time.Second: true, time.Hour: false, 0: false} {
		l, s := idleSession(t)
		s.socket.saidState, s.socket.saidViews = true, true
		s.said.state, s.said.views = s.said.welcome, s.said.welcome
		l.takeWords(s, Guest{State: protocol.State{Screen: true}, Views: annOff, StateAge: ownerToldAgo, ViewsAge: ownerToldAgo})
		if s.state.Screen != ownersHolds || slices.Equal(s.views, annOff) != ownersHolds {
			t.Errorf("the owner was told %v ago: %+v and %+v hold", ownerToldAgo, s.state, s.views)
		}
	}
}

func TestATakeoverEmptiesWhatANewSocketLeftUnsaidUnlessTheOwnerWasToldSince(t *testing.T) {
	for ownerToldAgo, stays := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		l, s := idleSession(t)
		l.takeWords(s, Guest{State: protocol.State{Screen: true}, Views: annOff, StateAge: ownerToldAgo, ViewsAge: ownerToldAgo})
		if l.forgetUnsaid(s, s.socket); s.state.Screen != stays || (s.views != nil) != stays {
			t.Errorf("the owner was told %v ago: %+v and %+v hold", ownerToldAgo, s.state, s.views)
		}
	}
}

func TestAnOlderWordThatReachedTheOwnerLateDoesNotOutlastTheTakeover(t *testing.T) {
	l, s := idleSession(t)
	s.switched = room.EveryEpoch // the word itself is of no interest here
	s.handle(s.socket, protocol.Message{Type: protocol.TypeState, State: &protocol.State{}})
	s.handle(s.socket, protocol.Message{Type: protocol.TypeView})
	time.Sleep(time.Millisecond)
	l.takeWords(s, Guest{State: protocol.State{Screen: true}, Views: annOff, StateAge: 1, ViewsAge: 1})
	if !s.state.Screen || len(s.views) == 0 {
		t.Fatal("the owner's word must hold while the socket may be dead")
	}
	if s.handle(s.socket, protocol.Message{Type: protocol.TypeSwitched, Epoch: 2}); s.state.Screen || len(s.views) > 0 {
		t.Errorf("%+v and %+v hold", s.state, s.views)
	}
}

func TestAStateThatReachesOnlyTheStandbyIsPassedToTheOwner(t *testing.T) {
	for toldOwnerAgo, stillMuted := range map[time.Duration]bool{time.Minute: false, time.Millisecond: true} {
		muted := protocol.State{AudioMuted: true}
		owner, onOwner := idleSession(t)
		owner.hub, owner.sessions = &Hub{}, []*session{onOwner}
		onOwner.mirrored, onOwner.socket, onOwner.state = true, nil, muted

		asked := make(chan string, 1)
		standby, s := idleSession(t)
		standby.hub, standby.sessions, s.mirrored = &Hub{Directory: askingOwner{asked: asked}}, []*session{s}, true
		standby.record.Owner = "owner"
		standby.takeWords(s, Guest{State: muted, StateAge: time.Minute})
		s.handle(s.socket, protocol.Message{Type: protocol.TypeState, State: &protocol.State{}})
		select {
		case <-asked:
		case <-time.After(time.Minute):
			t.Fatal("the owner was never asked")
		}
		standby.mu.Lock()
		hosted := standby.offerGuests([]Guest{{}})
		s.ended = true
		standby.mu.Unlock()
		onOwner.said.state = time.Now().Add(-toldOwnerAgo)
		if owner.takeUnheard(&mirrorCall{hosted: hosted}); onOwner.state.AudioMuted != stillMuted {
			t.Errorf("the owner was told of a mute %v ago, and goes by %+v", toldOwnerAgo, onOwner.state)
		}
	}
}

type askingOwner struct {
	Directory
	asked chan string
}

func (a askingOwner) AskOwner(roomID string) {
	select {
	case a.asked <- roomID:
	default:
	}
}

func TestAStandbyWhoseSocketIsOverruledHasTheClientSayAgainWhatHolds(t *testing.T) {
	muted := protocol.State{AudioMuted: true}
	for name, c := range map[string]struct {
		before, after []protocol.State // the owner's mute
		closed        bool
	}{
		"the mute came late to the owner":   {before: []protocol.State{muted, {}}, closed: true},
		"a new mute comes late here":        {before: []protocol.State{muted, {}}, after: []protocol.State{muted}},
		"the socket has been asked already": {before: []protocol.State{{}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, s := idleSession(t)
			l.hub, l.sessions, s.mirrored = &Hub{Directory: askingOwner{}, counters: map[string]uint64{}}, []*session{s}, true
			l.record.Owner, s.socket.out = "owner", protocol.NewOutbox(idleConn(t), 1)
			say := func(states []protocol.State) {
				for _, state := range states {
					s.handle(s.socket, protocol.Message{Type: protocol.TypeState, State: &state})
				}
			}
			say(c.before)
			time.Sleep(time.Millisecond)
			l.mu.Lock()
			l.takeWords(s, Guest{State: muted, StateAge: 1})
			l.mu.Unlock()
			say(c.after)
			time.Sleep(sayWithin)
			l.mu.Lock()
			defer l.mu.Unlock()
			for s.socket != nil && s.socket.doubted {
				l.mu.Unlock()
				time.Sleep(time.Millisecond)
				l.mu.Lock()
			}
			s.ended = true
			if closed := s.socket == nil; closed != c.closed {
				t.Errorf("closed is %v", closed)
			}
		})
	}
}

// idleConn is a WebSocket whose other end says nothing.
func idleConn(t *testing.T) *websocket.Conn {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			conn.CloseRead(t.Context())
		}
	}))
	t.Cleanup(server.Close)
	conn, _, err := websocket.Dial(t.Context(), server.URL, nil) //nolint:bodyclose // Dial does
	if err != nil {
		t.Fatal(err)
	}
	return conn
}
