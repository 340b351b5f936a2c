package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/cluster"
	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// answerTo repeats a call while the store is too busy for it.
func answerTo[T any](t *testing.T, call func(context.Context) (T, error)) (value T, answer error) {
	t.Helper()
	eventually(t, "get an answer", func(ctx context.Context) error {
		if value, answer = call(ctx); api.CodeOf(answer) == api.CodeUnavailable {
			return answer
		}
		return nil
	})
	return value, answer
}

func (n *local) backUp(t *testing.T) api.BackupPage {
	return must(answerTo(t, func(ctx context.Context) (api.BackupPage, error) { return n.api.Backup(ctx, "") }))
}

func (n *local) restore(t *testing.T, page api.BackupPage) error {
	_, err := answerTo(t, func(ctx context.Context) (api.RestoreResult, error) { return n.api.Restore(ctx, page) })
	return err
}

func (n *local) forgetElder(t *testing.T) error {
	_, err := answerTo(t, func(ctx context.Context) (any, error) { return nil, n.api.ForgetRelay(ctx, "elder") })
	return err
}

func (n *local) removeAnn(t *testing.T) error {
	_, err := answerTo(t, func(ctx context.Context) (any, error) { return nil, n.api.RemoveMember(ctx, "maths", "ann") })
	return err
}

// backUpRunningCluster leaves its relay "elder" running. Another site reaches it only at its URL.
func backUpRunningCluster(t *testing.T) (_ api.BackupPage, stopElder func()) {
	t.Helper()
	s := newSite(t)
	first, elder := s.start("first"), s.start("elder")
	makeRoom(t, first.api, "maths", "ann")
	backup := first.backUp(t)
	delete(backup.Origin.URLs, "first") // which stands for a machine that the other site has taken over
	api.StampOrigin(backup.Rooms, backup.Origin)
	return backup, func() { elder.stop() }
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
				expectAnswer(t, n.restore(t, backup), api.CodePending, "")
			}
			restore()
			expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "answers at http")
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
	expectAnswer(t, n.restore(t, api.BackupPage{Rooms: backup.Rooms}), api.CodePending, "relays forget elder")
	expectAnswer(t, n.removeAnn(t), api.CodePending, "relays forget elder")
	expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "answers at http")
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
				origin = n.backUp(t).Origin
				elder.stop()
			}
			expectAnswer(t, n.restore(t, api.BackupPage{Rooms: []room.Room{}, Origin: origin, NoWait: true}), api.CodePending, "")
			eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, "elder") })
			eventually(t, "restore the next page", func(ctx context.Context) error {
				_, err := n.api.Restore(ctx, carriedBy("elder", "maths", origin))
				return err
			})

			other := carriedBy("elder", "of-another-backup", nil)
			other.NoWait = true
			expectAnswer(t, n.restore(t, other), api.CodePending, "relays forget elder")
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
	expectAnswer(t, n.restore(t, backup), api.CodePending, "relays forget elder")
	expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "answers at http")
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
	expectAnswer(t, n.removeAnn(t), api.CodePending, advice)

	// This writes the record anew, and need not be the backup that named the lost relays.
	expectAnswer(t, n.restore(t, api.BackupPage{Rooms: []room.Room{}, Origin: &store.Origin{Store: "other", Relays: []string{"first"}}}), api.CodePending, advice)
	eventually(t, "forget", func(ctx context.Context) error { return n.api.ForgetRelay(ctx, store.UnknownRelays) })
	eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "ann") })
}

func TestARelayThatHasJustStoppedIsNotTakenForRunning(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	// A busy node may read a last heartbeat late, and must then refuse. Without the wait, every try is refused.
	eventually(t, "forget at once", func(context.Context) error {
		elder := s.start("elder")
		expectAnswer(t, n.forgetElder(t), api.CodeRelayAlive, "")
		_, _ = n.api.RelayList(t.Context()) // which pings it
		elder.stop()
		return n.forgetElder(t)
	})
}

func TestARestoreThatDoesNotWaitNamesARelayThatOnlyItsOriginLists(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	page := api.BackupPage{Rooms: []room.Room{room.New("maths", time.Now())}, NoWait: true}
	api.StampOrigin(page.Rooms, &store.Origin{Store: "earlier", Relays: []string{"elder", "first"}})
	if pending := api.JoinPending(n.restore(t, page)); pending == nil || !slices.Equal(pending.Relays, []string{"elder"}) {
		t.Errorf("got %+v", pending)
	}
}

func TestARelayIsAwaitedThoughANewMachineHasItsName(t *testing.T) {
	t.Parallel()
	const namesake = "first@earlier"
	old := newSite(t).start("first")
	makeRoom(t, old.api, "maths", "ann")
	backup, n := old.backUp(t), newSite(t).start("first")
	expectAnswer(t, n.restore(t, backup), api.CodePending, "relays forget "+namesake)
	expectAnswer(t, n.forgetProcess(t, api.Relay{Name: namesake}), api.CodeRelayAlive, "answers at "+old.url)
	old.stop()
	expectAnswer(t, n.removeAnn(t), api.CodePending, "relays forget "+namesake)
	if err := n.forgetProcess(t, api.Relay{Name: namesake}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "acknowledge the same restore", func(ctx context.Context) error {
		_, err := n.api.Restore(ctx, backup)
		return err
	})
}

func TestSilenceAtANamesakesURLIsNoSignOfItsEnd(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	restore := func(url string) error {
		return n.restore(t, api.BackupPage{Rooms: []room.Room{}, Origin: &store.Origin{Store: "earlier", Relays: []string{"first"}, URLs: map[string]string{"first": url}}})
	}
	for _, ended := range []string{n.url, "http://" + freeAddress(t)} {
		if err := restore(ended); err != nil {
			t.Errorf("with the URL %s: %v", ended, err)
		}
	}
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer paused.Close()
	expectAnswer(t, restore(paused.URL), api.CodePending, "")
	eventually(t, "name it", func(context.Context) error {
		if err := restore(paused.URL); !strings.Contains(fmt.Sprint(err), "relays forget first@earlier") {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})
}

// posingAs is another URL of a node, where it answers as if its store had an identity.
func posingAs(t *testing.T, n *local, identity string) string {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(n.url)))
	proxy.ModifyResponse = func(answer *http.Response) error {
		answer.Header.Set(cluster.StoreHeader, identity)
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

// A store that is made from a snapshot has the identity of the first.
func TestANamesakeIsAwaitedThoughItsStoreHasTheSameIdentity(t *testing.T) {
	t.Parallel()
	const namesake = "first@earlier"
	old, n := newSite(t).start("first"), newSite(t).start("first")
	identity := n.backUp(t).Origin.Store
	backupWith := func(first *local) api.BackupPage {
		urls := map[string]string{"first": posingAs(t, first, identity)}
		return api.BackupPage{Rooms: []room.Room{}, Origin: &store.Origin{Store: identity, Revision: 1 << 40, Relays: []string{"first"}, URLs: urls}}
	}
	itself := backupWith(n)
	eventually(t, "know itself at another URL", func(context.Context) error { return n.restore(t, itself) })
	expectAnswer(t, n.restore(t, backupWith(old)), api.CodePending, "relays forget "+namesake)
	expectAnswer(t, n.forgetProcess(t, api.Relay{Name: namesake}), api.CodeRelayAlive, "answers at http")
}

func TestABackupIsOfTheStoresPastOnlyIfTheStoreHasItsMark(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	backup := must(answerTo(t, n.api.MarkedBackup))
	restore := func(mark string, relays ...string) error {
		origin := *backup.Origin
		origin.Mark, origin.Relays = mark, relays
		return n.restore(t, api.BackupPage{Rooms: []room.Room{}, Origin: &origin})
	}
	eventually(t, "restore its own", func(context.Context) error { return restore(backup.Marks[0], "first", "retired") })
	eventually(t, "wait for none that it hears", func(context.Context) error { return restore("lost", "first") })
	expectAnswer(t, restore("lost", "first", "elder"), api.CodePending, "relays forget elder")
}

// The old machine runs on, and its clients stay connected, but the new cluster cannot reach it at the URL of the backup.
func TestANamesakeThatCannotBeAskedIsAwaited(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"leads to the new machine", "refuses connections"} {
		t.Run("its URL "+then, func(t *testing.T) {
			t.Parallel()
			old, n := newSite(t).start("first"), newSite(t).start("first")
			makeRoom(t, old.api, "maths", "ann")
			backup := old.backUp(t)
			if backup.Origin.URLs["first"] = n.url; then == "refuses connections" {
				backup.Origin.URLs["first"] = "http://" + freeAddress(t)
			}
			if err := n.restore(t, backup); err != nil {
				expectAnswer(t, err, api.CodePending, "")
			}
			removal := n.removeAnn(t)
			must(answerTo(t, func(ctx context.Context) (any, error) { return old.api.Token(ctx, "maths", "ann", 0) }))
			knownbug.Expect(t, "new-machine-with-an-old-name", func(t testing.TB) {
				if removal == nil {
					t.Error("the removal was acknowledged, and the old relay still admits the member")
				}
			})
		})
	}
}
