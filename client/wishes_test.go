package client

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// listenTo gives a socket a real WebSocket. The function that it returns gives all that has been said on it.
func listenTo(t *testing.T, s *socket) (said func() []protocol.Message) {
	heard := make(chan []protocol.Message, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var all []protocol.Message
		defer func() { heard <- all }()
		conn, err := websocket.Accept(w, r, nil)
		for err == nil {
			var m protocol.Message
			if err = wsjson.Read(r.Context(), conn, &m); err == nil {
				all = append(all, m)
			}
		}
	}))
	t.Cleanup(server.Close)
	conn, _, err := websocket.Dial(t.Context(), strings.Replace(server.URL, "http", "ws", 1), nil) //nolint:bodyclose // the connection owns it
	if err != nil {
		t.Fatal(err)
	}
	out := protocol.NewOutbox(conn, 1<<20)
	s.out.Store(out)
	s.bond = protocol.Carriers{} // or it would repeat what was said before
	return func() []protocol.Message { out.Close(0); return <-heard }
}

func TestViewsAndStatesThatAreSetOftenAreSaidSeldomAndEndRight(t *testing.T) {
	c, s := seated(t)
	said, began := listenTo(t, s), c.now
	const span = 500 * time.Millisecond
	for i := range int(span / time.Millisecond) {
		_ = c.SetView("ann", Microphone, []Size{Large, Off}[i%2])
		c.SetTrackState(TrackState{AudioMuted: i%2 == 1})
		c.Poll(began + time.Duration(i)*time.Millisecond)
	}
	for i := range 4 {
		_ = c.SetView("ann", Microphone, Off) // no change
		c.Poll(began + span + time.Duration(i)*tickEvery)
	}
	var last protocol.Message
	all := said()
	for _, m := range all {
		if last.State = cmp.Or(m.State, last.State); m.Type == protocol.TypeView {
			last.Views = m.Views
		}
	}
	if len(all) > 2*int(span/tickEvery+2) || len(last.Views) != 1 || last.State == nil || !last.State.AudioMuted {
		t.Errorf("%d messages, which end with %+v and %+v", len(all), last.Views, last.State)
	}
}

func TestAVideoThatWasOffStartsAtAKeyframeWhoseFirstPacketMayComeLate(t *testing.T) {
	var g gate
	var got []uint16
	const keyframe = 2
	for _, seq := range []uint16{65530, 65531, 3, keyframe, 65532, 4} {
		payload := []byte{0x10, 1}
		if seq == keyframe {
			payload[1] = 0
		}
		g.pass(&Packet{Seq: seq, Payload: payload}, func(p *Packet) { got = append(got, p.Seq) })
	}
	if want := []uint16{2, 3, 4}; !slices.Equal(got, want) {
		t.Errorf("delivered %v, want %v", got, want)
	}
}

func TestOfTwoStatesSetAtOnceTheRelayIsToldTheOneThatHolds(t *testing.T) {
	c, _ := seated(t)
	c.SetTrackState(TrackState{AudioMuted: true})
	c.outgoing.setState(TrackState{}) // a second call, whose post has overtaken the first's
	if c.Poll(c.now + tickEvery); *c.said.state != (TrackState{}) {
		t.Errorf("the microphone is sent, and the relay was told %+v", *c.said.state)
	}
}

func TestAViewOfSomeoneWhoIsThereOutlastsAnyNumberOfOthers(t *testing.T) {
	c, s := seated(t)
	said := listenTo(t, s)
	c.people = []Person{{Member: "ann"}}
	_ = c.SetView("ann", Microphone, Off)
	for i := range 2 * protocol.MaxViews {
		_ = c.SetView(fmt.Sprint("absent", i), Microphone, Off)
	}
	for began, i := c.now, 0; i < 4; i++ {
		c.Poll(began + time.Duration(i)*tickEvery)
	}
	var views []protocol.View
	for _, m := range said() {
		if m.Type == protocol.TypeView {
			views = m.Views
		}
	}
	if len(views) != protocol.MaxViews || views[0].Member != "ann" {
		t.Errorf("%d views were said, which begin with %+v", len(views), views[:min(len(views), 1)])
	}
}
