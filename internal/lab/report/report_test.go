package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func passing() (*Report, []Expectation) {
	return &Report{
			Promises: Promises{Identical: Promise{Checked: 9, Exercised: true}},
			Rooms:    map[string]Calls{"pairs": {LateFrames: 0.0004}},
			Shared:   map[string]Shared{"campus": {PeakLoad: 1.1}},
			Relay:    Relay{LateNacks: 3},
		}, []Expectation{
			{Scope: "pairs", Field: "late_frames", Max: new(0.0004)},
			{Scope: "campus", Field: "peak_load", Min: new(1.0), Max: new(1.2)},
			{Scope: "relay", Field: "late_nacks", Min: new(1.0)},
			{Scope: "total", Field: "failed_joins", Max: new(0.0)},
		}
}

func TestVerdictAndTableSayTheSame(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Report)
		code   int
		shows  string
	}{
		"all well":          {func(*Report) {}, 0, "0.040%"},
		"above a bound":     {func(r *Report) { r.Total.FailedJoins = 1 }, 1, "MISSED"},
		"below a bound":     {func(r *Report) { r.Relay.LateNacks = 0 }, 1, "MISSED"},
		"a missing row":     {func(r *Report) { r.Rooms = nil }, 1, "MISSED"},
		"a violation":       {func(r *Report) { r.Promises.Age.Violate("resent at %d ms", 401) }, 1, "age: resent at 401 ms"},
		"nothing checked":   {func(r *Report) { r.Promises.Resume.Exercised = true }, 3, "NOT CHECKED"},
		"some unjudged":     {func(r *Report) { r.Promises.Add(Promises{Age: Promise{Unjudged: 2}}) }, 3, "2 NOT CHECKED"},
		"dropped packets":   {func(r *Report) { r.Harness.SocketDrops = 1 }, 3, "WARNING"},
		"a lagging harness": {func(r *Report) { r.Harness.LagP99MS, r.Total.FailedJoins = 80, 1 }, 3, "fell behind"},
	} {
		r, expectations := passing()
		c.change(r)
		r.Judge(expectations)
		var table strings.Builder
		if err := r.Print(&table); err != nil {
			t.Fatal(err)
		}
		verdict := strings.ToUpper(string(r.Verdict)) + "\n"
		if r.Verdict.ExitCode() != c.code || !strings.Contains(table.String(), c.shows) || !strings.HasSuffix(table.String(), verdict) {
			t.Errorf("%s: exit code %d, want %d and %q in\n%s", name, r.Verdict.ExitCode(), c.code, c.shows, &table)
		}
	}
}

func TestJSONHasTheDocumentedShape(t *testing.T) {
	r, expectations := passing()
	r.Judge(expectations)
	path := filepath.Join(t.TempDir(), "report.json")
	if err := r.WriteJSON(path); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	var got struct {
		Promises, Rooms       map[string]map[string]any
		Total, Relay, Harness map[string]float64
	}
	if err := json.Unmarshal(text, &got); err != nil {
		t.Fatal(err)
	}
	if len(got.Promises) != 5 || got.Promises["identical"]["checked"] != 9.0 || got.Rooms["pairs"]["late_frames"] != 0.0004 || got.Relay["late_nacks"] != 3 {
		t.Errorf("report:\n%s", text)
	}
}

func TestMergedPromisesKeepFewExamples(t *testing.T) {
	var total, room Promises
	for range 4 {
		room.Budget.Violate("too much")
	}
	total.Add(room)
	total.Add(room)
	if total.Budget.Violations != 8 || len(total.Budget.Examples) != maxExamples {
		t.Errorf("merged: %+v", total.Budget)
	}
}

func TestRefusalFailsUnlessTheScenarioBoundsIt(t *testing.T) {
	for scope, want := range map[string]Verdict{"late": Pass, ScopeTotal: Pass, "early": Fail} {
		r := &Report{Total: Calls{RefusedJoins: 2}, Rooms: map[string]Calls{"early": {}, "late": {RefusedJoins: 2}}}
		if r.Judge([]Expectation{{Scope: scope, Field: "refused_joins", Max: new(2.0)}}); r.Verdict != want {
			t.Errorf("with a bound on %s: %s", scope, r.Verdict)
		}
		if r.Judge(nil); r.Verdict != Fail {
			t.Errorf("with no bound: %s", r.Verdict)
		}
	}
}
