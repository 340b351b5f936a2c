//go:build !linux

package udp

// RunInbox is an Inbox for a Conn that takes runs.
type RunInbox struct{ Inbox }

// NewRunInbox returns an empty RunInbox.
func NewRunInbox() *RunInbox { return new(RunInbox) }

// TakeRuns does nothing on this system.
func (c *Conn) TakeRuns() {}

// ReceiveRuns is Receive, and reports whether it left the socket empty.
func (c *Conn) ReceiveRuns(in *RunInbox) (batch []Packet, drained bool) {
	batch = c.Receive(&in.Inbox)
	return batch, Drained(batch)
}
