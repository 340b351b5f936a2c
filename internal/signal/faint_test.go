package signal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/shard"
)

// link says whether a packet passes at a time.
type link func(at time.Duration) bool

func flapping(down, up time.Duration) link {
	return func(at time.Duration) bool { return at%(down+up) >= down }
}

func loses(share float64, seed uint64) link {
	random := rand.New(rand.NewPCG(seed, 1))
	return func(time.Duration) bool { return random.Float64() >= share }
}

// playFaint has a client report at every other turn, and answer each probe within one. It returns
// when the standby first has a proof by its share of replies, if it does, and the probes that this has added.
func playFaint(lasts time.Duration, toOwner, toStandby link) (provenAfter time.Duration, added int) {
	var owner listener
	var standby clearness
	var fedBack, heard time.Duration
	var ownerReplies, standbyReplies uint64
	began := time.Now()
	for at := UnheardEvery; at < lasts; at += UnheardEvery {
		if now := at + at%(7*time.Millisecond); at/UnheardEvery%2 == 0 && toOwner(now) {
			fedBack, heard = at, at
		}
		now, contact := began.Add(at), shard.Contact{SinceFeedback: at - fedBack, SinceAny: at - heard, Replies: ownerReplies}
		probed, unheard := owner.listen(now, contact, true)
		probe, faint := owner.faintness.listen(now, contact, probed, !owner.vigil.rests(now))
		if probe && toOwner(at) && toOwner(at+UnheardEvery/2) {
			ownerReplies, heard = ownerReplies+1, at
		}
		if probe && !probed {
			added++
		}
		if !faint || unheard {
			continue
		}
		if standby.proves(now, shard.Contact{Replies: standbyReplies}) {
			return at, added
		}
		if standby.probes, added = standby.probes+1, added+1; toStandby(at) && toStandby(at+UnheardEvery/2) {
			standbyReplies++
		}
	}
	return 0, added
}

func TestAnOwnerWhoseLinkFlapsFastIsFoundOutInTime(t *testing.T) {
	const ms = time.Millisecond
	for _, flap := range [][2]time.Duration{{160 * ms, 100 * ms}, {80 * ms, 45 * ms}, {140 * ms, 60 * ms}} {
		if after, _ := playFaint(time.Minute, flapping(flap[0], flap[1]), loses(0, 1)); after == 0 || after > 2200*ms {
			t.Errorf("down for %v and up for %v: proven after %v", flap[0], flap[1], after)
		}
	}
}

func TestEveryFastFlapIsFoundOutInTime(t *testing.T) {
	const ms = time.Millisecond
	knownbug.Expect(t, "short-flaps", func(t testing.TB) {
		for down := 80 * ms; down <= 160*ms; down += 40 * ms {
			for up := 40 * ms; up <= down; up += 20 * ms {
				if after, _ := playFaint(10*time.Second, flapping(down, up), loses(0, 1)); after == 0 || after > 2500*ms {
					t.Errorf("down for %v and up for %v: proven after %v, where zero is never", down, up, after)
				}
			}
		}
	})
}

func TestAClientsOwnBadLinkMakesNoProofAndFewProbes(t *testing.T) {
	const lasts = time.Hour
	outages, fast := flapping(2*time.Second, 3*time.Second), flapping(160*time.Millisecond, 100*time.Millisecond)
	for name, links := range map[string][2]link{
		"15% loss": {loses(0.15, 1), loses(0.15, 2)},
		"30% loss": {loses(0.3, 1), loses(0.3, 2)},
		"outages":  {outages, outages},
		"flaps":    {fast, fast},
	} {
		after, added := playFaint(lasts, links[0], links[1])
		if perSecond := float64(added) / lasts.Seconds(); after > 0 || perSecond > 5 {
			t.Errorf("%s: proven after %v, with %.1f more probes a second", name, after, perSecond)
		}
	}
}
