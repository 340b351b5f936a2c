package report

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	formatVersion = 1
	// maxPartBytes is many times the largest part, decompressed.
	maxPartBytes = 16 << 20
	// repeatsWithin is how long a client that keeps dialling counts as refused once.
	repeatsWithin = time.Minute
)

// part is what one relay saw of one lesson, for some minutes. Its file is its JSON, in gzip.
type part struct {
	Version int    `json:"version"`
	Room    string `json:"room"`
	Relay   string `json:"relay"`
	// Lesson and Erasure are as in room.Stamp.
	Lesson  room.Millis    `json:"lesson,omitempty"`
	Erasure room.JobNumber `json:"erasure,omitempty"`
	// Edition is a hash of what erasures have left, if they have taken anything.
	Edition string `json:"edition,omitempty"`
	// Lasting says that Erasure is as it was at the first entry: see Erased.overtaken.
	Lasting bool `json:"lasting,omitempty"`
	// Period runs from its first entry to its last.
	quality.Period
	MaxAgeMS int              `json:"max_age_ms"`
	Members  []quality.Member `json:"members"`
	// Heard is when each member last was, by ID. The files of version 0.5 lack it.
	Heard map[string]time.Time `json:"heard,omitempty"`

	// While it is collected, all but each member's last sample are here, by ID.
	packed      map[string]packed
	packedCount int
	begun       begun
}

func (p *part) stamp() room.Stamp {
	return room.Stamp{Room: p.Room, Lesson: p.Lesson, Erasure: p.Erasure, Began: room.MillisOf(p.From)}
}

func (p *part) add(e quality.Entry) {
	m := memberIn(&p.Members, e.Person)
	if heard := e.Heard(); heard.After(p.Heard[m.ID]) {
		p.Heard[m.ID] = heard
	}
	var at time.Time
	if e.Sample != nil {
		if at, p.MaxAgeMS = e.Sample.Time, e.MaxAgeMS; hasRejoined(m) {
			m.Samples = append(m.Samples, *e.Sample)
		} else {
			m.Samples = quality.Append(m.Samples, *e.Sample)
		}
	} else if at = e.Event.Time; !repeats(m.Events, *e.Event) {
		m.Events = append(m.Events, *e.Event)
	}
	if older := len(m.Samples) - 1; older > 0 {
		for _, s := range m.Samples[:older] {
			p.packed[m.ID] = p.packed[m.ID].append(s)
		}
		m.Samples, p.packedCount = append(make([]quality.Sample, 0, 2), m.Samples[older]), p.packedCount+older
	}
	if p.From.IsZero() || at.Before(p.From) {
		p.From = at
	}
	if at.After(p.Until) {
		p.Until = at
	}
}

// hasRejoined keeps the samples of two connections apart, since those may be of two lessons.
func hasRejoined(m *quality.Member) bool {
	events, samples := len(m.Events), len(m.Samples)
	return events > 0 && samples > 0 && m.Events[events-1].Type == quality.Joined && m.Events[events-1].Time.After(m.Samples[samples-1].Time)
}

func repeats(events []quality.Event, e quality.Event) bool {
	if len(events) == 0 || e.Type != quality.Refused {
		return false
	}
	last := events[len(events)-1]
	return last.Type == e.Type && last.Reason == e.Reason && e.Time.Sub(last.Time) < repeatsWithin
}

// memberIn finds or adds a member, and takes their latest name and role.
func memberIn(members *[]quality.Member, person quality.Person) *quality.Member {
	i := slices.IndexFunc(*members, func(m quality.Member) bool { return m.ID == person.ID })
	if i < 0 {
		i, *members = len(*members), append(*members, quality.Member{Person: person})
	}
	m := &(*members)[i]
	m.Name, m.Role = cmp.Or(person.Name, m.Name), cmp.Or(person.Role, m.Role)
	return m
}

func (p *part) size() (entries int) {
	for _, m := range p.Members {
		entries += len(m.Samples) + len(m.Events)
	}
	return entries + p.packedCount
}

// keepOnly drops an unpacked part's entries outside a period.
func (p *part) keepOnly(period quality.Period) {
	outside := func(at time.Time) bool { return at.Before(period.From) || at.After(period.Until) }
	for i, m := range p.Members {
		p.Members[i].Samples = slices.DeleteFunc(m.Samples, func(s quality.Sample) bool { return s.Time.Before(period.From) || s.Start().After(period.Until) })
		p.Members[i].Events = slices.DeleteFunc(m.Events, func(e quality.Event) bool { return outside(e.Time) })
	}
	p.Members = slices.DeleteFunc(p.Members, func(m quality.Member) bool { return len(m.Samples)+len(m.Events) == 0 })
	maps.DeleteFunc(p.Heard, func(id string, _ time.Time) bool {
		return !slices.ContainsFunc(p.Members, func(m quality.Member) bool { return m.ID == id })
	})
	if p.From.Before(period.From) {
		p.From = period.From
	}
}

// unpacked returns a copy that has all its samples in Members.
func (p *part) unpacked() *part {
	c := *p
	c.Members, c.packed, c.packedCount = slices.Clone(p.Members), map[string]packed{}, 0
	c.Heard = maps.Clone(p.Heard)
	for i, m := range c.Members {
		c.Members[i].Samples, c.Members[i].Events = append(p.packed[m.ID].unpack(p.Relay), m.Samples...), slices.Clone(m.Events)
	}
	return &c
}

// compressors are kept, since each takes a megabyte.
var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

func (p *part) encode() []byte {
	var data bytes.Buffer
	zip := compressors.Get().(*gzip.Writer)
	defer compressors.Put(zip)
	zip.Reset(&data)
	_ = json.NewEncoder(zip).Encode(p.unpacked()) // it has only plain fields
	_ = zip.Close()
	return data.Bytes()
}

func decode(data []byte) (*part, error) {
	zip, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	if data, err = io.ReadAll(io.LimitReader(zip, maxPartBytes)); err != nil {
		return nil, err
	}
	var p part
	if err = json.Unmarshal(data, &p); err == nil && p.Version != formatVersion {
		err = fmt.Errorf("its version is %d", p.Version)
	}
	return &p, err
}
