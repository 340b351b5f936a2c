// Package trace reads the recorded rates of a link. docs/scenarios.md has the format.
package trace

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/textfile"
)

const (
	maxFileBytes = 64 << 20
	maxLength    = 24 * time.Hour
	maxKbps      = 1e9
	leastStepMS  = 1e-6 // Times that are closer are the same time.Duration.
	// A slower link would hold its queue for longer than a time.Duration counts.
	leastMeanBps = 1000
)

// Trace is one direction's rate over time. It repeats after its end.
type Trace struct {
	seconds, bytes []float64 // each line's time, and what the link can have carried by then
}

// Load reads a file. Its errors name the file, and the line if one is to blame.
func Load(path string) (down, up *Trace, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, nil, err
	}
	if down, up, err = parse(data); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return down, up, nil
}

func parse(data []byte) (down, up *Trace, err error) {
	if len(data) > maxFileBytes {
		return nil, nil, fmt.Errorf("a trace may have %d MiB at most", maxFileBytes>>20)
	}
	text, err := textfile.Decode(data)
	if err != nil || strings.ContainsRune(text, 0) {
		return nil, nil, errors.New("the file is not UTF-8 text")
	}
	down, up = &Trace{}, &Trace{}
	var last row
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		r, err := parseRow(line)
		switch first := len(down.seconds) == 0; {
		case err != nil:
			return nil, nil, fmt.Errorf("line %d: %w", i+1, err)
		case first && r.ms != 0:
			return nil, nil, fmt.Errorf("line %d: the first time must be 0, not %.10g", i+1, r.ms)
		case !first && r.ms < last.ms+leastStepMS:
			return nil, nil, fmt.Errorf("line %d: the time %.10g is not after %.10g", i+1, r.ms, last.ms)
		}
		down.extend(r.ms, (r.ms-last.ms)*last.downKbps/8)
		up.extend(r.ms, (r.ms-last.ms)*last.upKbps/8)
		last = r
	}
	if len(down.seconds) < 2 {
		return nil, nil, errors.New("want two lines or more: the last gives only the time of the end")
	}
	if min(down.MeanBps(), up.MeanBps()) < leastMeanBps {
		return nil, nil, errors.New("each direction must carry 1 kbit/s or more on average")
	}
	return down, up, nil
}

type row struct{ ms, downKbps, upKbps float64 }

func parseRow(line string) (row, error) {
	words := strings.Fields(line)
	if len(words) != 3 {
		return row{}, fmt.Errorf("want milliseconds, kbit/s down and kbit/s up, with spaces between them, not %.60q", line)
	}
	var numbers [3]float64
	for i, most := range [...]float64{float64(maxLength.Milliseconds()), maxKbps, maxKbps} {
		n, err := strconv.ParseFloat(words[i], 64)
		if inRange := n >= 0 && n <= most; err != nil || !inRange {
			return row{}, fmt.Errorf("want a number from 0 to %.0f, not %.60q", most, words[i])
		}
		numbers[i] = n
	}
	return row{numbers[0], numbers[1], numbers[2]}, nil
}

func (t *Trace) extend(ms, bytes float64) {
	if n := len(t.bytes); n > 0 {
		bytes += t.bytes[n-1]
	}
	t.seconds, t.bytes = append(t.seconds, ms/1000), append(t.bytes, bytes)
}

// MeanBps is the rate over the whole trace.
func (t *Trace) MeanBps() float64 { return 8 * t.bytes[len(t.bytes)-1] / t.seconds[len(t.seconds)-1] }

// Carries is how many bytes the link can carry between two times.
func (t *Trace) Carries(from, to time.Duration) float64 {
	return follow(t.seconds, t.bytes, to.Seconds()) - follow(t.seconds, t.bytes, from.Seconds())
}

// Done is when the link has carried so many bytes, if it begins at a time.
func (t *Trace) Done(from time.Duration, bytes int) time.Duration {
	seconds := follow(t.bytes, t.seconds, follow(t.seconds, t.bytes, from.Seconds())+float64(bytes))
	return max(from, time.Duration(math.Round(seconds*float64(time.Second))))
}

// follow maps a value on one of a trace's axes to the least that matches it on the other.
func follow(from, to []float64, x float64) float64 {
	end := len(from) - 1
	laps := math.Ceil(x/from[end]) - 1
	x = min(max(x-laps*from[end], math.SmallestNonzeroFloat64), from[end])
	i := sort.SearchFloat64s(from, x)
	return laps*to[end] + to[i-1] + (to[i]-to[i-1])*(x-from[i-1])/(from[i]-from[i-1])
}
