package channel

import "time"

// PauseAfter is how long the lane of Messages should rest after a datagram, so that small values and receipts share the next.
// Each datagram costs 100 bytes of headers, and as many again for SCTP's receipt.
func PauseAfter(datagram []byte) time.Duration {
	if len(datagram) > maxFrame/2 {
		return 0
	}
	return 30 * time.Millisecond
}
