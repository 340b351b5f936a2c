package plan

import "time"

const (
	// isolatedAfter is a missed probe of the store. By then a standby may have taken over.
	isolatedAfter = 800 * time.Millisecond
	// WarnEvery is how often an isolated relay tells its lessons so.
	WarnEvery = 500 * time.Millisecond
)

// Isolated reports whether this relay cannot reach the store.
func (p *Planner) Isolated(now time.Duration) bool { return p.Storeless(now) > isolatedAfter }
