package script

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
)

const seeds = 1000

func TestADrawnRoundIsReplayedByItsSeedAndByItsText(t *testing.T) {
	for seed := range uint64(seeds) {
		round := Draw(seed)
		if parsed, err := Parse(round.String()); err != nil || !reflect.DeepEqual(parsed, round) || !reflect.DeepEqual(Draw(seed), round) {
			t.Fatalf("seed %d: %v: %v", seed, round, err)
		}
	}
}

func TestADrawnRoundKeepsWithinItsTimeAndSparesMostDisks(t *testing.T) {
	for seed := range uint64(seeds) {
		round := Draw(seed)
		var waits time.Duration
		spoilt := 0
		for _, step := range round.Steps {
			switch {
			case step.Word() == "w":
				waits += step.Seconds(rand.New(rand.NewPCG(0, 0)))
			case step.Word() == "ready" || step.Word() == "whole":
				spoilt = 0
			case step.Word() == "up" && step.Arg(2) != "":
				spoilt += len(step.Arg(1))
			}
			if spoilt > round.Members/2 || waits.Seconds() > Longest {
				t.Fatalf("seed %d has %d bad disks after %v: %v", seed, spoilt, waits, round)
			}
		}
	}
}

func TestEveryWordIsDrawn(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(300) {
		for _, step := range Draw(seed).Steps {
			for _, part := range step {
				drawn[part] = true
			}
		}
	}
	wanted := strings.Fields("c tcp udp store peer old empty damaged flipped")
	for word := range grammar {
		wanted = append(wanted, word)
	}
	for _, word := range wanted {
		if !drawn[word] {
			t.Errorf("300 rounds lack %q", word)
		}
	}
}

func TestAWrongScriptIsExplained(t *testing.T) {
	for text, want := range map[string]string{
		"nodes 7 3":            "3 to 6 nodes",
		"nodes 4 5":            "3 to 6 nodes",
		"w 1; nodes 4 3":       `no word "nodes"`,
		"smash 1":              `no word "smash"`,
		"w soon":               "w SECONDS",
		"cut 1":                "cut NODES|c NODES|c [tcp|udp|store|peer]",
		"up 1 new":             "up NODES [kept|old|empty|damaged|flipped]",
		"starve 1 100":         "starve NODES PERCENT",
		"kill 4":               "no node 4",
		"nodes 4 3; cut 1 AE":  "no node E",
		"cut c 1 store":        "no store port",
		"nodes 4 3; rebuild 3": "above 3",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}
