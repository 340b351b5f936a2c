package main

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
)

// sample is one second's counters of a machine, with its relay's metrics if that answered. A metric that is zero is left out.
type sample struct {
	at     float64 // in seconds from the start of the measured time
	values map[string]float64
}

type samples []sample

// The columns of /proc/stat's first line, and those of /proc/net/dev that are used.
var columns = map[string][]string{
	"cpu": {"user", "user", "kernel", "idle", "disk", "kernel", "kernel", "stolen"},
	"net": {1: "received", 9: "sent", 11: "dropped"},
}

func loadSamples(path string) (samples, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	return parseSamples(unzipped)
}

func parseSamples(r io.Reader) (all samples, err error) {
	lines := bufio.NewScanner(r)
	for lines.Scan() {
		fields := strings.Fields(lines.Text())
		if len(fields) < 2 {
			continue
		}
		number := func(i int) float64 { n, _ := strconv.ParseFloat(fields[i], 64); return n }
		if fields[0] == "at" {
			all = append(all, sample{number(1), map[string]float64{}})
			continue
		}
		if len(all) == 0 {
			return nil, errors.New("these are no samples of tools/rig/peak")
		}
		names := columns[fields[0]]
		if names == nil {
			names = []string{fields[0]}
		}
		for i, name := range names[:min(len(names), len(fields)-1)] {
			all[len(all)-1].values[name] += number(i + 1)
		}
	}
	return all, lines.Err()
}

func (s samples) near(at float64) sample {
	return slices.MinFunc(s, func(a, b sample) int { return cmp.Compare(math.Abs(a.at-at), math.Abs(b.at-at)) })
}

// rate is a counter's growth a second.
func (s samples) rate(name string, from, until float64) float64 {
	first, last := s.near(from), s.near(until)
	return (last.values[name] - first.values[name]) / max(last.at-first.at, 1)
}

// share is the part of the machine's processor time that went to one use.
func (s samples) share(use string, from, until float64) float64 {
	var total float64
	for _, name := range []string{"user", "kernel", "idle", "disk", "stolen"} {
		total += s.rate(name, from, until)
	}
	return s.rate(use, from, until) / max(total, 1)
}

// mean is that of a gauge.
func (s samples) mean(name string, from, until float64) float64 {
	var sum, n float64
	for _, one := range s {
		if one.at >= from && one.at <= until {
			sum, n = sum+one.values[name], n+1
		}
	}
	return sum / max(n, 1)
}
