package signal

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type deafDirectory struct{ Directory }

func (deafDirectory) Left(room.Departure, time.Duration) {}

func TestOneMembersLeavesCannotFillTheLine(t *testing.T) {
	keys, err := pki.Generate(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		line := turnstile{open: make(chan struct{})}
		h := &Hub{Directory: deafDirectory{}, config: Config{Tokens: keys.Tokens}, door: door{leaving: line}, leaves: newMemberLimiter(), counters: map[string]uint64{}}
		taken := func(member string, leaves int) int {
			text, _ := keys.Tokens.Sign(token.Claims{Room: "maths", Member: member, Incarnation: "1", Expires: time.Now().Add(time.Hour)})
			before := h.Counters()["leaves_refused"]
			for range leaves {
				go h.ServeLeave(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/?client=aaaaaaaa", strings.NewReader(text)))
				synctest.Wait()
			}
			return leaves - int(h.Counters()["leaves_refused"]-before)
		}
		if ann, bob := taken("ann", 500), taken("bob", 1); ann != lesson.JoinBurst || bob != 1 {
			t.Errorf("a line that stands still took %d leaves of one member, and %d of another", ann, bob)
		}
		if close(line.open); taken("cat", 500) != 2*lesson.JoinBurst {
			t.Error("a line that moves took more than a burst")
		}
	})
}

func TestRefusedDialsLeaveOnlyAFewKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Hub{bonds: map[bondKey]*bond{}, newBonds: newMemberLimiter()}
		for socket := range uint32(1000) {
			if b, _ := h.bondFor(protocol.Join{Socket: socket}, token.Claims{Member: "ann"}); b != nil {
				b.end()
			}
		}
		time.Sleep(protocol.BondWithin + time.Second)
		late, isNew := h.bondFor(protocol.Join{Socket: 1}, token.Claims{Member: "ann"})
		h.mu.Lock()
		if len(h.bonds) != 2*lesson.JoinBurst || h.bonds[bondKey{socket: 1}] != nil || isNew || late.ctx.Err() == nil {
			t.Errorf("%d are kept, the first as %p, and a late carrier passes for a new dial: %v", len(h.bonds), h.bonds[bondKey{socket: 1}], isNew)
		}
		h.mu.Unlock()
	})
}
