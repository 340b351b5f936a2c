package signal

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

type pacerFunc func(context.Context) error

func (f pacerFunc) Wait(ctx context.Context) error { return f(ctx) }

func (pacerFunc) Charge(time.Duration) {}

type jammedDirectory struct{ holdingDirectory }

func (jammedDirectory) SendsOn(string) bool { return true }

func TestADialsWaitBeginsWithItsConnections(t *testing.T) {
	keys, err := pki.Generate(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var waited time.Duration
		socket := &fakeWebSocket{arrives: make(chan []byte)}
		h := &Hub{
			Directory: jammedDirectory{}, config: Config{Tokens: keys.Tokens, Clock: wallclock.New(time.Now), MaxConnections: 1}, counters: map[string]uint64{},
			door: door{sentOn: pacerFunc(func(ctx context.Context) error {
				waited = line.SinceArrival(ctx)
				socket.Close(0)
				<-ctx.Done()
				return ctx.Err()
			})},
		}
		text, _ := keys.Tokens.Sign(token.Claims{Room: "maths", Member: "ann", Incarnation: "1", Expires: time.Now().Add(time.Hour)})
		h.Serve(t.Context(), Dial{Join: protocol.Join{Token: text}, Waited: 5 * time.Second, Open: func() (Carrier, error) { return socket, nil }})
		if waited != 5*time.Second {
			t.Errorf("it has waited %v", waited)
		}
	})
}

// The last has 2 s in line after the door, and should have its answer in 12.
func TestAThousandNewcomersPassTheDoorOfASaturatedCoreInTime(t *testing.T) {
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		var purse capacity.Purse
		began, spare := time.Now(), capacity.Spare(1, 1, 1, 1, 1, 0)
		d := door{sentOn: pacerFunc(func(context.Context) error {
			for wait := purse.Wait(time.Since(began), spare); wait > 0; wait = purse.Wait(time.Since(began), spare) {
				time.Sleep(wait)
			}
			purse.Charge(shard.DialPrice)
			return nil
		})}
		for i := range 1000 {
			d.pass(t.Context(), caller{room: fmt.Sprint(i / 2), sentOn: func() bool { return true }})
		}
		took = time.Since(began)
	})
	knownbug.Over(t, "saturated-relay-answers-late", "the last one's time at the door", took, 10*time.Second, 17*time.Second)
}
