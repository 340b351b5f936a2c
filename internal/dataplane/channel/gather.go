package channel

import "time"

// GatherFor is how long the lane of Messages should rest after a Poll, so that small values and receipts share its next datagram.
// Each costs 100 bytes of headers, and as many again for SCTP's receipt.
func (c *Channel) GatherFor(now time.Duration) time.Duration {
	if c.Due(Messages) <= now {
		return 0
	}
	return repeatOverUDP / 2
}
