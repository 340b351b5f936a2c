package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
)

func (f *fixture) editRelay(name string, edit func(*store.Relay)) {
	relays := slices.Clone(f.Relays())
	edit(&relays[slices.IndexFunc(relays, func(r store.Relay) bool { return r.Name == name })])
	f.SetRelays(relays)
}

// using has another relay note the keys in use.
func (f *fixture) using(ids string) *fixture {
	f.editRelay("n1", func(r *store.Relay) { r.KeysInUse = store.KeysInUse{IDs: ids, Term: 1} })
	return f
}

// checkKeysFor does what a node does, and returns the keys that are then in use.
func (f *fixture) checkKeysFor(d time.Duration) string {
	for range d / CheckTokenKeysEvery {
		f.run(CheckTokenKeysEvery)
		f.CheckTokenKeys(f.now)
		if word, due := f.NewKeysInUse(f.now); due {
			f.editRelay("n0", func(r *store.Relay) { r.KeysInUse = word })
		}
	}
	return f.keysInUse().IDs
}

func TestTheKeysInUseWinATieAndNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		keys  []string // this relay's first
		unfit bool
		inUse string // which were "a b"
	}{
		"the odd one of two":   {[]string{"x y", "a b"}, true, "a b"},
		"the sound one of two": {[]string{"a b", "x y"}, false, "a b"},
		"two against two":      {[]string{"x y", "x y", "a b", "a b"}, true, "a b"},
		"a new majority":       {[]string{"x y", "x y", "a b"}, false, "x y"},
		"both replaced":        {[]string{"x y", "x y"}, false, "x y"},
		"a rotation ahead":     {[]string{"b c a", "a b"}, false, "b c a"},
		"a rotation behind":    {[]string{"z a", "a b z"}, false, "a b"},
		"a relay between":      {[]string{"c d b", "b c a", "a b"}, false, "a b"},
		"an earlier release":   {[]string{"x y", ""}, false, "a b"},
	} {
		f := withKeys(c.keys...).using("a b")
		if inUse := f.checkKeysFor(5 * time.Second); (f.Unfit() != "") != c.unfit || inUse != c.inUse {
			t.Errorf("%s: unfit for %q, with %q in use", name, f.Unfit(), inUse)
		}
	}
}

func TestTheLongestRunningRelayWinsATieThatTheRegistryCannotBreak(t *testing.T) {
	for later, want := range map[string]string{"n0": "a b", "n1": "x y"} {
		f := withKeys("x y", "a b")
		f.editRelay(later, func(r *store.Relay) { r.Started = noon })
		if inUse := f.checkKeysFor(5 * time.Second); inUse != want || (f.Unfit() != "") != (later == "n0") {
			t.Errorf("with %s the later: unfit for %q, with %q in use", later, f.Unfit(), inUse)
		}
	}
}

func TestOtherKeysComeIntoUseBesideASilentRelayOnlyAfterAWhile(t *testing.T) {
	f := withKeys("x y", "a b").using("a b")
	delete(f.reports, "n1")
	f.run(time.Second)
	if soon, late := f.checkKeysFor(usurpAfter-time.Second), f.checkKeysFor(2*time.Second); soon != "a b" || late != "x y" {
		t.Errorf("in use were %q, and then %q", soon, late)
	}
}

func TestTheLoserOfATieStaysUnfitWhileTheWinnerIsAway(t *testing.T) {
	f := withKeys("x y", "a b").using("a b")
	f.checkKeysFor(time.Second)
	delete(f.reports, "n1")
	if inUse := f.checkKeysFor(2 * usurpAfter); inUse != "a b" || f.Unfit() == "" {
		t.Errorf("unfit for %q, with %q in use", f.Unfit(), inUse)
	}
}

func TestNoRelayLosesATieToAnUnfitOne(t *testing.T) {
	f := withKeys("x y", "a b").using("a b")
	f.report("n1", func(r *detect.Report) { r.Draining, r.Unfit = true, "a closed port" })
	if f.checkKeysFor(5 * time.Second); f.Unfit() != "" {
		t.Error("both are unfit")
	}
}
