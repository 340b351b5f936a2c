package signal

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

func TestNoTokenIsJudgedBeforeThePeersHaveVotedOnTheTime(t *testing.T) {
	config := &Config{Clock: wallclock.New(time.Now)}
	if _, refusal := config.verify(""); refusal == nil || refusal.Code != protocol.CodeUnavailable {
		t.Errorf("refused with %v, which a client does not try again", refusal)
	}
}

type holdingDirectory struct{ Directory }

func (holdingDirectory) Holds(string, protocol.Join) bool { return true }

func (holdingDirectory) SendsOn(string) bool { return false }

func (holdingDirectory) Locate(context.Context, token.Claims, string) protocol.Route {
	return protocol.Route{}
}

func TestADialThatWaitsForAProcessorIsToldSoUntilItsClientGoes(t *testing.T) {
	keys, err := pki.Generate(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		crowd := turnstile{make(chan struct{}), make(chan time.Duration, 1)}
		defer close(crowd.open)
		h := &Hub{
			Directory: holdingDirectory{}, config: Config{Tokens: keys.Tokens, Clock: wallclock.New(time.Now), MaxConnections: 1},
			door: door{newLessons: crowd}, counters: map[string]uint64{},
		}
		text, _ := keys.Tokens.Sign(token.Claims{Room: "maths", Member: "ann", Incarnation: "1", Expires: time.Now().Add(time.Hour)})
		socket := &fakeWebSocket{arrives: make(chan []byte)}
		go h.Serve(t.Context(), Dial{Join: protocol.Join{Token: text}, Open: func() (Carrier, error) { return socket, nil }})
		time.Sleep(10 * protocol.QueuedEvery)
		synctest.Wait()
		if other := func(m protocol.Message) bool { return m.Type != protocol.TypeQueued }; len(socket.sent) != 10 || slices.ContainsFunc(socket.sent, other) {
			t.Errorf("in 10 s it was sent %+v", socket.sent)
		}
		held := h.connections.Load()
		socket.Close(0)
		synctest.Wait()
		if counts := h.Counters(); held != 0 || h.connections.Load() != 0 || counts["gave_up_waiting"] != 1 || counts["dials_queued"] != 1 {
			t.Errorf("it held %d of the connections, and left %v", held, counts)
		}
	})
}
