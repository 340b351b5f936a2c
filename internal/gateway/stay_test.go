package gateway_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
)

// open dials as a member, and reads nothing.
func (s *school) open(t *testing.T, room, member string, header http.Header) *websocket.Conn {
	header.Set("Authorization", "Bearer "+s.token(t, room, member))
	socket, _, err := websocket.Dial(t.Context(), s.url, &websocket.DialOptions{HTTPHeader: header}) //nolint:bodyclose // the library does
	must(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

func leaveAMessageUnread(t *testing.T, s *school, room string) {
	ann, aide := s.join(t, room, "ann"), s.join(t, room, "aide")
	ann.told(`"member":"aide"`)
	aide.mu.Lock() // its reader stops at the next frame
	defer aide.mu.Unlock()
	ann.send(`{"type": "send", "to": ["aide"], "text": "The last that it takes"}`)
	ann.send(`{"type": "send", "to": ["aide"], "text": "Lost", "id": 2}`)
	ann.told(`"id":2`, `"code":"undelivered"`, `"members":["aide"]`)
}

// The second socket is what a gateway finds in its queue after a pause, if no close has reached it.
func abandonADial(t *testing.T, s *school, room string) {
	ann, aide := s.join(t, room, "ann"), s.join(t, room, "aide")
	s.open(t, room, "aide", http.Header{})
	must(t, s.open(t, room, "aide", http.Header{}).CloseNow())
	ann.say(tone(300, 100, 16_000))
	for range 4 {
		aide.hears("ann")
	}
}

func speakInOddPieces(t *testing.T, s *school, room string) {
	ann, aide := s.join(t, room, "ann"), s.join(t, room, "aide")
	aide.say([]byte{1})
	aide.send(`{"type": "clear"}`)
	for piece := range slices.Chunk(tone(600, 100, 16_000), 3201) {
		aide.say(piece)
	}
	if pitch := pitchOf(ann.hears("aide")); pitch != 600 {
		t.Errorf("Ann hears %d Hz", pitch)
	}
}

func sayGoodbye(t *testing.T, s *school, room string) {
	ann, aide := s.join(t, room, "ann"), s.join(t, room, "aide")
	ann.told(`"member":"aide"`)
	began := time.Now()
	aide.say(tone(600, 0.2, 16_000))
	aide.told(`"type":"spoken"`)
	must(t, aide.socket.CloseNow())
	ann.await("its leave", func() bool {
		return slices.ContainsFunc(ann.events, func(e string) bool { return strings.Contains(e, `"people"`) && !strings.Contains(e, "aide") })
	})
	if took := time.Since(began); took < time.Second {
		t.Errorf("it left %v after it began to speak, when a lossy link's buffer still holds its words", took)
	}
}

func sendAnOrigin(t *testing.T, s *school, room string) {
	_, first, err := s.open(t, room, "aide", http.Header{"Origin": {"https://proxy.example.com"}}).Read(t.Context())
	if !strings.Contains(string(first), `"type":"joined"`) {
		t.Errorf("it got %s: %v", first, err)
	}
}

// Its pong waits behind its sound, which waits for the join.
func TestAProgramThatSpeaksAtOnceIsNotBlamedForASlowJoin(t *testing.T) {
	t.Parallel()
	s := newSchool(t, 1).withGateway(t)
	s.newRoom(t, "maths")
	socket := s.open(t, "maths", "aide", http.Header{})
	defer s.Nodes[0].Pause()()
	aide := &program{t: t, socket: socket}
	aide.say(tone(600, 0.02, 16_000))
	go aide.read()
	aide.ends("unavailable", `"final":false`)
}
