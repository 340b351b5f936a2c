package main

import (
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/bench"
)

func TestTheTablesShowTheTailAndWhatMachinesDidBeforeIt(t *testing.T) {
	machine, err := parseSamples(strings.NewReader(`at -10
cpu  0 0 0 0 0 0 0 0 0 0
net  0 0 0 0 0 0 0 0 0 0 0 0
at 0
cpu  300 100 100 200 50 0 50 200 0 0
net  1 7000 0 0 0 0 0 0 1 9000 0 30
at 20
cpu  9000 100 100 200 50 0 50 200 0 0
`))
	if err != nil {
		t.Fatal(err)
	}
	r := &run{machines: map[string]samples{"relay1": machine, "part9": machine}}
	for i := range 10 {
		end := time.Duration(i/9) * 20 * time.Second
		r.parts = append(r.parts, &bench.Part{Part: i, People: 2, Joined: []bench.Joined{{At: -10 * time.Second, People: 1}, {At: end, People: 2}}})
	}
	var tables strings.Builder
	r.print(&tables)
	for _, row := range []string{
		"| 10.0 s | 10.0 s | | 30.0 s |",
		"| 1 relays | 40% | 15% | 5.0% | 20%, 20% | 20% | 900, 900 | 3 |",
		"| 9 | 30.0 s | 2 | 20% | 700 | 3 |",
	} {
		if !strings.Contains(tables.String(), row) {
			t.Errorf("no %q in%s", row, &tables)
		}
	}
}
