package client

import (
	"context"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

type (
	// ErasureRequest names a Room, or a Lesson by its ID. A Member narrows either.
	ErasureRequest = apiclient.ErasureRequest
	// Erasure has an ID and a State, which is "pending" while it is WaitingFor any disk or archive, and then "done".
	Erasure = apiclient.Erasure
)

// Erase starts removing recordings and reports for good. That goes on by itself: see Erasure.
func (a *API) Erase(ctx context.Context, r ErasureRequest) (Erasure, error) {
	return repeat(ctx, a, func(ctx context.Context) (Erasure, error) { return a.calls.Erase(ctx, r) })
}

// Erasure says whether one is done, or else for whom it waits.
func (a *API) Erasure(ctx context.Context, id string) (Erasure, error) {
	return repeat(ctx, a, func(ctx context.Context) (Erasure, error) { return a.calls.Erasure(ctx, id) })
}
