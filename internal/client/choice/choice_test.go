package choice

import (
	"slices"
	"testing"
	"time"
)

// network is what passes at a time.
type network struct{ noTCP, noUDP, cutsFlows, narrow, noTURN, noAllocation bool }

// changes runs a lesson for two minutes, and returns the seconds in which it changed its transport.
func changes(at func(second int) network) (seconds []int) {
	const tick, trial, setup = 50 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second
	var c Chooser
	var up bool
	var openedAt, heardAt, trialEnds time.Duration
	for now := tick; now < 2*time.Minute; now += tick {
		n, was := at(int(now.Seconds())), c.TURN()
		if was && !n.noTCP && !n.noTURN && !n.noAllocation || !was && !n.noUDP && (!n.cutsFlows || now-openedAt < 3*time.Second) {
			up, heardAt = true, now
			c.Connected()
		}
		switch {
		case now != trialEnds:
		case n.noTCP || at(int((now - trial).Seconds())).noTCP:
			c.Tried(now, Outage)
		case n.noUDP:
			c.Tried(now, Blocked)
		default:
			c.Tried(now, Open)
		}
		try, reconnect := c.Tick(now, Connection{Up: up, Silent: now - heardAt, Narrow: n.narrow && !was})
		switch try {
		case UDP:
			trialEnds = now + trial
		case TURN:
			c.TriedTURN(now, !n.noTCP && !n.noTURN)
		case NoTrial:
		}
		if !up && now-openedAt > setup {
			c.Stalled(now)
			reconnect = true
		}
		if c.TURN() != was {
			seconds = append(seconds, int(now.Seconds()))
		}
		if reconnect || c.TURN() != was {
			up, openedAt, heardAt = false, now, now
		}
	}
	return seconds
}

func TestATransportIsLeftOnlyIfTheOtherWouldDeliver(t *testing.T) {
	for name, c := range map[string]struct {
		network
		from, to int
		want     []int
	}{
		"blocked at the join":       {network{noUDP: true}, 0, 120, []int{1}},
		"blocked for a while":       {network{noUDP: true}, 10, 28, []int{12, 29}},
		"blocked briefly":           {network{noUDP: true}, 10, 12, nil},
		"an outage":                 {network{noUDP: true, noTCP: true}, 10, 30, nil},
		"each flow is cut":          {network{cutsFlows: true}, 0, 120, []int{12}},
		"too narrow":                {network{narrow: true}, 5, 120, []int{5}},
		"narrow, and TURN is shut":  {network{narrow: true, noTURN: true}, 5, 120, nil},
		"narrow, and TURN is full":  {network{narrow: true, noAllocation: true}, 5, 120, []int{5, 9, 39, 43}},
		"TURN shut, and UDP opened": {network{noUDP: true, noTURN: true}, 0, 6, []int{1, 5}},
	} {
		got := changes(func(second int) network {
			if c.from <= second && second < c.to {
				return c.network
			}
			return network{}
		})
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: changes at %v s, want %v", name, got, c.want)
		}
	}
}
