package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

// trickle answers with an empty page, one byte after each pause.
type trickle struct{ pause time.Duration }

func (l trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	body, link := io.Pipe()
	go func() {
		for _, b := range []byte(`{"rooms":[]}`) {
			select {
			case <-time.After(l.pause):
				_, _ = link.Write([]byte{b})
			case <-r.Context().Done():
				link.CloseWithError(context.Cause(r.Context()))
				return
			}
		}
		_ = link.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestABackupGoesOnWhileItsAnswerArrives(t *testing.T) {
	for pause, want := range map[time.Duration]error{apiclient.DefaultTimeout / 2: nil, 2 * apiclient.DefaultTimeout: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{URL: "http://node", HTTP: &http.Client{Transport: trickle{pause}}}
			if _, err := c.Backup(t.Context(), ""); !errors.Is(err, want) {
				t.Errorf("with pauses of %v: %v", pause, err)
			}
		})
	}
}

func TestTheRepeatOfAPendingRestoreBringsBackNoDeletedRoom(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	r.lesson("kept")
	r.lesson("deleted")
	page, err := r.Backup(ctx, "")
	must(t, err)
	must(t, r.DeleteRoom(ctx, "deleted"))
	page.Stored = true
	must(t, errOf(r.Restore(ctx, page)))
	wantCode(t, "the deleted room", errOf(r.Room(ctx, "deleted")), CodeNotFound)
}
