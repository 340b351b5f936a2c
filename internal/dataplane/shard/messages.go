package shard

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/channel"
)

// SendMessageValue is SendValue for the lane of lessons' messages.
func (s *Session) SendMessageValue(value []byte) { s.SendValue(channel.Messages, value) }

// CancelMessageValues cancels that lane's unconfirmed values that begin with the prefix. On return, no more of them leaves.
func (s *Session) CancelMessageValues(prefix []byte) {
	s.shard.call(func() {
		if s.channel != nil {
			s.channel.Cancel(channel.Messages, prefix)
		}
	})
}

func (c *controlChannel) due(lane channel.Lane) time.Duration {
	if lane == channel.Messages {
		return max(c.Due(lane), c.gatherUntil)
	}
	return max(c.Due(lane), c.rationedUntil)
}
