package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/brightbay/brightrelay/internal/lab/plot"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// playFlags is what bench and sim have in common.
type playFlags struct {
	Scenario string     `arg:"" help:"A scenario file, or the name of a built-in one."`
	Seed     *uint64    `help:"Use this seed, not the file's."`
	JSON     outputFile `placeholder:"FILE" help:"Write the report as JSON."`
	HTML     outputFile `placeholder:"FILE" xor:"plot" help:"Write a page of plots over time."`
}

// load exits if the file is wrong.
func (f *playFlags) load() *scenario.Scenario {
	s, err := scenario.Load(f.Scenario)
	if err != nil {
		exitWith(report.ExitBadScenario, err)
	}
	if f.Seed != nil {
		s.Seed = *f.Seed
	}
	return s
}

// conclude writes the report, and exits with its verdict unless some output has failed.
func (f *playFlags) conclude(r *report.Report, timeline *plot.Timeline, err error) error {
	err = errors.Join(err, r.Print(os.Stdout))
	if f.JSON != "" {
		err = errors.Join(err, r.WriteJSON(string(f.JSON)))
	}
	if f.HTML != "" {
		err = errors.Join(err, timeline.WriteHTML(string(f.HTML), r))
	}
	if err == nil {
		os.Exit(r.Verdict.ExitCode())
	}
	return err
}

func exitWith(code int, err error) {
	fmt.Fprintln(os.Stderr, "brightrelay:", err)
	os.Exit(code)
}
