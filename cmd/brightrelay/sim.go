package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

type simCommand struct {
	Scenario string  `arg:"" help:"A scenario file, or the name of a built-in one."`
	Seed     *uint64 `help:"Use this seed, not the file's."`
	Seeds    int     `default:"1" placeholder:"N" help:"Play N seeds in a row, and judge each of them and their pool."`
	JSON     string  `type:"path" placeholder:"FILE" help:"Write the report as JSON."`
	HTML     string  `type:"path" placeholder:"FILE" help:"Write a page of plots over time."`
	Counters bool    `help:"Print what the media core and the links counted."`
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
		fmt.Fprintln(os.Stderr, "brightrelay:", err)
		os.Exit(report.ExitBadScenario)
	}
	if c.Counters {
		err = errors.Join(err, result.PrintCounters(os.Stdout))
	}
	if pool != nil {
		err = errors.Join(err, pool.PrintSeeds(os.Stdout))
	}
	err = errors.Join(err, result.Report.Print(os.Stdout))
	if c.JSON != "" {
		err = errors.Join(err, result.Report.WriteJSON(c.JSON))
	}
	if c.HTML != "" {
		err = errors.Join(err, result.Timeline.WriteHTML(c.HTML, result.Report))
	}
	if err == nil {
		os.Exit(result.Report.Verdict.ExitCode())
	}
	return err
}

// play returns a pool only for several seeds.
func (c *simCommand) play() (*sim.Result, *sim.Pool, error) {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return nil, nil, err
	}
	if c.Seed != nil {
		s.Seed = *c.Seed
	}
	options := sim.Options{Plot: c.HTML != ""}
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
