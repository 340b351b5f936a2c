package bench

import (
	"context"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
)

func TestCallsAvoidANodeThatIsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, began := &relays{}, time.Now()
		cluster.connect([]string{"off", "on"}, "key")
		for range 20 {
			err := tell(t.Context(), cluster, func(ctx context.Context, node *api.Client) error {
				if node.URL == "on" {
					return nil
				}
				<-ctx.Done()
				return &url.Error{Err: ctx.Err()}
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < attemptTimeout || took >= 2*attemptTimeout {
			t.Errorf("20 calls took %v", took)
		}
	})
}
