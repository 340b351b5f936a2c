package store_test

import (
	"errors"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestANodeIsNotReadyWhileOnlyOtherMembersAnswerIt(t *testing.T) {
	t.Parallel()
	s := storetest.NewCluster(t, 3).Stores[0]
	s.LoseOwnMember()
	for _, err := s.Get(t.Context(), "none"); !errors.Is(err, store.ErrNotFound); _, err = s.Get(t.Context(), "none") {
		t.Log(err)
	}
	if s.Ready(t.Context()) == nil {
		t.Error("it is ready, so an upgrade would go on to stop a second member")
	}
}
