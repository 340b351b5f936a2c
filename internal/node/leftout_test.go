package node

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/layout"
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
	expectAnswer(t, err, api.CodePending, "relays forget elder")
	expectAnswer(t, n.api.RemoveMember(t.Context(), "maths", "ann"), api.CodePending, "relays forget elder")
	expectAnswer(t, n.api.ForgetRelay(t.Context(), "elder"), api.CodeRelayAlive, "answers at http")
}

// carriedBy is a page with one room, whose lesson ran on a relay.
func carriedBy(relay, id string, origin *store.Origin) api.BackupPage {
	carried := room.New(id, time.Now())
	carried.Owner, carried.Clients = relay, []string{"ann/laptop"}
	page := api.BackupPage{Rooms: []room.Room{carried}}
	api.StampOrigin(page.Rooms, origin)
	return page
}

func TestARelayThatIsForgottenDuringARestoreStaysForgotten(t *testing.T) {
	t.Parallel()
	for _, of := range []string{"another store", "this store"} {
		t.Run(of, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			n, origin := s.start("first"), &store.Origin{Store: "earlier", Relays: []string{"elder"}}
			if of == "this store" {
				elder := s.start("elder")
				origin = must(n.api.Backup(t.Context(), "")).Origin
				elder.stop()
			}
			_, err := n.api.Restore(t.Context(), api.BackupPage{Rooms: []room.Room{}, Origin: origin, NoWait: true})
			expectAnswer(t, err, api.CodePending, "")
			eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "elder") })
			eventually(t, "restore the next page", func(ctx context.Context) error {
				_, err := n.api.Restore(ctx, carriedBy("elder", "maths", origin))
				return err
			})

			other := carriedBy("elder", "of-another-backup", nil)
			other.NoWait = true
			_, err = n.api.Restore(t.Context(), other)
			expectAnswer(t, err, api.CodePending, "relays forget elder")
		})
	}
}

// A store that is brought back has an entry of each relay that has since run on a later one.
func TestAnOldEntryInTheRegistryDoesNotEndTheWaitForARelay(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	s.start("elder").stop()
	eventually(t, "see it down", func(ctx context.Context) error {
		list, err := n.api.RelayList(ctx)
		if len(list.Relays) != 2 || list.Relays[0].Alive {
			return fmt.Errorf("%+v, %w", list, err)
		}
		return nil
	})
	backup, stopElder := backUpRunningCluster(t)
	_, err := n.api.Restore(t.Context(), backup)
	expectAnswer(t, err, api.CodePending, "relays forget elder")
	expectAnswer(t, n.api.ForgetRelay(t.Context(), "elder"), api.CodeRelayAlive, "answers at http")
	stopElder()
	s.start("elder")
	eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "ann") })
}

func TestChangesWaitForTheOperatorIfTheListOfLeftOutRelaysCannotBeRead(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	makeRoom(t, n.api, "maths", "ann")
	s.garble(layout.LeftOut)
	const advice = "relays forget " + store.UnknownRelays
	expectAnswer(t, n.api.RemoveMember(t.Context(), "maths", "ann"), api.CodePending, advice)

	// This writes the record anew, and need not be the backup that named the lost relays.
	_, err := n.api.Restore(t.Context(), api.BackupPage{Rooms: []room.Room{}, Origin: &store.Origin{Store: "other", Relays: []string{"first"}}})
	expectAnswer(t, err, api.CodePending, advice)
	eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, store.UnknownRelays) })
	eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "ann") })
}
