package member

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

func TestAClaimThatHungStillWaitsForTheHolder(t *testing.T) {
	t.Parallel()
	for held, want := range map[time.Duration]error{time.Millisecond: nil, releasedWithin / 2: nil, 2 * releasedWithin: fileutil.ErrLocked} {
		synctest.Test(t, func(t *testing.T) {
			thaw := time.Now().Add(time.Minute)
			_, err := onceReleased(fileutil.ErrLocked, func() (struct{}, error) {
				if time.Sleep(time.Until(thaw)); time.Since(thaw) < held {
					return struct{}{}, fileutil.ErrLocked
				}
				return struct{}{}, nil
			})
			if !errors.Is(err, want) {
				t.Errorf("held for %v after the thaw: got %v, want %v", held, err, want)
			}
		})
	}
}
