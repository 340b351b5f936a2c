package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	strayPause = 800 * time.Millisecond
	// strayWatch outlasts a fault, after which a stuck write may land.
	strayWatch = 8 * time.Second
)

// startStrays keeps adding a member, and making a room, with one try at each node. Each is then undone
// at any node. If the try is stuck in the store, the undoing finds nothing to alter, and must still void it.
func (s *school) startStrays() error {
	for number, url := range s.api.urls {
		haunted := fmt.Sprintf("%shaunted%d", s.prefix, number)
		if err := s.makeRoom(haunted); err != nil {
			return err
		}
		for room, key := range map[string]string{haunted: "ghost", fmt.Sprintf("%sghost%d", s.prefix, number): record.BudgetKey} {
			count := 0
			s.every(strayPause, func() {
				count++
				s.api.within(hastyTimeout).stray(s.ctx, url, room, key, count)
			})
		}
	}
	return nil
}

func (a *api) stray(ctx context.Context, url, room, key string, count int) {
	a.steady.RLock()
	write := record.Write{Room: room, Key: key, Value: numberedName(count), Began: a.recorder.Now()}
	method, path, body := callFor(room, key, write.Value)
	if key == record.BudgetKey {
		write.Value = numberedBudget(count)
		path, body = "rooms/"+room, map[string]any{"budget": write.Value.Budget}
	}
	if status, _ := a.call(ctx, method, url+"/v1/"+path, body); status/100 == 2 {
		write.Acked = a.recorder.Now()
	} else {
		write.GivenUp = true
		sleep(ctx, write.Began+a.client.Timeout-a.recorder.Now()) // The docs say to wait for the deadline.
	}
	a.steady.RUnlock()
	a.recorder.Edit(func(r *record.Record) { r.Writes = append(r.Writes, write) })
	anyNode := func() string { return a.urls[rand.N(len(a.urls))] }
	a.read(ctx, anyNode(), room)
	a.write(ctx, room, key, record.Value{})
	a.read(ctx, anyNode(), room)
	if write.GivenUp { // Another try would void this one, or hide it.
		await(ctx, strayWatch, func() bool {
			a.read(ctx, anyNode(), room)
			sleep(ctx, strayPause)
			return false
		})
	}
}
