package cluster

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestAReloadInARunningLessonWaitsBehindNoCrowd(t *testing.T) {
	members := storetest.NewCluster(t, 1)
	maths := upsert(t, members.Client(), func(r *room.Room) error {
		r.Owner, r.Standby, r.Clients = "n1", "n2", []string{"tom/tab"}
		return r.SetMember("ann", "Ann", room.Student)
	})
	stranger := crowdedNode(t, "n3", members)
	ann := &joiner{claims: token.Claims{Room: "maths", Member: "ann", Incarnation: maths.Members[0].Incarnation}, client: "reloaded"}
	knownbug.Expect(t, "crowd-holds-back-a-reload", func(t testing.TB) {
		if _, err := stranger.lookUp(t.Context(), ann, stranger.rank(ann)); err != nil {
			t.Error(err)
		}
	})
}
