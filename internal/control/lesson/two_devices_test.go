package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/media"
)

// budgeted notes the budget that its peers have.
type budgeted struct {
	Media
	budget *media.Budget
}

func (m budgeted) SetBudget(b media.Budget) { *m.budget = b }

func TestACutOffOwnerLeavesSomeOfTheBurstToAMembersNextDevice(t *testing.T) {
	p := newPair(t)
	p.connect()
	own := p.stored.Budget
	p.a.media = budgeted{p.a.media, &own}
	for range 5 {
		p.a.Isolated()
		p.a.wait(time.Second)
	}
	knownbug.Expect(t, "two-devices-have-two-budgets", func(t testing.TB) {
		if own.BurstBytes >= p.stored.Budget.BurstBytes {
			t.Errorf("it keeps all %d bytes", own.BurstBytes)
		}
	})
}
