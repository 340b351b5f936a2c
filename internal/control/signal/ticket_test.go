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
