package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// Save writes the part for Merge.
func (p *Part) Save(path string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// Merge judges a scenario from the saved parts of all the machines that played it.
func Merge(s *scenario.Scenario, paths []string) (*Result, error) {
	all := &Part{Version: partVersion, Scenario: s.Name, Seed: s.Seed, Parts: 1, Refusals: map[string]int{}}
	seen := map[int]bool{}
	for _, path := range paths {
		part, err := LoadPart(path)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case part.Scenario != s.Name || part.Seed != s.Seed:
			return nil, fmt.Errorf("%s is of %q with seed %d, not of %q with seed %d", path, part.Scenario, part.Seed, s.Name, s.Seed)
		case part.Parts != len(paths):
			return nil, fmt.Errorf("%s is one of %d parts, and %d are given", path, part.Parts, len(paths))
		case seen[part.Part]:
			return nil, fmt.Errorf("%s: part %d is given twice", path, part.Part)
		}
		seen[part.Part] = true
		all.add(part)
	}
	return &Result{Report: all.judge(s), Part: all}, nil
}

// LoadPart reads what Save wrote.
func LoadPart(path string) (*Part, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	part := &Part{}
	if err := json.Unmarshal(data, part); err != nil {
		return nil, err
	}
	if part.Version != partVersion || slices.Contains(slices.Collect(maps.Values(part.Score.Rooms)), nil) {
		return nil, errors.New("this version of bench did not save it with --save-part")
	}
	return part, nil
}

func (p *Part) add(other *Part) {
	p.Score.Merge(&other.Score)
	if other.Part == 0 {
		p.Cost, p.Shared = other.Cost, other.Shared
	}
	p.Competition.Add(other.Competition)
	p.Moves, p.LastMove = p.Moves+other.Moves, max(p.LastMove, other.LastMove)
	p.Split += other.Split
	p.Acks = append(p.Acks, other.Acks...)
	for refusal, people := range other.Refusals {
		p.Refusals[refusal] += people
	}
	p.RefusedIn = append(p.RefusedIn, other.RefusedIn...)
	p.Lag.keepWorse(other.Lag)
	p.RoundTrips.merge(other.RoundTrips)
	p.Transit = max(p.Transit, other.Transit)
	p.Appealed.merge(other.Appealed)
	p.SocketDrops += other.SocketDrops
	p.Notes = append(p.Notes, other.Notes...)
	p.Troubles = append(p.Troubles, other.Troubles...)
	p.Crashes = append(p.Crashes, other.Crashes...)
}
