package main

import (
	"errors"
	"os"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

type simCommand struct {
	playFlags
	Seeds    int  `default:"1" placeholder:"N" help:"Play N seeds in a row, and judge each of them and their pool."`
	Filling  bool `help:"Give rooms on good links every other tick, as a busy relay does."`
	Counters bool `help:"Print what the media core and the links counted."`
}

func (c *simCommand) Validate() error {
	if c.Seeds < 1 {
		return errors.New("--seeds must be 1 or more")
	}
	return nil
}

func (c *simCommand) Run() error {
	result, pool, err := c.play()
	if err != nil {
		exitWith(report.ExitBadScenario, err)
	}
	if c.Counters {
		err = errors.Join(err, result.PrintCounters(os.Stdout))
	}
	if pool != nil {
		err = errors.Join(err, pool.PrintSeeds(os.Stdout))
	}
	return c.conclude(result.Report, result.Timeline, err)
}

// play returns a pool only for several seeds.
func (c *simCommand) play() (*sim.Result, *sim.Pool, error) {
	s := c.load()
	options := sim.Options{Plot: c.HTML != "", Filling: c.Filling}
	if c.Seeds == 1 {
		result, err := sim.Run(s, options)
		return result, nil, err
	}
	pool, err := sim.RunSeeds(s, c.Seeds, options)
	if err != nil {
		return nil, nil, err
	}
	return &pool.Result, pool, nil
}
