package channel

import "bytes"

// cancelled takes the place of a cancelled value's first fragment.
var cancelled = []byte{0}

// Cancel sends no more of the unconfirmed values that begin with the prefix. The peer may already hold some of a value's
// fragments. So it gets each value whole, or with its own beginning and too short, or beginning with a zero.
func (c *Channel) Cancel(lane Lane, prefix []byte) {
	queue := c.lanes[lane].out.queue
	for i := range queue {
		f := &queue[i]
		if !bytes.HasPrefix(f.value, prefix) {
			continue
		}
		// The peer must never hold more than the size that was queued.
		if f.data = nil; f.begins {
			f.data = cancelled[:min(1, f.size)]
		}
	}
}

// Backlog is about how many bytes of a lane are unconfirmed.
func (c *Channel) Backlog(lane Lane) int { return c.lanes[lane].out.backlog }
