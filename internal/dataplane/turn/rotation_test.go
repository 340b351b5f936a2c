package turn

import (
	"testing"
	"time"
)

type fakeCarrier struct {
	condition condition
	losses    uint32
	turns     int
	silent    bool // the client's packets do not come by it
}

func (c *fakeCarrier) inspect() (condition, uint32) { return c.condition, c.losses }

type rotationRig struct {
	rotation[*fakeCarrier]
	carriers []*fakeCarrier
	now      time.Duration
}

func newRotationRig(size int) *rotationRig {
	r := &rotationRig{now: time.Hour}
	for i := range size {
		r.carriers = append(r.carriers, &fakeCarrier{})
		r.add(r.carriers[i], 1)
	}
	return r
}

// send returns how many carriers were used.
func (r *rotationRig) send(span time.Duration) (used int) {
	for _, c := range r.carriers {
		c.turns = 0
	}
	for end := r.now + span; r.now < end; r.now += turnTime {
		c := r.carry(r.now)
		if c.turns++; c.turns == 1 {
			used++
		}
		if !c.silent {
			r.heard(r.now, c, false)
		}
	}
	return used
}

func TestConnectionsTakeTurnsOnlyWhileThereIsLoss(t *testing.T) {
	r := newRotationRig(bondSize)
	if used := r.send(time.Second); used != 1 {
		t.Errorf("%d connections carry a clean link", used)
	}
	r.current(r.now).losses++
	if used := r.send(spreadFor); used != bondSize {
		t.Errorf("%d connections carry a lossy link", used)
	}
	if used := r.send(time.Second); used != 1 || r.steerAt(r.now) != 0 {
		t.Errorf("long after the loss, %d carry it, and it is steered at %v", used, r.steerAt(r.now))
	}
}

func TestATurnGoesToTheConnectionInTheBestCondition(t *testing.T) {
	for _, best := range []condition{free, heldUp, full} {
		r := newRotationRig(4)
		r.noteLoss(r.now)
		for _, c := range r.carriers {
			c.condition = best + 1
		}
		r.carriers[2].condition = best
		if used := r.send(time.Second); used != 1 || r.carriers[2].turns == 0 {
			t.Errorf("condition %d had %d turns, and %d connections were used", best, r.carriers[2].turns, used)
		}
	}
}

func TestAConnectionThatHoldsTheClientsPacketsRests(t *testing.T) {
	r := newRotationRig(4)
	silent, behind, well := r.carriers[0], r.carriers[1], r.carriers[2]
	silent.silent = true
	r.noteLoss(r.now)
	r.heard(r.now, behind, true)
	if r.send(overtakenRest); behind.turns != 0 {
		t.Errorf("one whose packets were overtaken had %d turns", behind.turns)
	}
	if r.send(5 * time.Second); silent.turns == 0 || silent.turns > well.turns/10 || behind.turns < well.turns*9/10 {
		t.Errorf("a silent one had %d turns, one that had caught up %d, and another %d", silent.turns, behind.turns, well.turns)
	}
}

func TestSteeringEndsSoonAfterTheShardFallsSilent(t *testing.T) {
	r := newRotationRig(4)
	r.noteLoss(r.now)
	r.carry(r.now)
	began := r.now
	for at := r.steerAt(r.now); at > r.now; at = r.steerAt(r.now) {
		r.now = at
		r.next(at)
	}
	if lasted := r.now - began; lasted < steerFor || lasted > steerFor+2*turnTime || r.steerAt(r.now) != 0 {
		t.Errorf("it lasted %v", lasted)
	}
}

func TestARotationKeepsToOneInterfaceAndToOpenConnections(t *testing.T) {
	r, other := newRotationRig(4), &fakeCarrier{}
	r.noteLoss(r.now)
	r.add(other, 2)
	closed := r.carry(r.now)
	r.remove(closed)
	if used := r.send(time.Second); used != 3 || other.turns+closed.turns > 0 {
		t.Errorf("%d were used, the other interface %d times, and the closed one %d", used, other.turns, closed.turns)
	}
}

func TestAPacketIsOvertakenOnlyByItsOwnStream(t *testing.T) {
	var n newest
	for _, p := range []struct {
		ssrc      byte
		seq       uint16
		overtaken bool
	}{{1, 65534, false}, {2, 7, false}, {1, 1, false}, {1, 65535, true}, {2, 8, false}} {
		// It is padded, and so ends in a length that SRTP has made into noise.
		if got := n.overtaken([]byte{0xa0, 96, byte(p.seq >> 8), byte(p.seq), 11: p.ssrc, 0}); got != p.overtaken {
			t.Errorf("%+v: got %v", p, got)
		}
	}
}
