package scenario

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"
)

// longest bounds every time in a file, so that no sum of them overflows.
const longest = 1000 * time.Hour

func (v value) text() string {
	switch v.node.(type) {
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		return strings.TrimSpace(v.node.GetToken().Value)
	case nil:
		v.fail("a value is missing")
	default:
		v.fail("want a single plain value")
	}
	return ""
}

// Names end up in room ids, in URLs and before the dot of an expectation.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,39}$`)

func (v value) checkName(name string) string {
	if !namePattern.MatchString(name) {
		v.fail("%q is not a name: use up to 40 letters, digits, _ and -", name)
	}
	return name
}

func number(into *float64, low, high float64) func(value) {
	return func(v value) {
		text := v.text()
		// Reports and the manual give shares in percent. An exponent keeps 7% exactly 0.07.
		if percent, ok := strings.CutSuffix(text, "%"); ok {
			text = strings.TrimSpace(percent) + "e-2"
		}
		n, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(n) || n < low || n > high {
			v.fail("want a number from %g to %g, not %q", low, high, v.text())
			return
		}
		*into = n
	}
}

func integer(into *int, low, high int) func(value) {
	return func(v value) {
		n, err := strconv.Atoi(strings.ReplaceAll(v.text(), "_", ""))
		if err != nil || n < low || n > high {
			v.fail("want a whole number from %d to %d, not %q", low, high, v.text())
			return
		}
		*into = n
	}
}

func boolean(into *bool) func(value) {
	return func(v value) {
		switch strings.ToLower(v.text()) {
		case "true", "yes", "on":
			*into = true
		case "false", "no", "off":
			*into = false
		default:
			v.fail("want true or false, not %q", v.text())
		}
	}
}

func duration(into *time.Duration, least time.Duration) func(value) {
	return func(v value) {
		d, err := time.ParseDuration(strings.ReplaceAll(v.text(), " ", ""))
		switch {
		case err != nil:
			v.fail("want a time with its unit, such as 300ms or 5s, not %q", v.text())
		case d < least || d > longest:
			v.fail("want a time from %v to %.0fh, not %q", least, longest.Hours(), v.text())
		default:
			*into = d
		}
	}
}

func oneOf[T ~string](into *T, choices ...T) func(value) {
	return func(v value) {
		if *into = T(v.text()); !slices.Contains(choices, *into) {
			v.fail("want one of %v, not %q", choices, v.text())
		}
	}
}

// The b is lower case, because MBps would be bytes.
var ratePattern = regexp.MustCompile(`^([0-9]{0,12}\.?[0-9]+) *(?:([xX×])|([kKmMgG]?)(?:bps|bit/s|b/s))$`)

var ratePrefixes = map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9}

func parseRate(text string) (r Rate, ok bool) {
	parts := ratePattern.FindStringSubmatch(text)
	if parts == nil {
		return Rate{}, false
	}
	n, err := strconv.ParseFloat(parts[1], 64)
	if parts[2] != "" {
		return Rate{Multiple: n}, err == nil && n >= 0.001 && n <= 1e6
	}
	r = Rate{Bps: n * ratePrefixes[strings.ToLower(parts[3])]}
	return r, err == nil && r.Bps >= 1e3 && r.Bps <= 1e12
}

func rate(into *Rate) func(value) {
	return func(v value) {
		var ok bool
		if *into, ok = parseRate(v.text()); !ok {
			v.fail("want a rate from 1kbps up, such as 3Mbps, or a multiple from 0.001x up, such as 2x, not %q", v.text())
		}
	}
}

func bitrate(into *int, highKbps int) func(value) {
	return func(v value) {
		r, ok := parseRate(v.text())
		if !ok || r.Bps == 0 || r.Bps > float64(highKbps)*1e3 {
			v.fail("want a rate from 1kbps to %dkbps, not %q", highKbps, v.text())
			return
		}
		*into = int(math.Round(r.Bps))
	}
}
