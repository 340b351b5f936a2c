package plot

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/report"
)

//go:embed page.html
var pageSource string

type line struct {
	series      series
	name, class string
}

// panels are the charts of each group. A series times scale is in the title's unit.
var panels = []struct {
	title                string
	height, scale, least float64
	lines                []line
}{
	{"Downlink, Mbit/s", tallChart, 1e-6, 0.1, []line{
		{capacity, "access link's capacity", "limit"}, {estimate, "estimate", "estimate"},
		{mediaRate, "media", "media"}, {resentRate, "resent", "repair"},
	}},
	{"Tokens, kB", shortChart, 1e-3, 1, []line{{tokens, "in the bucket", "repair"}}},
	{"Queue delay, ms", shortChart, 1e3, 10, []line{
		{linkQueue, "on the links", "limit"}, {seenQueue, "as the relay sees it", "estimate"}, {pacerDelay, "in the pacer", "media"},
	}},
	{"Late frames, %", shortChart, 100, 1, []line{{lateFrames, "by the time of their send", "late"}}},
	{"Uplink, Mbit/s", shortChart, 1e-6, 0.1, []line{
		{upCapacity, "capacity", "limit"}, {upEstimate, "estimate", "estimate"}, {upRate, "offered", "media"},
	}},
}

type section struct {
	Title   string
	Columns []column
}

type column struct {
	Title  string
	Charts []chart
}

// WriteHTML saves the page, with the report's table at its top. Call it once the run is over.
func (t *Timeline) WriteHTML(path string, r *report.Report) error {
	var table strings.Builder
	if err := r.Print(&table); err != nil {
		return err
	}
	var sections []section
	for _, name := range slices.Sorted(maps.Keys(r.Shared)) {
		sections = append(sections, t.sharedSection(name))
	}
	for _, g := range t.groups {
		columns := []column{{"One person", t.charts(g.one, g.cuts)}}
		if g.people > 1 {
			columns = append(columns, column{fmt.Sprintf("Mean of %d", g.people), t.charts(g.all, nil)})
		}
		sections = append(sections, section{g.title, columns})
	}
	var page bytes.Buffer
	err := template.Must(template.New("page").Parse(pageSource)).Execute(&page, map[string]any{
		"Report": r, "Table": table.String(), "Sections": sections,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}

func (t *Timeline) charts(recorded points, cuts []cut) []chart {
	var charts []chart
	for _, panel := range panels {
		var curves []curve
		var marks []mark
		for _, l := range panel.lines {
			c := curve{Name: l.name, Class: l.class}
			for step := range recorded {
				if m := recorded[step][l.series]; m.n > 0 {
					c.points = append(c.points, point{time.Duration(step)*t.step - t.scenario.Warmup, panel.scale * m.sum / m.n})
				}
			}
			curves = append(curves, c)
			for _, cut := range cuts {
				if cut.of == l.series {
					marks = append(marks, mark{cut.at, fmt.Sprintf("cut at %.1f s: %s", cut.at.Seconds(), cut.by)})
				}
			}
		}
		charts = append(charts, draw(t.scenario, panel.title, panel.height, panel.least, curves, marks...))
	}
	return charts
}

func (t *Timeline) sharedSection(name string) section {
	offered := curve{Name: "offered", Class: "media"}
	for i, load := range t.network.SharedLoad(name) {
		offered.points = append(offered.points, point{time.Duration(i) * link.LoadWindow, load})
	}
	full := curve{Name: "capacity", Class: "limit", points: []point{{0, 1}, {t.scenario.Duration, 1}}}
	load := draw(t.scenario, "Downstream load", tallChart, 1, []curve{full, offered})
	return section{"Shared link " + name, []column{{"All who are behind it", []chart{load}}}}
}
