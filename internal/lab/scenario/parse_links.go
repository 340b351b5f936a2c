package scenario

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/trace"
)

// A buffer holds a full packet at least.
const leastBuffer, mostBuffer = 1500, 100_000_000

func (l *Link) sharedFields() fields {
	return fields{
		"down": rate(&l.Down), "up": rate(&l.Up), "trace": l.readTrace,
		"queue": func(v value) { l.Buffer = 0; duration(&l.Queue, 0)(v) }, "buffer": integer(&l.Buffer, leastBuffer, mostBuffer),
	}
}

// read lets down and up replace one direction of a trace, in whatever order the keys stand.
func (l *Link) read(v value, known fields) {
	v.read(known)
	entries := v.entries()
	for _, entry := range entries {
		switch {
		case entry.name == "down" || entry.name == "up":
			known[entry.name](entry)
		case entry.name == "buffer" && slices.ContainsFunc(entries, func(e value) bool { return e.name == "queue" }):
			entry.fail("give buffer or queue, not both")
		}
	}
}

// readTrace opens each file once, since a set_link event is read again for each person.
func (l *Link) readTrace(v value) {
	path := filepath.FromSlash(strings.ReplaceAll(v.text(), `\`, "/")) // A scenario from Windows may be run anywhere.
	if path == "" {
		v.fail("want the name of a file")
		return
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(v.doc.dir, path)
	}
	rates, known := v.doc.traces[path]
	if !known {
		down, up, err := trace.Load(path)
		if err != nil {
			v.fail("%v", err)
			return
		}
		rates = [2]Rate{Traced(down), Traced(up)}
		v.doc.traces[path] = rates
	}
	l.Down, l.Up = rates[0], rates[1]
}

func (l *Link) accessFields() fields {
	known := l.sharedFields()
	known["loss"] = number(&l.Loss, 0, 1)
	known["burst"] = duration(&l.Burst, 0)
	known["delay"] = duration(&l.Delay, 0)
	known["jitter"] = duration(&l.Jitter, 0)
	known["reorder"] = number(&l.Reorder, 0, 1)
	known["bucket"] = duration(&l.Bucket, time.Millisecond)
	known["reorder_by"] = duration(&l.ReorderBy, time.Millisecond)
	known["duplicate"] = number(&l.Duplicate, 0, 1)
	known["lossy_publish"] = boolean(&l.LossyPublish)
	known["stall"] = l.Stall.read
	return known
}

func (s *Stall) read(v value) {
	v.read(fields{"every": duration(&s.Every, time.Millisecond), "for": duration(&s.For, 0)}, "every", "for")
	if s.For >= s.Every {
		v.fail("a stall must be shorter than the time between stalls")
	}
}

// readLinks starts each link from the built-in one of its name, or from `clean`.
func (s *Scenario) readLinks(v value) {
	builtin := BuiltinLinks()
	for _, entry := range v.entries() {
		link, ok := builtin[entry.name]
		if !ok {
			link = builtin["clean"]
		}
		link.read(entry, link.accessFields())
		s.Links[entry.checkName(entry.name)] = link
	}
}

func (s *Scenario) readShared(v value) {
	for _, entry := range v.entries() {
		if _, taken := s.Links[entry.name]; taken || s.fieldsOf(entry.name) != nil {
			entry.fail("the name %q is taken", entry.name)
		}
		link := Link{Queue: defaultQueue}
		link.read(entry, link.sharedFields())
		s.Shared[entry.checkName(entry.name)] = link
	}
}
