// Phases prints where the time of a rush of joins went, as tables in Markdown.
//
//	go run ./tools/phases DIR
//
// DIR holds the parts and samples that tools/rig/peak left on every machine, in any folders.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/bench"
)

type run struct {
	parts    []*bench.Part
	machines map[string]samples // by a relay's host, or "partN"
}

func main() {
	if log.SetFlags(0); len(os.Args) != 2 {
		log.Fatal("usage: phases DIR")
	}
	r, err := load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	r.print(os.Stdout)
}

func load(dir string) (*run, error) {
	r := &run{machines: map[string]samples{}}
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		name := filepath.Base(path)
		if machine, ok := strings.CutPrefix(name, "samples-"); ok && err == nil {
			r.machines[strings.TrimSuffix(machine, ".gz")], err = loadSamples(path)
		} else if strings.HasPrefix(name, "part-") && err == nil {
			var part *bench.Part
			part, err = bench.LoadPart(path)
			r.parts = append(r.parts, part)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	if err == nil && !slices.ContainsFunc(r.parts, func(p *bench.Part) bool { return len(p.Joined) > 0 }) {
		err = errors.New("no part in " + dir + " has a join")
	}
	return r, err
}

// finished is when a load generator's last person got in, or infinity.
func finished(p *bench.Part) float64 {
	if n := len(p.Joined); n > 0 && p.Joined[n-1].People >= p.People {
		return p.Joined[n-1].At.Seconds()
	}
	return math.Inf(1)
}

func quantile[T cmp.Ordered](values []T, q float64) (value T) {
	if len(values) > 0 {
		value = slices.Sorted(slices.Values(values))[int(math.Ceil(q*float64(len(values))))-1]
	}
	return value
}

func (r *run) print(w io.Writer) {
	began, lastJoin := math.Inf(1), math.Inf(-1)
	var ends []float64
	var joins, resumes, changes []time.Duration
	for _, p := range r.parts {
		for _, j := range p.Joined {
			began, lastJoin = min(began, j.At.Seconds()), max(lastJoin, j.At.Seconds())
		}
		ends, changes = append(ends, finished(p)), append(changes, p.Acks...)
		for _, g := range p.Score.Rooms {
			joins, resumes = append(joins, g.Joins...), append(resumes, g.Resumes...)
		}
	}
	row := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }
	header := func(names ...string) {
		row("\n| %s |\n|%s", strings.Join(names, " | "), strings.Repeat(" --- |", len(names)))
	}

	header("", "Half", "90%", "99%", "Last")
	row("| Load generators whose people are all in, from the first join | %.1f s | %.1f s | | %.1f s |",
		quantile(ends, 0.5)-began, quantile(ends, 0.9)-began, quantile(ends, 1)-began)
	for i, waits := range [][]time.Duration{joins, resumes, changes} {
		at := func(q float64) float64 { return quantile(waits, q).Seconds() }
		row("| %d %s | %.2f s | %.2f s | %.2f s | %.2f s |", len(waits), []string{"joins", "resumes", "changes"}[i], at(0.5), at(0.9), at(0.99), at(1))
	}

	until := min(quantile(ends, 0.9), lastJoin)
	header("Up to the 90%", "Programs", "Kernel, with sending", "Disk", "Stolen: mean, worst", "Idle", "Packets sent a second: mean, most", "Dropped")
	kinds := r.kinds()
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		over := func(figure func(samples, string, float64, float64) float64, name string) (mean, most float64) {
			for _, s := range kinds[kind] {
				value := figure(s, name, began, until)
				mean, most = mean+value/float64(len(kinds[kind])), max(most, value)
			}
			return mean, most
		}
		percent := func(use string) float64 { mean, _ := over(samples.share, use); return 100 * mean }
		_, mostStolen := over(samples.share, "stolen")
		sent, mostSent := over(samples.rate, "sent")
		dropped, _ := over(samples.rate, "dropped")
		row("| %d %s | %.0f%% | %.0f%% | %.1f%% | %.0f%%, %.0f%% | %.0f%% | %.0f, %.0f | %.0f |", len(kinds[kind]), kind,
			percent("user"), percent("kernel"), percent("disk"), percent("stolen"), 100*mostStolen, percent("idle"), sent, mostSent, dropped)
	}

	var inLine float64
	var latencies []float64
	for _, s := range kinds[relays] {
		inLine += s.mean("brightrelay_dials_waiting", began, until) * (until - began)
		latencies = append(latencies, s.mean("brightrelay_store_latency_seconds", began, until))
	}
	row("\nFor each join, dials spent %.0f ms in line or at the store. A call to the store took %.0f ms at the median relay, and %.0f at the slowest.",
		1000*inLine/float64(max(1, len(joins))), 1000*quantile(latencies, 0.5), 1000*quantile(latencies, 1))

	header("The last generators", "All in after", "People", "Stolen", "Packets received a second", "Dropped")
	slices.SortFunc(r.parts, func(a, b *bench.Part) int { return cmp.Compare(finished(b), finished(a)) })
	for _, p := range r.parts[:min(5, len(r.parts))] {
		if s := r.machines[fmt.Sprint("part", p.Part)]; len(s) > 0 {
			row("| %d | %.1f s | %d | %.0f%% | %.0f | %.0f |", p.Part, finished(p)-began, p.People,
				100*s.share("stolen", began, until), s.rate("received", began, until), s.rate("dropped", began, until))
		}
	}
}

const generators, members, relays = "load generators", "nodes with the store", "relays"

func (r *run) kinds() map[string][]samples {
	kinds := map[string][]samples{}
	for name, s := range r.machines {
		kind := relays
		if strings.HasPrefix(name, "part") {
			kind = generators
		} else if slices.ContainsFunc(s, func(one sample) bool { return one.values["brightrelay_store_has_leader"] > 0 }) {
			kind = members
		}
		if len(s) > 0 {
			kinds[kind] = append(kinds[kind], s)
		}
	}
	return kinds
}
