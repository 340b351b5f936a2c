package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/witness"
)

const (
	// uplinkMemory is twice the oldest resend that can be appealed, so that none of its origins is forgotten.
	uplinkMemory = 10 * time.Second
	// witnessPatience allows for every load generator asking at once.
	witnessPatience = time.Minute
)

// appeals holds a lesson's resends that were too old at a tap that is far from
// the relay. The network can only add to an age, so all others were in time. Each
// of these is a violation, unless a witness on the relay's machine saw it leave in time.
type appeals struct {
	uplink []uplinked // oldest first
	open   []*appeal
	// inspecting is what a tap is showing the checker, for lodge.
	inspecting inspected
}

type inspected struct {
	relay    netip.Addr
	datagram []byte
}

type uplinked struct {
	check.Number
	at   time.Duration
	mark witness.Mark
}

type appeal struct {
	check.LateResend
	relay  netip.Addr
	resend witness.Mark
	// origins are the packets from which its age may run: every copy of its number and of later ones.
	origins []witness.Mark
	trueAge time.Duration // zero unless a witness has given it
}

func (a *appeals) arrived(at time.Duration, number check.Number, datagram []byte) {
	for len(a.uplink) > 0 && at-a.uplink[0].at > uplinkMemory {
		a.uplink = a.uplink[1:]
	}
	a.uplink = append(a.uplink, uplinked{number, at, witness.MarkOf(datagram)})
}

func (a *appeals) lodge(late check.LateResend) {
	lodged := &appeal{LateResend: late, relay: a.inspecting.relay, resend: witness.MarkOf(a.inspecting.datagram)}
	for _, u := range a.uplink {
		if late.Age < uplinkMemory/2 && u.SSRC == late.SSRC && int16(u.Seq-late.Seq) >= 0 {
			lodged.origins = append(lodged.origins, u.mark)
		}
	}
	a.open = append(a.open, lodged)
}

// hear takes the age from the first of the origins to arrive, to the last copy of the resend to leave.
func (a *appeal) hear(seen map[witness.Mark]witness.Sighting) {
	left, ok := seen[a.resend]
	for _, mark := range a.origins {
		if origin, arrived := seen[mark]; ok && arrived {
			a.trueAge = max(a.trueAge, left.Last-origin.First)
		}
	}
}

// Appealed sums up the resends that witnesses timed.
type Appealed struct {
	Count  int
	Oldest time.Duration
}

func (a *Appealed) merge(other Appealed) {
	a.Count, a.Oldest = a.Count+other.Count, max(a.Oldest, other.Oldest)
}

func (a *appeals) judge(promise *report.Promise) (heard Appealed) {
	for _, appeal := range a.open {
		if appeal.trueAge == 0 {
			promise.Violate("%s, and no witness saw it", appeal.Description)
			continue
		}
		heard.merge(Appealed{1, appeal.trueAge})
		if appeal.trueAge > appeal.Limit {
			promise.Violate("%s, and at %v on the relay's machine", appeal.Description, appeal.trueAge)
		}
	}
	return heard
}

// hearAppeals asks the witnesses, which must have been watching since before the joins began.
func (r *run) hearAppeals(ctx context.Context, began time.Duration) {
	byRelay := map[netip.Addr][]*appeal{}
	for _, w := range r.workers {
		w.mail.Call(func() {
			for _, l := range w.lessons {
				for _, a := range l.appeals.open {
					byRelay[a.relay] = append(byRelay[a.relay], a)
				}
			}
		})
	}
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	_ = inParallel(slices.Collect(maps.Values(byRelay)), func(appeals []*appeal) error {
		address := netip.AddrPortFrom(appeals[0].relay, r.options.Attach.WitnessPort).String()
		if err := hear(ctx, address, appeals, began); err != nil {
			r.log.trouble(fmt.Errorf("the witness at %s cannot testify: %w", address, err))
		}
		return nil
	})
}

func hear(ctx context.Context, address string, appeals []*appeal, began time.Duration) error {
	var marks []witness.Mark
	for _, a := range appeals {
		marks = append(append(marks, a.resend), a.origins...)
	}
	testimony, err := witness.Ask(ctx, address, marks)
	if err != nil {
		return err
	}
	if testimony.Watched < client.Now()-began {
		return errors.New("it started after the joins")
	}
	for _, a := range appeals {
		a.hear(testimony.Seen)
	}
	return nil
}
