package standin

import (
	"cmp"
	"slices"
	"time"
)

// Recovery is the time from since until 99% of the people decode on time and go
// on doing so. A person is behind from the send of a late frame until a frame of
// that stream is on time again. It is valid once their rooms have finished.
func Recovery(people []*Person, since time.Duration) time.Duration {
	type change struct {
		at     time.Duration
		person int
		by     int
	}
	var changes []change
	for i, p := range people {
		for _, v := range p.views {
			if v == nil {
				continue
			}
			for _, s := range v.lateSpans {
				end := min(s.To, v.together().To)
				changes = append(changes, change{s.From, i, 1}, change{end, i, -1})
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })

	lateStreams, behind, recovered := make([]int, len(people)), 0, since
	for _, c := range changes {
		if behind > len(people)/100 {
			recovered = max(recovered, c.at)
		}
		behind -= min(lateStreams[c.person], 1)
		lateStreams[c.person] += c.by
		behind += min(lateStreams[c.person], 1)
	}
	return recovered - since
}
