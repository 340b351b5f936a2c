package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/compat"
)

func TestTheBackupCommandOfVersion06FailsOnceItWouldLoseAnything(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	expect := func(when, agent string, want compat.Version) {
		t.Helper()
		request, answer := httptest.NewRequest(http.MethodGet, "/v1/backup?mark=true&after=", nil), httptest.NewRecorder()
		request.Header = http.Header{"Authorization": {"Bearer " + r.Key}, "User-Agent": {agent}}
		r.handler.ServeHTTP(answer, request)
		var page BackupPage
		if err := json.Unmarshal(answer.Body.Bytes(), &page); err != nil || page.Version != want {
			t.Errorf("%s, %s gets %s", when, agent, answer.Body)
		}
	}
	expect("while it can be rolled back", "Brightrelay", compat.Newest)
	must(t, errOf(r.Erase(ctx, apiclient.ErasureRequest{Room: new("maths")})))
	expect("after an erasure", "Brightrelay", 2)
	r.raiseToNewest()
	must(t, r.stores.Stores[0].DropJobs(ctx, 0))
	expect("after the raise", "Brightrelay", 2)
	expect("after the raise", "curl/8", compat.Newest)
	if page, err := r.Backup(ctx, ""); err != nil || page.Version != compat.Newest {
		t.Errorf("this release gets %+v, %v", page, err)
	}
}
