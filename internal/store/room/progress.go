package room

import (
	"cmp"
	"fmt"
	"slices"
)

// Each job is confirmed by itself, so that one which is stuck holds up no other.
// A record for each job and holder would be too much, so a holder has a cursor and its exceptions.

const (
	// MaxFailure bounds a holder's, in bytes.
	MaxFailure = 1000
	// maxFailed ranges fit a call's body.
	maxFailed = 1000
	// rangesAtOnce are read in one transaction.
	rangesAtOnce = 64
)

// JobRange has its first number and its last.
type JobRange [2]JobNumber

// JobRanges are in order, and do not overlap.
type JobRanges []JobRange

func (all JobRanges) has(number JobNumber) bool {
	return slices.ContainsFunc(all, func(r JobRange) bool { return r[0] <= number && number <= r[1] })
}

func (all JobRanges) without(cut JobRange) (left JobRanges) {
	for _, r := range all {
		if r[0] < cut[0] {
			left = append(left, JobRange{r[0], min(r[1], cut[0]-1)})
		}
		if r[1] > cut[1] {
			left = append(left, JobRange{max(r[0], cut[1]+1), r[1]})
		}
	}
	return left
}

// bounded joins the earliest of too many. That only has some jobs applied again.
func (all JobRanges) bounded() JobRanges {
	if extra := len(all) - maxFailed; extra > 0 {
		return append(JobRanges{{all[0][0], all[extra][1]}}, all[extra+1:]...)
	}
	return all
}

// Progress answers Work. It counts only if the record still has that Revision, since the cursor may have been set back meanwhile.
type Progress struct {
	Revision int64 `json:"revision"`
	// The others are as in Holder.
	Cursor  JobNumber `json:"cursor"`
	Seen    JobNumber `json:"seen,omitempty"`
	Failed  JobRanges `json:"failed,omitempty"`
	Turn    JobNumber `json:"turn,omitempty"`
	Failure string    `json:"failure,omitempty"`
}

// Validate is for one from a recorder.
func (p Progress) Validate() error {
	if p.Cursor < 0 || p.LastSeen() > MaxJobNumber || p.Turn < 0 || p.Turn > MaxJobNumber {
		return &FieldError{"cursor", "must be 0, or the number of an erasure"}
	} else if len(p.Failure) > MaxFailure {
		return &FieldError{"failure", fmt.Sprintf("must have up to %d bytes", MaxFailure)}
	}
	last := p.Cursor
	for i, r := range p.Failed {
		if r[0] <= last || r[1] < r[0] || r[1] > p.Seen || i == maxFailed {
			return &FieldError{"failed", fmt.Sprintf("must have up to %d ranges, in order, between cursor and seen", maxFailed)}
		}
		last = r[1]
	}
	return nil
}

// LastSeen is the number up to which every job has been tried.
func (p Progress) LastSeen() JobNumber { return max(p.Cursor, p.Seen) }

func (p *Progress) set(seen JobNumber, failed JobRanges) {
	if len(failed) == 0 {
		*p = Progress{Revision: p.Revision, Cursor: seen}
	} else {
		p.Cursor, p.Seen, p.Failed = failed[0][0]-1, seen, failed.bounded()
	}
}

// Pass says that every job after LastSeen and up to a number is applied.
func (p *Progress) Pass(number JobNumber) { p.set(max(p.LastSeen(), number), p.Failed) }

// Fail says that the next job after LastSeen could not be applied.
func (p *Progress) Fail(number JobNumber) {
	failed := slices.Clone(p.Failed)
	if last := len(failed) - 1; last >= 0 && failed[last][1] == p.Seen {
		failed[last][1] = number
	} else {
		failed = append(failed, JobRange{number, number})
	}
	p.set(number, failed)
}

// Mend says that no job in a range is failed any more.
func (p *Progress) Mend(r JobRange) { p.set(p.LastSeen(), p.Failed.without(r)) }

// SetBack makes every job after a number unseen.
func (p *Progress) SetBack(to JobNumber) {
	p.set(min(p.LastSeen(), to), p.Failed.without(JobRange{to + 1, MaxJobNumber}))
}

// Inherit adds all that another holder owes.
func (p *Progress) Inherit(other Progress) {
	p.SetBack(other.LastSeen())
	failed := p.Failed
	for _, r := range other.Failed.without(JobRange{p.LastSeen() + 1, MaxJobNumber}) {
		failed = append(failed.without(r), r)
	}
	slices.SortFunc(failed, func(a, b JobRange) int { return cmp.Compare(a[0], b[0]) })
	p.set(p.LastSeen(), failed)
}

// Retry is a job that has failed.
type Retry struct {
	Job Job `json:"job"`
	// Around is a range that has no other job.
	Around JobRange `json:"around"`
}

// Owed is what a holder should try next.
type Owed struct {
	Seen   JobNumber `json:"seen,omitempty"`
	Failed JobRanges `json:"failed,omitempty"`
	Turn   JobNumber `json:"turn,omitempty"`
	// Unseen has the next jobs that it has not tried, and Retries some of the Failed.
	Unseen  JobPage `json:"unseen"`
	Retries []Retry `json:"retries,omitempty"`
}

// JobPage has the first jobs of a range, in order. More says that others follow.
type JobPage struct {
	Jobs Jobs `json:"jobs,omitempty"`
	More bool `json:"more,omitempty"`
}

// JobReader returns a page of each range.
type JobReader func(ranges JobRanges, limit int) ([]JobPage, error)

// Owed has the retries that follow Turn, with none left out between them. Next has the jobs after the cursor.
func (p Progress) Owed(next JobPage, limit int, read JobReader) (*Owed, error) {
	if len(p.Failed) == 0 {
		return &Owed{Unseen: next}, nil
	}
	ranges := slices.Concat(p.Failed.without(JobRange{0, p.Turn}), p.Failed.without(JobRange{p.Turn + 1, MaxJobNumber}))
	ranges = ranges[:min(len(ranges), rangesAtOnce)]
	pages, err := read(JobRanges{{p.Seen + 1, MaxJobNumber}, ranges[0]}, limit)
	if err != nil {
		return nil, err
	}
	owed := &Owed{Seen: p.Seen, Failed: p.Failed, Turn: p.Turn, Unseen: pages[0]}
	if pages = pages[1:]; len(ranges) > 1 && !pages[0].More {
		var rest []JobPage
		rest, err = read(ranges[1:], max(1, limit/len(ranges)))
		pages = append(pages, rest...)
	}
	for i, page := range pages {
		if owed.Retries = append(owed.Retries, page.retries(ranges[i])...); page.More {
			break
		} else if len(page.Jobs) == 0 && slices.Contains(p.Failed, ranges[i]) {
			owed.Failed = owed.Failed.without(ranges[i])
		}
	}
	return owed, err
}

func (page JobPage) retries(within JobRange) (retries []Retry) {
	for i, j := range page.Jobs {
		around := within
		if i > 0 {
			around[0] = page.Jobs[i-1].Number + 1
		}
		if i+1 < len(page.Jobs) {
			around[1] = page.Jobs[i+1].Number - 1
		} else if page.More {
			around[1] = j.Number
		}
		retries = append(retries, Retry{j, around})
	}
	return retries
}
