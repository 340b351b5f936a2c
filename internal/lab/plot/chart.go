package plot

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// A chart's drawing area, in SVG units. The labels lie outside it.
const (
	chartWidth  = 640
	tallChart   = 150
	shortChart  = 70
	markWidth   = 2
	timeTicks   = 10
	ticksPerBox = 35 // units of height for each tick of value
)

type point struct {
	at    time.Duration
	value float64
}

// curve is one line of a chart. Its Class picks the colour.
type curve struct {
	Name, Class string
	Path        string
	points      []point
}

type tick struct {
	At    float64
	Label string
}

// mark is a moment with a label.
type mark struct {
	at    time.Duration
	label string
}

// band shows the warm-up, an event or a mark.
type band struct {
	X, Width     float64
	Class, Label string
}

type chart struct {
	Title  string
	Height float64
	Curves []curve
	X, Y   []tick
	Bands  []band
}

// draw lays out curves over the run. The value axis reaches at least to least.
func draw(s *scenario.Scenario, title string, height, least float64, curves []curve, marks ...mark) chart {
	c := chart{Title: title, Height: height}
	c.Curves = slices.DeleteFunc(curves, func(c curve) bool { return len(c.points) == 0 })
	top := least
	for _, curve := range c.Curves {
		for _, p := range curve.points {
			top = max(top, p.value)
		}
	}
	valueStep := roundUp(top / math.Floor(height/ticksPerBox))
	steps := int(math.Ceil(top/valueStep - 1e-9))
	x := func(at time.Duration) float64 {
		return math.Round(10*chartWidth*float64(min(at, s.Duration)+s.Warmup)/float64(s.Warmup+s.Duration)) / 10
	}
	y := func(value float64) float64 { return math.Round(10*height*(1-value/valueStep/float64(steps))) / 10 }

	for i := range steps + 1 {
		c.Y = append(c.Y, tick{y(float64(i) * valueStep), label(float64(i) * valueStep)})
	}
	timeStep := time.Duration(roundUp(float64(s.Warmup+s.Duration) / timeTicks))
	for at := -s.Warmup.Truncate(timeStep); at <= s.Duration; at += timeStep {
		c.X = append(c.X, tick{x(at), label(at.Seconds()) + " s"})
	}
	c.Bands = append(c.Bands, band{0, x(0), "warmup", "warm-up"})
	for _, e := range s.Events {
		c.Bands = append(c.Bands, band{x(e.At), max(1, x(e.At+e.For)-x(e.At)), "event", fmt.Sprintf("%s: %s", e.Kind, e.Target)})
	}
	for _, m := range marks {
		c.Bands = append(c.Bands, band{x(m.at), markWidth, "cut", m.label})
	}
	for i, curve := range c.Curves {
		var path strings.Builder
		for _, p := range curve.points {
			fmt.Fprintf(&path, "%g,%g ", x(p.at), y(p.value))
		}
		c.Curves[i].Path = path.String()
	}
	return c
}

// roundUp gives the next 1, 2 or 5 times a power of ten.
func roundUp(v float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(v)))
	for _, multiple := range []float64{1, 2, 5} {
		if v <= multiple*power {
			return multiple * power
		}
	}
	return 10 * power
}

func label(v float64) string { return strconv.FormatFloat(math.Round(v*1e6)/1e6, 'f', -1, 64) }
