package udp

import (
	"log/slog"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/deadline"
)

// filterMargin is how long before its expiry the kernel drops a packet. It covers the way from the filter to the device.
const filterMargin = ExpiryMargin / 2

// Filter has the kernel drop what would leave after its expiry or its Outbox's Deadline, on both packet paths.
type Filter struct {
	*deadline.Filter
	kernelLead time.Duration
}

// OpenFilter takes Conns that are not yet in use, and that have their FastPath if they are to have one.
func OpenFilter(conns []*Conn, log *slog.Logger) (*Filter, error) {
	if err := checkProcess(filterNeeds); err != nil {
		return nil, err
	}
	lead, err := kernelLead()
	if err != nil {
		return nil, err
	}
	var sockets []int
	for _, c := range conns {
		if sockets = append(sockets, c.fd); c.fast != nil {
			sockets = append(sockets, c.fast.sender)
		}
	}
	opened, err := deadline.Open(sockets, log)
	if err != nil {
		return nil, err
	}
	f := &Filter{opened, lead}
	for _, c := range conns {
		c.filter = f
	}
	return f, nil
}

// Stamp returns the filter's form of an expiry, or zero for none.
func (f *Filter) Stamp(expires time.Duration) uint64 {
	if f == nil || expires == 0 {
		return 0
	}
	return deadline.Stamp(expires - filterMargin + f.kernelLead)
}
