package interop

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/pion/interceptor"
	"github.com/pion/webrtc/v4"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// attendee is a client with tracks and standby connections, on stock pion. It has only the
// owner's socket, and publishes on every connection, so it need not notice a takeover.
type attendee struct {
	t       *testing.T
	socket  *websocket.Conn
	own     []*webrtc.TrackLocalStaticRTP // in step with the layout
	screens screens

	mu          sync.Mutex
	route       protocol.Route
	people      []protocol.Person
	connections map[string]*webrtc.PeerConnection // by relay
	offered     map[string][]protocol.Track       // by relay
}

// untapped is an interceptor that does nothing.
type untapped struct{ interceptor.NoOp }

func (u *untapped) NewInterceptor(string) (interceptor.Interceptor, error) { return u, nil }

// newAttendee follows the route to the owner, and stays until the context ends.
func newAttendee(ctx context.Context, t *testing.T, url string, join protocol.Join) *attendee {
	join.Standbys = true
	socket, _, err := websocket.Dial(ctx, join.URL(url), &websocket.DialOptions{Subprotocols: join.Subprotocols()})
	succeed(err)
	socket.SetReadLimit(protocol.MaxMessageBytes)
	var first protocol.Message
	if succeed(wsjson.Read(ctx, socket, &first)); first.Route == nil {
		t.Fatalf("no route, but %+v", first.Error)
	} else if first.Route.Owner.URL != url {
		_ = socket.CloseNow()
		return newAttendee(ctx, t, first.Route.Owner.URL, join)
	}
	a := &attendee{
		t: t, socket: socket, route: *first.Route,
		connections: map[string]*webrtc.PeerConnection{}, offered: map[string][]protocol.Track{},
	}
	for _, source := range join.Tracks.Sources() {
		a.own = append(a.own, newTrack(map[bool]string{false: webrtc.MimeTypeOpus, true: webrtc.MimeTypeVP8}[source.Video()]))
	}
	var running sync.WaitGroup
	running.Go(func() { a.listen(ctx) })
	running.Go(func() { a.perform(ctx, join.Tracks.Sources()) })
	t.Cleanup(running.Wait)
	return a
}

func (a *attendee) send(m protocol.Message) { _ = wsjson.Write(a.t.Context(), a.socket, m) }

func (a *attendee) listen(ctx context.Context) {
	for {
		var m protocol.Message
		if wsjson.Read(ctx, a.socket, &m) != nil {
			return
		}
		a.mu.Lock()
		switch m.Type {
		case protocol.TypeRoute:
			a.route = *m.Route
		case protocol.TypeRoster:
			a.people = m.People
		case protocol.TypeOffer:
			reply := protocol.Message{Type: protocol.TypeAnswer, ID: m.ID}
			if m.SDP != "" {
				reply.SDP = a.answer(a.route.Owner.ID, m.SDP, m.Tracks)
			}
			for _, part := range m.Standbys {
				reply.Standbys = append(reply.Standbys, protocol.StandbySDP{Relay: part.Relay, SDP: a.answer(part.Relay, part.SDP, part.Tracks)})
			}
			a.send(reply)
		case protocol.TypeError:
			a.t.Error(m.Error)
		}
		a.mu.Unlock()
	}
}

func (a *attendee) answer(relay, offer string, tracks []protocol.Track) string {
	pc := a.connections[relay]
	if pc == nil {
		pc = newPeer(a.t, &untapped{})
		a.connections[relay] = pc
		a.screens.watch(pc, relay)
		for _, own := range a.own {
			publish(pc, own)
		}
	}
	a.offered[relay] = tracks
	sdp, err := answer(pc, strings.ReplaceAll(offer, "a=inactive", "a=sendonly"))
	if err != nil && a.t.Context().Err() == nil {
		a.t.Error(err)
	}
	return sdp
}

// midAt is where in each payload a publisher writes the mid that it is sent on.
const midAt = 2

func (a *attendee) perform(ctx context.Context, sources []track.Source) {
	for frame := 0; ctx.Err() == nil; frame++ {
		for mid, source := range sources {
			packet := randomPacket(frame, 48000)
			if source.Video() {
				packet = videoPacket(frame)
			}
			packet.SequenceNumber, packet.Payload[midAt] = uint16(frame), byte(mid)
			_ = a.own[mid].WriteRTP(packet) // a killed relay's connection fails
		}
		time.Sleep(frameInterval)
	}
}

// isWarm reports whether the attendee is connected to so many relays, each of which has offered it so many tracks.
func (a *attendee) isWarm(relays, tracks int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for relay, pc := range a.connections {
		if pc.ConnectionState() != webrtc.PeerConnectionStateConnected || len(a.offered[relay]) != tracks {
			return false
		}
	}
	return len(a.connections) == relays
}

// screens records which of a publisher's mids a viewer's packets were sent on.
type screens struct {
	mu   sync.Mutex
	mids map[string][]byte // by relay, in the order of arrival
}

func (s *screens) watch(pc *webrtc.PeerConnection, relay string) {
	pc.OnTrack(func(remote *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := remote.ReadRTP(); err == nil; packet, _, err = remote.ReadRTP() {
			s.mu.Lock()
			if s.mids == nil {
				s.mids = map[string][]byte{}
			}
			if len(packet.Payload) > midAt {
				s.mids[relay] = append(s.mids[relay], packet.Payload[midAt])
			}
			s.mu.Unlock()
		}
	})
}

// shows reports whether the latest packets from some relay, but for one, are of just these mids. It returns all that it has ever sent.
func (s *screens) shows(not string, want ...byte) (ever []byte, ok bool) {
	const lately = 60
	distinct := func(mids []byte) []byte { return slices.Compact(slices.Sorted(slices.Values(mids))) }
	s.mu.Lock()
	defer s.mu.Unlock()
	for relay, mids := range s.mids {
		if relay != not && len(mids) >= lately && slices.Equal(distinct(mids[len(mids)-lately:]), want) {
			return distinct(mids), true
		}
	}
	return nil, false
}
