package trace

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const ms = time.Millisecond

// Down, a second each of 1,000 bytes a millisecond, of nothing, of 100, and of nothing again.
const steps = "# made up\n0 8000 80\n1000 0 80\n2000 800 80\n3000 0 80\n4000 0 0\n"

func TestALinkFollowsItsTraceAndRepeatsIt(t *testing.T) {
	down, up, err := parse([]byte(steps))
	if err != nil {
		t.Fatal(err)
	}
	if down.MeanBps() != 2.2e6 || up.MeanBps() != 80e3 {
		t.Errorf("the means are %v and %v", down.MeanBps(), up.MeanBps())
	}
	for _, c := range []struct {
		from, done time.Duration
		bytes      int
	}{
		{0, ms, 1000},
		{999 * ms, 2010 * ms, 2000},
		{1500 * ms, 2001 * ms, 100},
		{2000 * ms, 3000 * ms, 100_000},
		{3500 * ms, 4001 * ms, 1000},
		{40_999 * ms, 42_010 * ms, 2000},
	} {
		if done := down.Done(c.from, c.bytes); (done - c.done).Abs() > time.Microsecond {
			t.Errorf("%d bytes from %v are done at %v, want %v", c.bytes, c.from, done, c.done)
		}
		if bytes := down.Carries(c.from, c.done); math.Abs(bytes-float64(c.bytes)) > 0.01 {
			t.Errorf("from %v to %v it carries %v bytes, want %d", c.from, c.done, bytes, c.bytes)
		}
	}
}

func TestAFileFromWindowsIsTheSameTrace(t *testing.T) {
	want, _, _ := parse([]byte(steps))
	crlf := strings.ReplaceAll(steps, "\n", "\r\n")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	for name, text := range map[string]string{
		"CRLF": crlf, "BOM": "\ufeff" + crlf, "UTF-16": wide, "tabs": strings.ReplaceAll(crlf, " ", "\t"),
		"no last newline": strings.TrimSpace(steps), "blank lines and comments": strings.ReplaceAll(steps, "\n", " # here\n\n"),
	} {
		if got, _, err := parse([]byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestABadFileIsNamedWithItsLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "bad.trace")
	for text, want := range map[string]string{
		"":                          "want two lines or more",
		"0 100 100":                 "want two lines or more",
		"0,100,100\n10,0,0":         "line 1: want milliseconds, kbit/s down and kbit/s up",
		"ms down up\n0 1 1":         `line 1: want a number from 0 to 86400000, not "ms"`,
		"0 100 100\n\n10 -5 1":      `line 3: want a number from 0 to 1000000000, not "-5"`,
		"0 NaN 100\n10 0 0":         `not "NaN"`,
		"0 100 100\n1e12 0 0":       `line 2: want a number`,
		"5 100 100\n10 0 0":         "line 1: the first time must be 0",
		"0 9 9\n20 9 9\n10 9 9":     "line 3: the time 10 is not after 20",
		"0 9 9\n1e-320 0 0":         "is not after 0",
		"0 100 0\n1000 100 100":     "each direction must carry",
		"0\x00 \x001\x00 \x001\x00": "not UTF-8",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, err := Load(path); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), path) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
