package shard

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

// chores are commands that can wait until the thread is awake anyway. A timer and a wake would cost far more than they do.
type chores struct {
	posted  mailbox.Mailbox
	waiting []chore
}

type chore struct {
	at   time.Duration
	work func()
}

// after has work done in the thread's first step after a delay. Any goroutine may call it.
func (c *chores) after(delay time.Duration, work func()) {
	at := udp.Now() + delay
	c.posted.Post(func() { c.waiting = append(c.waiting, chore{at, work}) })
}

func (c *chores) run(now time.Duration) {
	c.posted.Run()
	c.waiting = slices.DeleteFunc(c.waiting, func(c chore) bool {
		if now >= c.at {
			c.work()
		}
		return now >= c.at
	})
}
