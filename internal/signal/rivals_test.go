package signal

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/token"
)

func TestAConnectedClientWithNoSocketRefusesNobodyForGood(t *testing.T) {
	ann := token.Claims{Member: "ann"}
	l := &lesson{hub: &Hub{config: Config{Relay: "here"}}, record: room.Room{Owner: "here", Clients: []string{"ann/page"}}}
	page := newSession(ann, "ann/page", time.Minute)
	page.connected, l.sessions = true, []*session{page}
	k := &socket{}
	k.join.Age = time.Hour
	if refusal := l.settleRivals(newSession(ann, "ann/reloaded", k.join.Age), k); refusal == nil || refusal.Final || page.ended {
		t.Errorf("got %v; the session has ended: %v", refusal, page.ended)
	}
}
