package cluster

import (
	"maps"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
)

// repeatsWithin is how long after a try the next one is taken for its repeat.
const repeatsWithin = 5 * time.Minute

// openForgets remembers which process each forget without a final answer was about.
// Programs, and the commands of earlier releases, repeat such a call, and the relay may start again meanwhile.
type openForgets struct {
	mu     sync.Mutex
	byName map[string]openForget
}

type openForget struct {
	process store.Relay
	lastTry time.Duration
}

// begin notes a try, and returns the process that the first try was about.
func (o *openForgets) begin(process store.Relay, now time.Duration) store.Relay {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.byName, func(_ string, f openForget) bool { return now-f.lastTry > repeatsWithin })
	if open, isRepeat := o.byName[process.Name]; isRepeat {
		process = open.process
	}
	if o.byName == nil {
		o.byName = map[string]openForget{}
	}
	o.byName[process.Name] = openForget{process, now}
	return process
}

func (o *openForgets) end(relay string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.byName, relay)
}
