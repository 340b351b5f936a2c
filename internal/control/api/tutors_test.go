package api

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAForbiddenCallTakesNoTurnOfItsRoom(t *testing.T) {
	r := newRigWithRoom(t)
	r.lesson("b")
	tokens := []string{r.token("a", "pupil"), r.token("b", "tutor")}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var holder sync.WaitGroup
	defer holder.Wait()
	defer cancel()
	holding, holds := context.WithCancel(ctx)
	holder.Go(func() {
		for ctx.Err() == nil {
			_, _ = r.stores.Stores[0].Update(ctx, "a", func(*room.Room) error { holds(); <-ctx.Done(); return ctx.Err() })
		}
	})
	<-holding.Done()
	for _, key := range tokens {
		caller := &Client{URL: r.URL, HTTP: r.HTTP, Key: key}
		wantCode(t, "while the turn is taken", Retry(ctx, func() error { return caller.RemoveMember(ctx, "a", "tutor") }), CodeForbidden)
	}
}
