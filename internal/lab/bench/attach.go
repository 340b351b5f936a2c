package bench

import (
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// Attach describes a cluster that is already running, and this machine's part in loading it.
type Attach struct {
	URLs   []string
	APIKey string
	TLS    *tls.Config
	// This machine plays the rooms whose number leaves Part when divided by Parts.
	Part, Parts int
	// StartAt, if set, is when the measured time starts on every machine.
	StartAt time.Time
	// Transit is the longest round trip to a relay. The taps are not at the relays
	// then, so the checks of a packet's age and of a removal allow this much more.
	Transit time.Duration
	// WitnessPort, if set, is where a witness answers on each relay's machine.
	// The checks then allow nothing for transit.
	WitnessPort uint16
}

func (a *Attach) check(s *scenario.Scenario) error {
	if a == nil {
		return nil
	}
	if slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Kind.OnRelay() }) {
		return errors.New("bench cannot break a cluster that it did not start: take the events on relays out of the file, " +
			"and make the faults yourself while it runs")
	}
	if a.Parts > 1 && len(s.Shared) > 0 {
		return errors.New("a shared link cannot be emulated across machines")
	}
	return nil
}

func (a *Attach) plays(l scenario.Lesson) bool { return a == nil || l.Index%max(1, a.Parts) == a.Part }

func (a *Attach) witnessed() bool { return a != nil && a.WitnessPort != 0 }

func (a *Attach) transit() time.Duration {
	if a == nil {
		return 0
	}
	return a.Transit
}

func (a *Attach) tls() *tls.Config {
	if a == nil {
		return nil
	}
	return a.TLS
}
