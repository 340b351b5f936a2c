package signal

import (
	"log/slog"
	"net/netip"
	"testing"

	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestWhatAClientLeavesUnsaidOnItsNewSocketIsEmpty(t *testing.T) {
	engine, err := shard.Start(shard.Config{Shards: 1, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	media, _ := engine.OpenRoom(shard.RoomConfig{Standby: true}).OpenSession(shard.SessionConfig{})
	for _, k := range []*socket{{saidState: true}, {saidViews: true}} {
		l := &lesson{announcing: true}
		s := &session{
			socket: k, media: media, party: l.offers.Join(negotiate.Config{}),
			state: protocol.State{Screen: true}, views: []protocol.View{{Member: "ann", Track: track.Camera, Size: track.Off}},
		}
		if l.forgetUnsaid(s, &socket{}); !s.state.Screen || s.views == nil {
			t.Error("an earlier socket's silence counts")
		}
		s.features.SaysAll = true
		if l.forgetUnsaid(s, k); !s.state.Screen || s.views == nil {
			t.Error("the silence of a client that says all counts")
		}
		s.features.SaysAll = false
		if l.forgetUnsaid(s, k); s.state.Screen != k.saidState || (s.views != nil) != k.saidViews {
			t.Errorf("%+v leaves %+v and %+v", k, s.state, s.views)
		}
	}
}

func TestStandbysAreToldOnlyTheViewsThatNameSomething(t *testing.T) {
	l := &lesson{record: room.Room{Members: []room.Member{{ID: "ann"}}}}
	known := protocol.View{Member: "ann", Track: track.Camera, Size: track.Off}
	s := &session{views: []protocol.View{{Member: "nobody", Track: track.Camera}, known, {Member: "ann", Track: "whiteboard"}}}
	if got := l.knownViews(s); len(got) != 1 || got[0] != known || len(s.views) != 3 {
		t.Errorf("%+v of %+v", got, s.views)
	}
}
