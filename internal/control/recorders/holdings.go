// Package recorders is what one relay knows of the recorders: which has been given each lesson, and what each has yet to store.
// Recorders repeat it, and the store lists their spools, so none of it must outlast a restart. See journal/recording.md.
package recorders

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// ReportEvery is how often a recorder repeats its holdings to each relay.
	ReportEvery = 2 * time.Second
	// HeardAllAfter is the time in which a relay that hears one recorder has heard them all.
	HeardAllAfter = 3 * ReportEvery
	// A silent recorder is taken for dead after goneAfter. One with files in its spool gets the time for a reboot.
	goneAfter, goneWithFilesAfter = 30 * time.Second, 15 * time.Minute
	// maxRecorders is ten times what the peak needs.
	maxRecorders = 4096
)

// Holdings has each recorder's last report. The zero value is ready, and any goroutine may call it.
type Holdings struct {
	mu      sync.Mutex
	reports map[string]report
	// Reports have come without a break from since until last.
	since, last time.Time
	// spools has those that the store lists. One that has files, and whose recorder this process has never heard, holds every take until a time.
	spools map[string]time.Time
}

type report struct {
	takes         map[string][]apiclient.HeldTake // by room
	unstored      int
	archive       string
	heard, lapses time.Time
}

func newReport(takes []apiclient.HeldTake, heard time.Time) report {
	r := report{takes: map[string][]apiclient.HeldTake{}, heard: heard, lapses: heard.Add(goneAfter)}
	for _, held := range takes {
		if r.takes[held.Room] = append(r.takes[held.Room], held); held.Unstored {
			r.unstored, r.lapses = r.unstored+1, heard.Add(goneWithFilesAfter)
		}
	}
	return r
}

// Report takes a recorder's word, unless there are too many recorders.
func (h *Holdings) Report(recorder string, holdings apiclient.Holdings) (taken bool) {
	now := time.Now()
	fresh := newReport(holdings.Takes, now)
	fresh.archive = holdings.Archive
	defer h.lock()()
	for _, earlier := range holdings.Replaces {
		delete(h.reports, earlier)
	}
	if delete(h.reports, recorder); len(h.reports) >= maxRecorders {
		return false
	}
	if now.Sub(h.last) > HeardAllAfter {
		h.since = now
	}
	h.reports[recorder], h.last = fresh, now
	if _, listed := h.spools[spoolOf(recorder)]; listed {
		h.spools[spoolOf(recorder)] = time.Time{}
	}
	return true
}

// lock also forgets the reports that have lapsed.
func (h *Holdings) lock() (unlock func()) {
	h.mu.Lock()
	if h.reports == nil {
		h.reports = map[string]report{}
	}
	now := time.Now()
	maps.DeleteFunc(h.reports, func(_ string, r report) bool { return now.After(r.lapses) })
	return h.mu.Unlock
}

// Held reports whether a recorder has said that it may add files to a take.
func (h *Holdings) Held(room string, take int64) bool {
	return h.HeldAny(room, func(held apiclient.HeldTake) bool { return held.Covers(take) })
}

// HeldAny is Held for several takes.
func (h *Holdings) HeldAny(room string, which func(apiclient.HeldTake) bool) bool {
	defer h.lock()()
	for _, r := range h.reports {
		if slices.ContainsFunc(r.takes[room], which) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(h.spools)), time.Now().Before)
}

// Overrun reports whether a running take is being recorded as an earlier one, by a recorder that has stayed since then.
func (h *Holdings) Overrun(room string, take int64) (overrun bool) {
	defer h.lock()()
	for _, r := range h.reports {
		for _, held := range r.takes[room] {
			if !held.Live || time.Since(r.heard) > HeardAllAfter {
				continue
			} else if held.Covers(take) || held.Take > take {
				return false
			}
			overrun = true
		}
	}
	return overrun
}

// Stayed reports whether one recorder has said that it is in a room for an earlier take.
func (h *Holdings) Stayed(recorder, room string, take int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.reports[recorder].takes[room], func(held apiclient.HeldTake) bool {
		return held.Live && !held.Covers(take) && held.Take < take
	})
}

// Complete reports whether every recorder has had time to report, since this relay started, woke or was cut off.
func (h *Holdings) Complete() bool {
	defer h.lock()()
	return h.last.Sub(h.since) >= HeardAllAfter && time.Since(h.last) <= HeardAllAfter
}

// olderName is how a recorder of version 0.6 named itself. Since then a name begins with its spool's ID and a dot.
var olderName = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// IsOlder reports whether a recorder is of a release that heeds no job.
func IsOlder(recorder string) bool { return olderName.MatchString(recorder) }

// HearsOlder reports whether such a one is running.
func (h *Holdings) HearsOlder() bool { return h.runs(IsOlder) }

// HearsSpool reports whether a recorder is running on a spool.
func (h *Holdings) HearsSpool(id string) bool {
	return h.runs(func(recorder string) bool { return spoolOf(recorder) == id })
}

// HasFiles reports whether a spool had any when its recorder was last heard. That needs no store.
func (h *Holdings) HasFiles(id string) bool {
	defer h.lock()()
	for name, r := range h.reports {
		if spoolOf(name) == id && r.unstored > 0 {
			return true
		}
	}
	return false
}

func (h *Holdings) runs(which func(recorder string) bool) bool {
	defer h.lock()()
	for name, r := range h.reports {
		if which(name) && time.Since(r.heard) <= HeardAllAfter {
			return true
		}
	}
	return false
}

// Listed takes the store's holders.
func (h *Holdings) Listed(holders []room.Holder) {
	defer h.lock()()
	before := h.spools
	h.spools = map[string]time.Time{}
	for _, holder := range holders {
		if holder.Kind != room.RecorderSpool {
			continue
		}
		awaited, known := before[holder.ID]
		if !known && holder.Spooled && !h.hears(holder.ID) {
			awaited = time.Now().Add(goneWithFilesAfter)
		}
		h.spools[holder.ID] = awaited
	}
}

func spoolOf(recorder string) string {
	spool, _, _ := strings.Cut(recorder, ".")
	return spool
}

func (h *Holdings) hears(spool string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(h.reports)), func(recorder string) bool { return spoolOf(recorder) == spool })
}

// Unstored counts the takes whose files do not reach the archive, and one for each listed spool whose recorder is gone.
func (h *Holdings) Unstored() (takes int) {
	defer h.lock()()
	heard := map[string]bool{}
	for name, r := range h.reports {
		takes, heard[spoolOf(name)] = takes+r.unstored, true
	}
	for spool := range h.spools {
		if !heard[spool] {
			takes++
		}
	}
	return takes
}

// Archives lists the places of the recorders that this process has heard lately.
func (h *Holdings) Archives() (locations []string) {
	defer h.lock()()
	for _, r := range h.reports {
		if r.archive != "" && !slices.Contains(locations, r.archive) {
			locations = append(locations, r.archive)
		}
	}
	return locations
}

// Spool is a recorder's unstored takes, as a relay of version 0.6 saved them.
type Spool struct {
	Takes []apiclient.HeldTake `json:"takes"`
	Heard time.Time            `json:"heard"`
}

// Recall takes over those of this relay's earlier process. It must come before any Report.
func (h *Holdings) Recall(spools map[string]Spool) {
	defer h.lock()()
	for recorder, spool := range spools {
		h.reports[recorder] = newReport(spool.Takes, time.Now().Add(min(0, time.Until(spool.Heard))))
	}
}
