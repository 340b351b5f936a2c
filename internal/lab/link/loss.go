package link

import (
	"math/rand/v2"
	"time"
)

// forgetAfter is how many mean bursts of silence it takes for the old state to
// say nothing about the new, so that a long gap costs no long walk.
const forgetAfter = 1000

// lossProcess flips between a good state and a bad one, in which every packet
// is lost. Its stays in both are exponential.
type lossProcess struct {
	random  *rand.Rand
	started bool
	bad     bool
	flipAt  time.Duration
}

func (p *lossProcess) loses(config *Config, at time.Duration) bool {
	switch {
	case config.Loss <= 0 || config.Loss >= 1:
		return config.Loss >= 1
	case config.Burst == 0:
		return p.random.Float64() < config.Loss
	}
	if !p.started || (at-p.flipAt)/forgetAfter > config.Burst {
		p.started, p.bad = true, p.random.Float64() < config.Loss
		p.flipAt = at + p.stay(config)
	}
	for p.flipAt <= at {
		p.bad = !p.bad
		p.flipAt += p.stay(config)
	}
	return p.bad
}

func (p *lossProcess) stay(config *Config) time.Duration {
	mean := float64(config.Burst)
	if !p.bad {
		mean *= (1 - config.Loss) / config.Loss
	}
	return time.Duration(min(p.random.ExpFloat64()*mean, float64(forever)))
}
