package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/token"
)

func TestOnlyARelayWhoseKeysAreOutnumberedIsUnfit(t *testing.T) {
	for name, c := range map[string]struct {
		keys  []string // this relay's first
		unfit bool
	}{
		"one of four":           {[]string{"x y", "a b", "a b", "a b"}, true},
		"beside that one":       {[]string{"a b", "x y", "a b", "a b"}, false},
		"two against two":       {[]string{"x y", "x y", "a b", "a b"}, false},
		"all differ":            {[]string{"a", "b", "c", "d"}, false},
		"a rotation ahead":      {[]string{"b c a", "a b", "a b", "a b"}, false},
		"a rotation behind":     {[]string{"a b", "b c a", "b c a", "b c a"}, false},
		"two ahead":             {[]string{"c d b", "a b", "a b", "a b"}, true},
		"among earlier release": {[]string{"a b", "", "", ""}, false},
	} {
		f := withKeys(c.keys...)
		f.run(time.Second)
		if f.CheckTokenKeys(f.now); f.Report(f.now).Draining != c.unfit || (f.Signer(f.now) != "n0") != c.unfit {
			t.Errorf("%s: unfit for %q, with %s to sign", name, f.Unfit(), f.Signer(f.now))
		}
	}
}

// withKeys returns the first of as many relays as there are keys.
func withKeys(keys ...string) *fixture {
	f := newFixture(len(keys))
	f.SetTokenKeys(token.KeyIDs(keys[0]))
	for i, ids := range keys[1:] {
		report := f.reports[fmt.Sprint("n", i+1)]
		report.TokenKeys = ids
		f.reports[fmt.Sprint("n", i+1)] = report
	}
	return f
}

func TestARelayWithOddKeysStaysUnfitWhenOthersDie(t *testing.T) {
	f := withKeys("x y", "a b", "a b")
	for _, dies := range []string{"", "n1", "n2"} {
		delete(f.reports, dies)
		for range 10 {
			f.run(CheckTokenKeysEvery)
			f.CheckTokenKeys(f.now)
		}
		if f.Unfit() == "" || dies == "n1" && f.Signer(f.now) != "n2" {
			t.Errorf("without %q it is unfit for %q, with %s to sign", dies, f.Unfit(), f.Signer(f.now))
		}
	}
}

func TestTheKeysOfStoppedRelaysMakeNobodyUnfit(t *testing.T) {
	f := withKeys("a b", "a b", "x y", "x y", "x y")
	back := f.reports["n2"]
	settle := func() {
		for range 10 {
			f.run(CheckTokenKeysEvery)
			f.CheckTokenKeys(f.now)
		}
	}
	settle()
	for _, name := range []string{"n2", "n3", "n4"} {
		delete(f.reports, name)
	}
	settle()
	f.reports["n2"] = back
	if settle(); f.Unfit() != "" {
		t.Error("one relay outvoted two")
	}
}

func TestARelayThatIsLeftAloneIsFitOnceItsSignerIsForgotten(t *testing.T) {
	f := withKeys("a b")
	f.fitness.signer = "forgotten"
	if f.CheckTokenKeys(f.now); f.Unfit() != "" {
		t.Error("it is still unfit")
	}
}

func TestOnePeerWithOtherKeysSettlesNothingAndTheSecondDoesAtOnce(t *testing.T) {
	f := withKeys("x y", "a b", "a b")
	late := f.reports["n2"]
	delete(f.reports, "n2")
	f.run(2 * time.Second)
	if f.CheckTokenKeys(f.now); f.KeysJudged(f.now) || !f.KeysDisputed(f.now) {
		t.Error("a tie counts as settled")
	}
	f.reports["n2"] = late
	f.run(500 * time.Millisecond)
	if f.CheckTokenKeys(f.now); !f.KeysJudged(f.now) || f.Unfit() == "" {
		t.Error("the relay is fit")
	}
}
