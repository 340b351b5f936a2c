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
	// A lesson's published packets are remembered for uplinkMemory, and the last leastUplinked however old, which is minutes of thin media.
	uplinkMemory, leastUplinked = 10 * time.Second, 1 << 13
	// witnessPatience allows for every load generator asking at once.
	witnessPatience = time.Minute
)

// plea is what looks like a violation at a tap that is far from the relay. It is one,
// unless a witness on the relay's machine shows that the network caused it.
type plea interface {
	question() (relay netip.Addr, marks []witness.Mark)
	hear(seen map[witness.Mark]witness.Sighting)
}

// appeals holds a lesson's resends that were too old, and its streams that began without a
// keyframe. The network can only add to an age, so all other resends were in time.
type appeals struct {
	uplink     []uplinked    // oldest first
	remembered time.Duration // it has every packet from then on
	open       []*appeal
	starts     []*startAppeal
	// inspecting is what a tap is showing the checker, for lodge.
	inspecting inspected
}

type inspected struct {
	relay    netip.Addr
	datagram []byte
}

type uplinked struct {
	check.Number
	at       time.Duration
	mark     witness.Mark
	keyframe bool // it starts one
}

type appeal struct {
	check.LateResend
	relay  netip.Addr
	resend witness.Mark
	// origins are the packets from which its age may run: every copy of its number and of later ones.
	origins []witness.Mark
	// forgotten says that they were no longer known, so that no witness can be asked.
	forgotten bool
	trueAge   time.Duration // zero unless a witness has given it
}

func (a *appeals) arrived(at time.Duration, number check.Number, datagram []byte, keyframe bool) {
	for len(a.uplink) > leastUplinked && at-a.uplink[0].at > uplinkMemory {
		a.uplink, a.remembered = a.uplink[1:], a.uplink[0].at+1
	}
	a.uplink = append(a.uplink, uplinked{number, at, witness.MarkOf(datagram), keyframe})
}

func (a *appeals) mark() uint64 { return uint64(witness.MarkOf(a.inspecting.datagram)) }

func (a *appeals) lodge(late check.LateResend) {
	lodged := &appeal{LateResend: late, relay: a.inspecting.relay, resend: witness.MarkOf(a.inspecting.datagram)}
	lodged.forgotten = late.Origin < a.remembered
	for _, u := range slices.Backward(a.uplink) {
		if u.at < late.Origin || lodged.forgotten {
			break
		}
		if u.SSRC == late.SSRC && int16(u.Seq-late.Seq) >= 0 {
			lodged.origins = append(lodged.origins, u.mark)
		}
	}
	a.open = append(a.open, lodged)
}

func (a *appeal) question() (netip.Addr, []witness.Mark) {
	return a.relay, append(a.origins, a.resend)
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

// Appealed sums up the resends that witnesses timed, and what else they cleared.
type Appealed struct {
	Count  int
	Oldest time.Duration
	// LostStarts are streams whose first packets the network lost, and DelayedMedia removals whose last it held up.
	LostStarts, DelayedMedia int
}

func (a *Appealed) merge(other Appealed) {
	a.Count, a.Oldest = a.Count+other.Count, max(a.Oldest, other.Oldest)
	a.LostStarts, a.DelayedMedia = a.LostStarts+other.LostStarts, a.DelayedMedia+other.DelayedMedia
}

func (a *appeals) judge(promise *report.Promise) (heard Appealed) {
	for _, appeal := range a.open {
		if appeal.forgotten {
			promise.Unjudged++
			continue
		} else if appeal.trueAge == 0 {
			promise.Violate("%s, and no witness saw it", appeal.Description)
			continue
		}
		heard.merge(Appealed{Count: 1, Oldest: appeal.trueAge})
		if appeal.trueAge > appeal.Limit {
			promise.Violate("%s, and at %v on the relay's machine", appeal.Description, appeal.trueAge)
		}
	}
	for _, start := range a.starts {
		if start.upheld() {
			heard.LostStarts++
		}
	}
	return heard
}

// pleas is valid once the lesson is over.
func (l *lesson) pleas() (pleas []plea) {
	for _, a := range l.appeals.open {
		pleas = append(pleas, a)
	}
	for _, a := range l.appeals.starts {
		pleas = append(pleas, a)
	}
	for _, p := range l.people {
		pleas = append(pleas, p.removal.pleas()...)
	}
	return pleas
}

// judgeAppeals counts the late resends, and sums up what the witnesses said.
func (l *lesson) judgeAppeals() Appealed {
	heard := l.appeals.judge(&l.promises.Age)
	for _, p := range l.people {
		if r := &p.removal; len(r.pleas()) > 0 && r.lastLeft() <= r.acknowledged {
			heard.DelayedMedia++
		}
	}
	return heard
}

// hearAppeals asks the witnesses, which must have been watching since before the joins began.
func (r *run) hearAppeals(ctx context.Context, began time.Duration) {
	byRelay := map[netip.Addr][]plea{}
	for _, w := range r.workers {
		w.mail.Call(func() {
			for _, l := range w.lessons {
				for _, p := range l.pleas() {
					relay, _ := p.question()
					byRelay[relay] = append(byRelay[relay], p)
				}
			}
		})
	}
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	_ = inParallel(slices.Collect(maps.Keys(byRelay)), func(relay netip.Addr) error {
		if err := r.hear(ctx, relay, byRelay[relay], began); err != nil {
			r.log.trouble(fmt.Errorf("the witness at %s cannot testify: %w", relay, err))
		}
		return nil
	})
}

// witnessed reports whether there is a witness to appeal to.
func (r *run) witnessed() bool { return r.witness != nil || r.options.Attach.witnessed() }

func (r *run) askWitness(ctx context.Context, relay netip.Addr, marks []witness.Mark) (witness.Testimony, error) {
	if r.witness != nil {
		return r.witness.Testify(ctx, marks)
	}
	return witness.Ask(ctx, netip.AddrPortFrom(relay, r.options.Attach.WitnessPort).String(), marks)
}

func (r *run) hear(ctx context.Context, relay netip.Addr, pleas []plea, began time.Duration) error {
	var marks []witness.Mark
	for _, p := range pleas {
		_, asked := p.question()
		marks = append(marks, asked...)
	}
	needed := client.Now() - began // a slow answer must not count against the witness
	testimony, err := r.askWitness(ctx, relay, marks)
	if err != nil {
		return err
	}
	if testimony.Watched < needed {
		return errors.New("it started after the joins")
	}
	for _, p := range pleas {
		p.hear(testimony.Seen)
	}
	return nil
}
