package signal

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
)

func TestARelayWhoseJoinsAreInLineGivesNoTicket(t *testing.T) {
	engine, err := shard.Start(shard.Config{Shards: 1, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	const crowd = 5000 // many seconds' worth
	for range crowd {
		go func() { _ = engine.Joins().Wait(t.Context()) }()
	}
	for !engine.Joins().Waiting() {
		time.Sleep(time.Millisecond)
	}
	w := httptest.NewRecorder()
	NewHub(Config{Engine: engine, Clock: wallclock.New(time.Now)}).ServeTicket(w, httptest.NewRequest(http.MethodPost, protocol.TicketPath, nil))
	if w.Code != http.StatusNoContent || w.Header().Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("got %d with %v", w.Code, w.Header())
	}
}

func TestATicketThatShowsTheLessonIsVoidOnceItsMemberWaits(t *testing.T) {
	offer := protocol.Message{Type: protocol.TypeOffer}
	in := protocol.Message{Type: protocol.TypeRoster, People: []protocol.Person{{Member: "ann"}, {Member: "bob"}}}
	waits := protocol.Message{Type: protocol.TypeRoster, People: []protocol.Person{{Member: "bob", Waiting: true}}}
	for name, c := range map[string]struct {
		sent []protocol.Message
		kept int
	}{
		"sent to wait":                  {[]protocol.Message{in, offer, waits}, 0},
		"sent to wait before the offer": {[]protocol.Message{in, waits, offer}, 0},
		"waiting from the start":        {[]protocol.Message{waits, offer, waits}, 2},
		"let in":                        {[]protocol.Message{waits, offer, in}, 2},
	} {
		issued := ticket{complete: make(chan struct{})}
		for _, m := range c.sent {
			issued.note(m)
		}
		if len(issued.messages) != c.kept {
			t.Errorf("%s: it holds %+v", name, issued.messages)
		}
	}
}
