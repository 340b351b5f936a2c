package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/scenarios"
)

const (
	defaultWarmup = 5 * time.Second
	maxPeople     = 8
	maxRooms      = 1_000_000
	maxRelays     = 1000
	// maxAudioKbps fills the one packet that is sent every 20 ms.
	maxAudioKbps = 400
	maxVideoKbps = 50_000
)

// Load reads a file or, if there is none of that name, a built-in scenario.
func Load(name string) (*Scenario, error) {
	data, err := os.ReadFile(name)
	if err != nil {
		builtin, missing := scenarios.Files.ReadFile(strings.TrimSuffix(name, ".yaml") + ".yaml")
		if missing != nil {
			return nil, fmt.Errorf("%w (the built-in scenarios are %s)", err, strings.Join(Builtins(), ", "))
		}
		if errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		data = builtin
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))
	}
	return s, nil
}

// Builtins lists the scenarios that Load finds by name.
func Builtins() []string {
	names, _ := fs.Glob(scenarios.Files, "*.yaml") // the pattern is valid
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, ".yaml")
	}
	return names
}

// Parse reads a file's content. Its errors are of type *Error.
func Parse(data []byte) (*Scenario, error) {
	root, err := parseYAML(data)
	if err != nil {
		return nil, err
	}
	s := &Scenario{Warmup: defaultWarmup, Relays: 1, Links: BuiltinLinks(), Shared: map[string]Link{}}
	template := Rooms{Count: 1, Media: DefaultMedia}
	// These refer to other sections, wherever in the file those stand.
	var shared, rooms, events, expect value
	root.read(fields{
		"name":     func(v value) { s.Name = v.text() },
		"seed":     s.readSeed,
		"duration": duration(&s.Duration, time.Millisecond),
		"warmup":   duration(&s.Warmup, 0),
		"relays":   integer(&s.Relays, 1, maxRelays),
		"budget":   template.Budget.read,
		"media":    template.Media.read,
		"links":    s.readLinks,
		"shared":   func(v value) { shared = v },
		"rooms":    func(v value) { rooms = v },
		"events":   func(v value) { events = v },
		"expect":   func(v value) { expect = v },
	}, "duration", "rooms")
	if root.doc.err != nil {
		return nil, root.doc.err
	}
	s.readShared(shared)
	for _, item := range rooms.items() {
		s.readRooms(item, template)
	}
	if len(s.Rooms) == 0 {
		rooms.fail("list at least one entry")
	}
	s.readEvents(events)
	for _, entry := range expect.entries() {
		s.readExpectation(entry)
	}
	if root.doc.err != nil {
		return nil, root.doc.err
	}
	return s, nil
}

func (s *Scenario) readSeed(v value) {
	var err error
	if s.Seed, err = strconv.ParseUint(v.text(), 10, 64); err != nil {
		v.fail("want a whole number from 0 up, not %q", v.text())
	}
}

func (c *BudgetChange) read(v value) {
	// The product's own limits apply, key by key, so that the error has the right line.
	checked := func(v value, reader func(value)) {
		reader(v)
		if err := c.Apply(media.DefaultBudget).Validate(); err != nil {
			v.fail("%v", err)
		}
	}
	v.read(fields{
		"ratio":       func(v value) { c.Ratio = new(float64); checked(v, number(c.Ratio, 0, 100)) },
		"burst_bytes": func(v value) { c.BurstBytes = new(int); checked(v, integer(c.BurstBytes, 0, math.MaxInt32)) },
		"max_age":     func(v value) { c.MaxAge = new(time.Duration); checked(v, duration(c.MaxAge, 0)) },
	})
}

func (m *Media) read(v value) {
	v.read(fields{
		"video":           bitrate(&m.VideoBps, maxVideoKbps),
		"audio":           bitrate(&m.AudioBps, maxAudioKbps),
		"audio_packets":   integer(&m.AudioPackets, 5, 100),
		"fps":             integer(&m.FPS, 1, 120),
		"frame_spread":    number(&m.FrameSpread, 0, 2),
		"keyframe_factor": number(&m.KeyframeFactor, 1, 100),
		"adapts":          boolean(&m.Adapts),
		"first_seq": func(v value) {
			if m.FirstSeq = RandomSeq; v.text() != "random" {
				integer(&m.FirstSeq, 0, math.MaxUint16)(v)
			}
		},
	})
}

func (l *Link) sharedFields() fields {
	return fields{"down": rate(&l.Down), "up": rate(&l.Up), "queue": duration(&l.Queue, 0)}
}

func (l *Link) accessFields() fields {
	known := l.sharedFields()
	known["loss"] = number(&l.Loss, 0, 1)
	known["burst"] = duration(&l.Burst, 0)
	known["delay"] = duration(&l.Delay, 0)
	known["jitter"] = duration(&l.Jitter, 0)
	known["reorder"] = number(&l.Reorder, 0, 1)
	known["duplicate"] = number(&l.Duplicate, 0, 1)
	known["lossy_publish"] = boolean(&l.LossyPublish)
	return known
}

// readLinks starts each link from the built-in one of its name, or from `clean`.
func (s *Scenario) readLinks(v value) {
	builtin := BuiltinLinks()
	for _, entry := range v.entries() {
		link, ok := builtin[entry.name]
		if !ok {
			link = builtin["clean"]
		}
		entry.read(link.accessFields())
		s.Links[entry.checkName(entry.name)] = link
	}
}

func (s *Scenario) readShared(v value) {
	for _, entry := range v.entries() {
		if _, taken := s.Links[entry.name]; taken || s.fieldsOf(entry.name) != nil {
			entry.fail("the name %q is taken", entry.name)
		}
		link := Link{Queue: defaultQueue}
		entry.read(link.sharedFields())
		s.Shared[entry.checkName(entry.name)] = link
	}
}

func (s *Scenario) readRooms(v value, rooms Rooms) {
	v.read(fields{
		"name": func(v value) {
			if rooms.Name = v.checkName(v.text()); s.fieldsOf(rooms.Name) != nil {
				v.fail("the name %q is taken", rooms.Name)
			}
		},
		"count":     integer(&rooms.Count, 1, maxRooms),
		"start":     func(v value) { rooms.Late = true; s.moment(&rooms.Start)(v) },
		"join_over": duration(&rooms.JoinOver, 0),
		"stay":      duration(&rooms.Stay, time.Millisecond),
		"budget":    rooms.Budget.read,
		"media":     rooms.Media.read,
		"people": func(v value) {
			for _, item := range v.items() {
				rooms.Seats = append(rooms.Seats, s.readSeats(item)...)
			}
			if len(rooms.Seats) < 2 || len(rooms.Seats) > maxPeople {
				v.fail("a room has 2 to %d people, not %d", maxPeople, len(rooms.Seats))
			}
		},
	}, "name", "people")
	s.Rooms = append(s.Rooms, rooms)
}

func (s *Scenario) readSeats(v value) []Seat {
	seat, count := Seat{Link: "clean", Behaviour: Normal}, 1
	v.read(fields{
		"count":     integer(&count, 1, maxPeople),
		"link":      linkName(&seat.Link, s.Links, "link"),
		"via":       linkName(&seat.Via, s.Shared, "shared link"),
		"behaviour": oneOf(&seat.Behaviour, Normal, Slow, Greedy, Mute, KeyframeSpam, Liar),
	})
	return slices.Repeat([]Seat{seat}, count)
}

func linkName(into *string, links map[string]Link, what string) func(value) {
	return func(v value) {
		*into = v.text()
		if _, ok := links[*into]; !ok {
			v.fail("no %s is named %q; there are: %s", what, *into, listKeys(links))
		}
	}
}

// moment reads a time that must fall within the measured time.
func (s *Scenario) moment(into *time.Duration) func(value) {
	return func(v value) {
		if duration(into, 0)(v); *into >= s.Duration {
			v.fail("%v is not before the end, at %v", *into, s.Duration)
		}
	}
}

func (s *Scenario) hasRooms(name string) bool {
	return slices.ContainsFunc(s.Rooms, func(r Rooms) bool { return r.Name == name })
}

// fieldsOf lists what the report has under a name, or nil if it has no such name.
func (s *Scenario) fieldsOf(scope string) []string {
	_, shared := s.Shared[scope]
	switch {
	case scope == report.ScopeTotal || s.hasRooms(scope):
		return report.Fields(report.Calls{})
	case scope == report.ScopeRelay:
		return report.Fields(report.Relay{})
	case scope == report.ScopeHarness:
		return report.Fields(report.Harness{})
	case shared:
		return report.Fields(report.Shared{})
	}
	return nil
}

func (s *Scenario) readExpectation(v value) {
	var e report.Expectation
	e.Scope, e.Field, _ = strings.Cut(v.name, ".")
	if known := s.fieldsOf(e.Scope); known == nil {
		v.fail("%q is not total, relay, harness, or the name of rooms or of a shared link", e.Scope)
	} else if !slices.Contains(known, e.Field) {
		v.fail("unknown field; %s has %s", e.Scope, strings.Join(known, ", "))
	}
	v.read(fields{
		"min": func(v value) { e.Min = new(float64); number(e.Min, 0, 1e15)(v) },
		"max": func(v value) { e.Max = new(float64); number(e.Max, 0, 1e15)(v) },
	})
	if e.Min == nil && e.Max == nil {
		v.fail("give min, max or both")
	} else if e.Min != nil && e.Max != nil && *e.Min > *e.Max {
		v.fail("min is above max")
	}
	s.Expect = append(s.Expect, e)
}
