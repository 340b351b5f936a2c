package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// A careless application sends so many changes, so far apart.
	carelessCalls = 8
	carelessPause = 350 * time.Millisecond
	// storeTime is how long a node tries to store a change.
	storeTime = 2500 * time.Millisecond
	// carelessTimeout outlasts a fault, and TCP's back-off after it.
	carelessTimeout = 20 * time.Second
)

// careless is an application that sends no deadlines. Each of its changes makes a room of its own.
type careless struct {
	ctx     context.Context
	school  *school
	url     string
	cut     bool
	callers []*api
	// release is called before the fault ends.
	release func()
}

// newCareless opens its connections beforehand, since a paused node completes no handshake. Each caller
// has a pool of its own: a shared pool keeps connections that never made a call, and those have a longer limit.
func (s *school) newCareless(url string, cut bool) *careless {
	c := &careless{ctx: s.ctx, school: s, url: url, cut: cut}
	var opening sync.WaitGroup
	for range carelessCalls {
		caller := *s.api
		caller.clocks, caller.client = nil, &http.Client{Timeout: carelessTimeout, Transport: &http.Transport{TLSClientConfig: s.api.tls}}
		c.callers = append(c.callers, &caller)
		opening.Go(func() { caller.call(s.ctx, http.MethodGet, url+"/v1/relays", nil) })
	}
	opening.Wait()
	return c
}

// send starts changes at the node, which has just been paused or cut off.
func (c *careless) send() {
	var released record.Time
	holding, cancel := context.WithCancel(c.ctx)
	for number, caller := range c.callers {
		c.school.work.Go(func() {
			defer caller.client.CloseIdleConnections()
			if sleep(holding, repeatPause+time.Duration(number)*carelessPause); holding.Err() != nil {
				return
			}
			held := c.makeRoom(caller, c.url)
			if <-holding.Done(); c.ctx.Err() == nil && held.From != 0 {
				held.To, held.Cut = released, c.cut
				c.verify(held)
			}
		})
	}
	c.release = func() {
		released = c.school.api.recorder.Now()
		cancel()
	}
}

func (c *careless) makeRoom(caller *api, url string) record.Held {
	held := record.Held{Room: fmt.Sprintf("held-%x", rand.Uint64())}
	// Go may write a request again on a new connection. That copy was not held up.
	var written atomic.Int64
	traced := httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { written.Store(int64(caller.recorder.Now())) },
	})
	held.Status, _ = caller.call(traced, http.MethodPut, url+"/v1/rooms/"+held.Room, nil)
	held.From = record.Time(written.Load())
	return held
}

// verify looks for the room once the node has had its time to store it.
func (c *careless) verify(held record.Held) {
	api := c.school.api
	sleep(c.ctx, storeTime)
	for turn := 0; c.ctx.Err() == nil; turn++ {
		if state, ok := api.read(c.ctx, api.urls[turn%len(api.urls)], held.Room); ok {
			held.Stored = state.Budget != record.Budget{}
			api.recorder.Edit(func(r *record.Record) { r.Held = append(r.Held, held) })
			return
		}
		sleep(c.ctx, repeatPause)
	}
}
