package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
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

func (n *local) removeAnn(t *testing.T) error {
	_, err := answerTo(t, func(ctx context.Context) (any, error) { return nil, n.api.RemoveMember(ctx, "maths", "ann") })
	return err
}

// follow runs the forget that an answer advises.
func (n *local) follow(t *testing.T, answer error) error {
	t.Helper()
	command := regexp.MustCompile("`brightrelay relays forget (\\S+)(?: --started (\\S+))?`").FindStringSubmatch(fmt.Sprint(answer))
	if command == nil {
		t.Fatalf("there is no command in: %v", answer)
	}
	return n.forget(t, command[1], command[2])
}

func (n *local) expectAcknowledged(t *testing.T) {
	t.Helper()
	eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "ann") })
}

const restoresWait = "relays forget " + store.UnknownRelays

// In each case an old relay runs on, and the new cluster has no sign of it.
func TestOnlyTheOperatorEndsTheWaitOfARestore(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(backup *api.BackupPage, n *local){
		"its name and URL lead to a new machine": func(b *api.BackupPage, n *local) { b.Origin.URLs["first"] = n.url },
		"its URL refuses connections":            func(b *api.BackupPage, _ *local) { b.Origin.URLs["first"] = "http://" + freeAddress(t) },
		"it registered after the backup":         func(b *api.BackupPage, _ *local) { b.Origin.Relays, b.Origin.URLs = []string{}, nil },
		"the backup has no origin":               func(b *api.BackupPage, _ *local) { b.Origin, b.Marks = nil, nil },
		"the store is an earlier copy": func(b *api.BackupPage, n *local) {
			b.Origin, b.Marks = &store.Origin{Store: n.backUp(t).Origin.Store, Revision: 1, Relays: []string{"first"}}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, n := newSite(t).start("first"), newSite(t).start("first")
			makeRoom(t, old.api, "maths", "ann")
			backup := old.backUp(t)
			edit(&backup, n)
			backup.NoWait = true
			expectAnswer(t, n.restore(t, backup), api.CodePending, restoresWait)
			removal := n.removeAnn(t)
			expectAnswer(t, removal, api.CodePending, restoresWait)
			old.stop()
			if err := n.follow(t, removal); err != nil {
				t.Fatal(err)
			}
			if backup.NoWait = false; n.restore(t, backup) != nil {
				t.Error("a repeat of the restore waits again")
			}
			n.expectAcknowledged(t)
		})
	}
}

func TestTheWaitOfARestoreIsNotEndedWhileAnEarlierRelayAnswers(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"it stops", "a copy without URLs is restored"} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			old, n := newSite(t).start("first"), newSite(t).start("first")
			makeRoom(t, old.api, "maths", "ann")
			backup := old.backUp(t)
			backup.EarlierNodesStopped = true
			expectAnswer(t, n.restore(t, backup), api.CodeRelayAlive, "answers at "+old.url)
			list := must(answerTo(t, n.api.RelayList))
			if len(list.Waits) != 1 {
				t.Fatalf("the list is %+v", list)
			}
			expectAnswer(t, n.forget(t, list.Waits[0], ""), api.CodeRelayAlive, "answers at "+old.url)
			expectAnswer(t, n.forget(t, store.UnknownRelays, ""), api.CodeNotFound, "relays forget "+list.Waits[0])
			if then == "it stops" {
				old.stop()
			} else {
				backup.Origin.URLs = nil
			}
			if err := n.restore(t, backup); err != nil {
				t.Fatal(err)
			}
			n.expectAcknowledged(t)
		})
	}
}

// A store that is made from a snapshot has the identity of the first.
func TestAnEarlierRelayIsKnownByItsProcessThoughItsStoreHasTheSameIdentity(t *testing.T) {
	t.Parallel()
	old, n := newSite(t).start("first"), newSite(t).start("first")
	identity := n.backUp(t).Origin.Store
	restoreWith := func(first *local) error {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(first.url)))
		proxy.ModifyResponse = func(answer *http.Response) error {
			answer.Header.Set(recovery.StoreHeader, identity)
			return nil
		}
		server := httptest.NewServer(proxy)
		defer server.Close()
		origin := &store.Origin{Store: identity, Relays: []string{"first"}, URLs: map[string]string{"first": server.URL}}
		return n.restore(t, api.BackupPage{Rooms: []room.Room{}, Origin: origin, EarlierNodesStopped: true})
	}
	if err := restoreWith(n); err != nil {
		t.Errorf("it took itself for an earlier relay: %v", err)
	}
	expectAnswer(t, restoreWith(old), api.CodeRelayAlive, "answers at http")
}

func TestAStoresOwnBackupIsRestoredWithoutTheOperator(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n, elder := s.start("first"), s.start("elder")
	makeRoom(t, n.api, "maths", "ann")
	backup := n.backUp(t)
	backup.Rooms[0].Owner, backup.Rooms[0].Clients = "elder", []string{"ann/laptop"}
	elder.stop()
	eventually(t, "delete", func(ctx context.Context) error { return n.api.DeleteRoom(ctx, "maths") })
	if err := n.restore(t, backup); err != nil {
		t.Fatal(err)
	}
	n.expectAcknowledged(t)
}

func TestChangesWaitForTheOperatorIfTheRecordOfWaitsCannotBeRead(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	makeRoom(t, n.api, "maths", "ann")
	s.garble(layout.LeftOut)
	removal := n.removeAnn(t)
	expectAnswer(t, removal, api.CodePending, restoresWait+"`")

	// This writes the record anew, and need not be the backup whose wait was lost.
	expectAnswer(t, n.restore(t, api.BackupPage{Rooms: []room.Room{}, EarlierNodesStopped: true}), api.CodePending, restoresWait+"`")
	eventually(t, "show the wait", func(ctx context.Context) error {
		if served, err := metricsOf(ctx, n.api); !strings.Contains(served, `brightrelay_rooms_awaiting_relay{relay="unknown-relays"} 1`) {
			return errors.Join(err, errors.New("not yet"))
		}
		return nil
	})
	if err := n.follow(t, removal); err != nil {
		t.Fatal(err)
	}
	n.expectAcknowledged(t)
}

// A store of one cannot tell that its disk is a copy, so the promise assumes that none is brought back under running relays.
func TestACopyOfAStoreKeepsItsOwnPastAndAnyLaterBackupShowsThatItIsOne(t *testing.T) {
	t.Parallel()
	s, dir, snapshot := newSite(t), t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
	n := s.start("first", "--data-dir", dir)
	tokens := makeRoom(t, n.api, "maths", "ann", "bob")
	eventually(t, "remove", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "bob") })
	n.stop()
	must(0, os.CopyFS(snapshot, os.DirFS(dir)))
	n = s.start("first", "--data-dir", dir)
	later := n.backUp(t)
	n.stop()

	n = s.start("first", "--data-dir", snapshot)
	dial(t, n.url, joinAs(tokens["bob"])).expectEnd(protocol.CodeRemoved)
	for i := range 20 { // it passes the backup's revision
		makeRoom(t, n.api, fmt.Sprint("other", i))
	}
	if now := n.backUp(t).Origin; now.Store != later.Origin.Store || now.Revision <= later.Origin.Revision {
		t.Fatalf("%+v does not pass for a later state of %+v", now, later.Origin)
	}
	later.NoWait = true
	expectAnswer(t, n.restore(t, later), api.CodePending, restoresWait)
	expectAnswer(t, n.removeAnn(t), api.CodePending, restoresWait)
}

// It has not reached the archive, so the bytes of every place are those of a plain restart.
func TestAnErasureWaitsForASpoolThatLeftNoTrace(t *testing.T) {
	t.Parallel()
	s, dir, snapshot := newSite(t), t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
	s.start("first", "--data-dir", dir).stop()
	must(0, os.CopyFS(snapshot, os.DirFS(dir)))
	n := s.start("first", "--data-dir", dir)
	eventually(t, "list a spool", func(ctx context.Context) error {
		_, err := n.api.Work(ctx, room.Holder{ID: "spool", Kind: room.RecorderSpool, Place: "/spool/0"})
		return err
	})
	n.stop()

	n = s.start("first", "--data-dir", snapshot)
	var holders []room.Holder
	eventually(t, "read the holders", func(ctx context.Context) error {
		list, err := n.api.Holders(ctx)
		holders = list.Holders
		return err
	})
	knownbug.Expect(t, "unnoticed-snapshot-forgets-a-spool", func(t testing.TB) {
		if !slices.ContainsFunc(holders, func(h room.Holder) bool { return h.ID == "spool" || h.ID == room.UnknownHolders.ID }) {
			t.Errorf("the holders are %v", holders)
		}
	})
}
