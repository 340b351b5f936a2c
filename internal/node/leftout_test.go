package node

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// backUpRunningCluster leaves its relays "first" and "elder" running. Another site reaches them only at their URLs.
func backUpRunningCluster(t *testing.T) (_ api.BackupPage, stopElder func()) {
	t.Helper()
	s := newSite(t)
	first, elder := s.start("first"), s.start("elder")
	makeRoom(t, first.api, "maths", "ann")
	return must(first.api.Backup(t.Context(), "")), func() { elder.stop() }
}

func TestALeftOutRelayIsNotForgottenWhileItAnswersAtItsURL(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"it stops", "a backup without URLs is restored"} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			backup, stopElder := backUpRunningCluster(t)
			n := newSite(t).start("first")
			restore := func() {
				backup.NoWait = true
				_, err := n.api.Restore(t.Context(), backup)
				expectAnswer(t, err, api.CodePending, "")
			}
			restore()
			expectAnswer(t, n.api.ForgetRelay(t.Context(), "elder"), api.CodeRelayAlive, "answers at http")
			if then == "it stops" {
				stopElder()
			} else {
				backup.Origin.URLs = nil
				restore()
			}
			eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "elder") })
			eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "ann") })
		})
	}
}

// The commands of 4f52032 carry a backup's rooms over, and nothing else.
func TestARestoreByAnEarlierCommandWaitsForTheBackupsRelays(t *testing.T) {
	t.Parallel()
	backup, _ := backUpRunningCluster(t)
	n := newSite(t).start("first")
	_, err := n.api.Restore(t.Context(), api.BackupPage{Rooms: backup.Rooms})
	knownbug.Expect(t, "old-command-drops-origin", func(t testing.TB) {
		if err == nil && n.api.RemoveMember(t.Context(), "maths", "ann") == nil {
			t.Error("a removal was acknowledged while a relay of the backup ran on the earlier store")
		}
	})
}

func TestARelayThatIsForgottenDuringARestoreStaysForgotten(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	origin := &store.Origin{Store: "earlier", Relays: []string{"elder"}}
	_, err := n.api.Restore(t.Context(), api.BackupPage{Rooms: []room.Room{}, Origin: origin, NoWait: true})
	expectAnswer(t, err, api.CodePending, "")
	eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "elder") })

	carried := room.New("maths", time.Now())
	carried.Owner, carried.Clients = "elder", []string{"ann/laptop"}
	if err := carried.SetMember("ann", "", room.Student); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "forget-during-a-restore", func(t testing.TB) {
		if _, err := n.api.Restore(t.Context(), api.BackupPage{Rooms: []room.Room{carried}}); err != nil {
			t.Errorf("the next page: %v", err)
		}
	})
}
