package store_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// holdingFront returns a store whose writes fail, and a way to deliver the last of
// them later, as a member that was paused or cut off does.
func holdingFront(t *testing.T, c *storetest.Cluster) (s *store.Store, lands func() bool) {
	var held atomic.Pointer[pb.TxnRequest]
	f := &front{beforeWrite: func(request *pb.TxnRequest) error {
		if string(request.Compare[0].Key) == "brightrelay/epoch" { // a restore begins with this
			return nil
		}
		held.Store(request)
		return status.Error(codes.InvalidArgument, "held")
	}}
	return external(t, f.serve(t, c)), func() bool {
		request := held.Swap(nil)
		if request == nil { // an empty transaction would succeed
			t.Fatal("no write was held")
		}
		response, err := pb.NewKVClient(f.member).Txn(t.Context(), request)
		must(t, err)
		return response.Succeeded && !slices.ContainsFunc(response.Responses, func(r *pb.ResponseOp) bool {
			return r.GetResponseTxn() != nil && !r.GetResponseTxn().Succeeded // a room of a batch
		})
	}
}

// noRelays is a cluster in which every change is in force at once.
type noRelays struct{ api.Cluster }

func (noRelays) AwaitApplied(context.Context, room.Room) error { return nil }

// callAPI makes a call that is written as "METHOD path body", with ID for the room.
func callAPI(s *store.Store, id, call string) int {
	parts := append(strings.SplitN(strings.ReplaceAll(call, "ID", id), " ", 3), "")
	request, answer := httptest.NewRequest(parts[0], "/v1/"+parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer key")
	api.NewHandler(api.Config{Store: s, Cluster: noRelays{}, APIKeys: []string{"key"}}).ServeHTTP(answer, request)
	return answer.Code
}

func TestAnAnsweredChangeVoidsAnEarlierWriteThatIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	const (
		create  = `PUT rooms/ID {"members":[{"id":"tutor"}]}`
		drop    = `DELETE rooms/ID`
		add     = `PUT rooms/ID/members/pupil`
		remove  = `DELETE rooms/ID/members/pupil`
		restore = `POST restore {"origin":{"store":"this","relays":[]},"rooms":[{"v":1,"id":"ID","ratio":0.5,"burst_bytes":9,"max_age_ms":400}]}`
	)
	c := storetest.NewCluster(t, 1)
	marks := patiently(t, func() ([]string, error) { return c.Stores[0].MarkBackup(t.Context()) })
	beginRestore(t, c.Stores[0], store.Origin{Store: "this"}, marks[0]) // as an earlier page does
	holding, lands := holdingFront(t, c)
	for id, history := range map[string]struct {
		before []string
		late   string
		after  []string
	}{
		"nothing":                  {[]string{create}, add, nil},
		"removal-of-the-absent":    {[]string{create}, add, []string{remove}},
		"same-list":                {[]string{create}, add, []string{create}},
		"addition-of-the-present":  {[]string{create, add}, remove, []string{add}},
		"same-budget":              {[]string{create}, `PATCH rooms/ID/budget {"ratio":2}`, []string{`PATCH rooms/ID/budget {}`}},
		"creation-of-the-existing": {[]string{create}, drop, []string{create}},
		"restore-of-the-existing":  {[]string{create}, drop, []string{restore}},
		"deletion-of-the-missing":  {nil, create, []string{drop}},
		"removal-from-the-missing": {nil, create, []string{remove}},
		"creation-and-deletion":    {nil, create, []string{create, drop}},
		"deletion-after-a-restore": {nil, restore, []string{drop}},
	} {
		answered := func(calls []string) {
			for _, call := range calls {
				if code := callAPI(c.Stores[0], id, call); code >= 300 && code != 404 {
					t.Fatalf("%s: %s: %d", id, call, code)
				}
			}
		}
		answered(history.before)
		callAPI(holding, id, history.late)
		answered(history.after)
		if landed := lands(); landed != (history.after == nil) {
			t.Errorf("%s: the late write landed: %v", id, landed)
		}
	}
}

func TestAFailedChangeDoesNotLandAfterAReadThatLacksIt(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	patiently(t, func() ([]string, error) { return c.Stores[0].MarkBackup(t.Context()) })
	if code := callAPI(c.Stores[0], "maths", `PUT rooms/ID {"members":[{"id":"pupil"}]}`); code >= 300 {
		t.Fatalf("the creation got %d", code)
	}
	for id, test := range map[string]struct {
		change string
		read   int
	}{"maths": {`DELETE rooms/ID/members/pupil`, http.StatusOK}, "missing": {`PUT rooms/ID`, http.StatusNotFound}} {
		holding, lands := holdingFront(t, c)
		if code := callAPI(holding, id, test.change); code < 500 {
			t.Fatalf("%s got %d", test.change, code)
		}
		if code := callAPI(c.Stores[0], id, `GET rooms/ID?settle=true`); code != test.read {
			t.Fatalf("the read after %s got %d", test.change, code)
		}
		if lands() {
			t.Errorf("%s landed after the read", test.change)
		}
	}
}

func TestEndingADrainVoidsOneThatIsStillOnItsWay(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	holding, lands := holdingFront(t, c)
	drain := func(s *store.Store, draining bool) error {
		_, err := s.UpdateRelay(t.Context(), "relay", func(r *store.Relay) error { r.Draining = draining; return nil })
		return err
	}
	must(t, drain(c.Stores[0], false))
	_ = drain(holding, true)
	must(t, drain(c.Stores[0], false))
	if lands() {
		t.Error("the relay drains")
	}
}

func TestAMemberThatIsBehindDecidesNoAnswer(t *testing.T) {
	t.Parallel()
	c, f := storetest.NewCluster(t, 1), &front{}
	behind := external(t, f.serve(t, c))
	const create, add = `PUT rooms/ID`, `PUT rooms/ID/members/pupil`
	full := `PUT rooms/ID {"members":[{"id":"1"},{"id":"2"},{"id":"3"},{"id":"4"},{"id":"5"},{"id":"6"},{"id":"7"},{"id":"8"}]}`
	for id, test := range map[string]struct {
		seen, missed string
		want         int
	}{
		"made":    {`DELETE rooms/ID`, create, 201},
		"deleted": {create, `DELETE rooms/ID`, 404},
		"added":   {create, add, 200},
		"emptied": {full, `PUT rooms/ID {"members":[]}`, 201},
	} {
		callAPI(c.Stores[0], id, test.seen)
		f.staleAt.Store(put(t, behind, "other", "", "").Revision)
		callAPI(c.Stores[0], id, test.missed)
		if got := callAPI(behind, id, add); got != test.want {
			t.Errorf("%s: got %d, want %d", id, got, test.want)
		}
	}
}
