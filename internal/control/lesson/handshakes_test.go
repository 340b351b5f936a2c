package lesson

import (
	"context"
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/transport"
)

func TestOnlyAClientWhoseHandshakesKeepFailingOnTheirTermsIsToldToStop(t *testing.T) {
	m := misfits{}
	noCipher := fmt.Errorf("alert: %w", transport.ErrMisfit)
	for i, try := range []struct {
		client string
		cause  error
		final  bool
	}{
		{"old", noCipher, false}, {"old", noCipher, false},
		{"new", noCipher, false}, {"new", context.DeadlineExceeded, false}, {"new", noCipher, false}, {"new", noCipher, true},
	} {
		if got := m.judge("ann", try.client, try.cause); got.Final != try.final || got.Message != try.cause.Error() {
			t.Errorf("try %d: %+v", i, got)
		}
	}
}
