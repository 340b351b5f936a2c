package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestARecorderOfVersion06AsksAfterADeletedRoomUntilTheRaise(t *testing.T) {
	r := newRig(t)
	const ready = `{"started":"2030-01-01T00:00:00Z","location":"/a"}`
	r.expect("GET /v1/rooms/gone/recordings?take=1", "", http.StatusOK, `"over":true`)
	r.expect("POST /v1/rooms/gone/recordings", ready, http.StatusOK, `"announced":true`)
	r.raiseToNewest()
	r.expect("GET /v1/rooms/gone/recordings?take=1", "", http.StatusNotFound, string(CodeNotFound))
	r.expect("POST /v1/rooms/gone/recordings", ready, http.StatusNotFound, string(CodeNotFound))
	r.expect("GET /v1/takes/gone?take=1", "", http.StatusOK, `"over":true`)
}

func TestOnlyTheFirstOfferAMoveAndARestoreIntoNoRoomsNameTheArchive(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	name := func(id string) room.ArchiveName {
		return room.ArchiveName{Kind: room.RecordingsArchive, ID: id, Location: "/" + id}
	}
	want := func(id string, errs ...error) {
		t.Helper()
		all, err := r.ArchiveNames(ctx)
		for _, err := range append(errs, err) {
			must(t, err)
		}
		if len(all.Names) != 1 || all.Names[0].ID != id {
			t.Fatalf("the names are %+v, want %s", all.Names, id)
		}
	}
	unlessPending := func(_ any, err error) error { // a page with no origin has changes wait for its unknown relays
		if CodeOf(err) == CodePending {
			return nil
		}
		return err
	}
	restore := func(id string) error {
		return unlessPending(r.Restore(ctx, BackupPage{Names: []room.ArchiveName{name(id)}, NoWait: true}))
	}
	want("1", errOf(r.OfferArchive(ctx, name("1"))), errOf(r.OfferArchive(ctx, name("2"))))
	for location, used := range map[string]bool{"/1": true, "/2": false} {
		if got, err := r.OfferArchive(ctx, room.ArchiveName{Kind: room.ReportsArchive, Location: location}); err != nil || got.Used != used || got.Name.ID != "" {
			t.Errorf("of %s it said %+v, %v", location, got, err)
		}
	}
	wantCode(t, "a move before the raise", r.MoveArchive(ctx, "1", name("3")), CodeVersion)
	r.raiseToNewest()
	wantCode(t, "a move from another archive", r.MoveArchive(ctx, "2", name("3")), CodeStale)
	wantCode(t, "an ID that is a path", r.MoveArchive(ctx, "1", name("../3")), CodeInvalid)
	want("3", r.MoveArchive(ctx, "1", name("3")), r.MoveArchive(ctx, "1", name("3")))
	want("4", restore("4"))
	want("4", unlessPending(r.PutRoom(ctx, "a", RoomChange{})), restore("5"))
	if page, err := r.Backup(ctx, ""); err != nil || len(page.Names) != 1 || page.Names[0].ID != "4" {
		t.Errorf("the backup has %+v, %v", page.Names, err)
	}
}

func TestAnEventNamesEachPlaceThatNoRecorderHasAndNoMoveHasCopied(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	stored, name := r.stores.Stores[0], room.ArchiveName{Kind: room.RecordingsArchive, ID: "1", Location: "/a", Copied: []string{"c"}}
	r.raiseToNewest()
	for _, place := range []string{"a", "b", "c"} {
		must(t, errOf(stored.Work(ctx, room.Holder{ID: name.Kind.HolderID(place), Kind: name.Kind, Place: "/" + place, Cursor: 7})))
	}
	must(t, errOf(stored.Work(ctx, room.Holder{ID: room.ReportsArchive.HolderID("d"), Kind: room.ReportsArchive, Place: "/d", Cursor: 7})))
	must(t, errOf(r.OfferArchive(ctx, name)))
	must(t, r.MoveArchive(ctx, "1", name))
	must(t, r.ReportHoldings(ctx, "one", apiclient.Holdings{Archive: "a"}))
	must(t, errOf(r.AnnounceRecording(ctx, "gone", apiclient.RecordingReady{Started: time.Now(), Location: "/a"})))
	backlog, err := stored.Backlog(ctx, "", 10)
	if err != nil || len(backlog.Batches) != 1 || !slices.Equal(backlog.Batches[0].Events[0].Missing, []string{"the archive at /b (recordings-b)"}) {
		t.Errorf("the backlog is %+v, %v", backlog, err)
	}
	holders, err := stored.Holders(ctx)
	var cursors []room.JobNumber
	for _, h := range holders {
		cursors = append(cursors, h.Cursor)
	}
	if err != nil || !slices.Equal(cursors, []room.JobNumber{0, 0, 7, 7}) {
		t.Errorf("after the copy, the holders are %+v, %v", holders, err)
	}
}

func TestTheRaiseMakesAHolderOfEachListedArchiveThatNoProcessHas(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	stored := r.stores.Stores[0]
	r.expect("POST /v1/archives", `{"location":"/present"}`, http.StatusOK, `"used":false`)
	for _, use := range [][2]string{{"/present", "1"}, {"/present", "2"}, {"/former", "1"}} {
		r.expect("POST /v1/archives?heir=&server=&stamp=ab&id="+use[1], `{"used":true,"location":"`+use[0]+`"}`, http.StatusOK, `"used":true`)
	}
	r.expect("POST /v1/archives", `{"location":"/present"}`, http.StatusOK, `"used":true`)
	must(t, errOf(r.OfferArchive(ctx, room.ArchiveName{Kind: room.RecordingsArchive, ID: "1", Location: "/present"})))
	must(t, errOf(stored.Work(ctx, room.Holder{ID: room.RecordingsArchive.HolderID("a"), Kind: room.RecordingsArchive, Place: "/present"})))
	r.raiseToNewest()
	others, err := stored.OtherPlaces(ctx, room.RecordingsArchive, []string{"a"})
	if slices.Sort(others); err != nil || len(others) != 2 || !strings.Contains(others[0], "/former") || !strings.Contains(others[1], "/present") {
		t.Errorf("the others are %q, %v", others, err)
	}
	if page, err := r.Backup(ctx, ""); err != nil || len(page.Archives) > 0 {
		t.Errorf("the backup still lists %+v, %v", page.Archives, err)
	}
	r.expect("POST /v1/archives", `{"location":"/former"}`, http.StatusOK, `"used":true`)
}
