package budget

import "time"

// The budget is a person's, but each relay has its own bucket, and a former owner may not know that it is one.
// So the two share the burst by the only thing that both can see, the client's own packets. A relay stops
// resending once the client has been silent for a lease. Until that has surely happened on the relay before,
// a new connection saves up only the part of the burst that no settled one uses. See journal/budget-across-a-move.md.
const (
	// newcomersPart of the default burst repairs the first keyframes of a class of eight.
	newcomersPart = 8
	// leastPart is a few packets. A smaller one would repair nothing, so the relays take turns at the whole burst.
	leastPart = 4 << 10

	// longLease outlasts the gaps in any working client's reports. Taking turns delays the first repairs by the
	// lease, so shortLease spans only three reports.
	longLease, shortLease = time.Second, 200 * time.Millisecond
	// leavesWithin is how much later than its first report to the new relay a client's last packet may reach the old one.
	leavesWithin = 150 * time.Millisecond
)

// Tenure is how far one connection may use the budget, given that another relay may be using it too.
type Tenure struct {
	heardAt time.Duration
	// reportedAt is when the client first showed that it receives this relay's media. It then leaves any other.
	reportedAt time.Duration
}

// Heard takes any packet of the client.
func (t *Tenure) Heard(arrival time.Duration) { t.heardAt = max(t.heardAt, arrival) }

// Reported takes a report on media, or a request for some.
func (t *Tenure) Reported(arrival time.Duration) {
	if t.reportedAt == 0 {
		t.reportedAt = arrival
	}
}

// Limit brings a bucket's depth up to date, and whether it may be spent from.
func (t *Tenure) Limit(now time.Duration, budget Budget, bucket *Bucket) {
	part, lease := budget.BurstBytes/newcomersPart, longLease
	if part < leastPart {
		part, lease = 0, shortLease
	}
	if budget.BurstBytes -= part; t.reportedAt == 0 || now < t.reportedAt+leavesWithin+lease {
		budget.BurstBytes = part
	}
	bucket.Configure(budget)
	bucket.frozen = now > t.heardAt+lease
}
