package api

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func (r *rig) putMember(m Member) (Member, error) {
	return surely(r, func(ctx context.Context) (Member, error) { return r.PutMember(ctx, "a", m) })
}

func TestMembersThatAreWrittenBackUndoNothing(t *testing.T) {
	r := newNewestRig(t)
	edited := func(members []Member, edit func(*Member)) []Member {
		members = slices.Clone(members)
		for i := range members {
			edit(&members[i])
		}
		return members
	}
	for _, between := range []modelCall{{"remove", "m0"}, {"add", "m2"}, {"mute", "m0"}} {
		read, err := r.putList("a", Member{ID: "m0", Name: "Ann"}, Member{ID: "m1", Name: "Bob"})
		must(t, err)
		must(t, r.make(between, r.Client))
		want := r.model()
		wantCode(t, "a list after "+between.kind, errOf(r.putList("a", append(read.Members, Member{ID: "new"})...)), CodeStale)
		if between.member == "m0" {
			m0 := read.Members[slices.IndexFunc(read.Members, func(m Member) bool { return m.ID == "m0" })]
			wantCode(t, "a member after "+between.kind, errOf(r.putMember(m0)), CodeStale)
			wantCode(t, "a list without versions after "+between.kind, errOf(r.putList("a", edited(read.Members, func(m *Member) { m.Version = "" })...)), CodeStale)
		}
		if between.kind == "mute" {
			must(t, errOf(r.putList("a", edited(read.Members, func(m *Member) { m.MayPublish, m.Waiting = nil, nil })...)))
		}
		if got := r.model(); !got.equal(want) {
			t.Errorf("%v was undone: %v", between, got)
		}
		must(t, errOf(r.putList("another", read.Members...)))
		read, err = r.read()
		must(t, err)
		must(t, errOf(r.putList("a", edited(read.Members, func(m *Member) { m.Waiting = new(!*m.Waiting) })...)))
	}
}

func TestAWriteToAMemberChangesOnlyWhatItNames(t *testing.T) {
	r := newNewestRig(t)
	must(t, errOf(r.putList("a", Member{ID: "t", Name: "Tom", Role: room.Tutor})))
	wantCode(t, "a tutor's name alone", errOf(r.putMember(Member{ID: "t", Name: "Tim"})), CodeInvalid)
	wantCode(t, "a list without the tutor's role", errOf(r.putList("a", Member{ID: "t"})), CodeInvalid)
	for _, c := range [][2]Member{
		{{Waiting: new(true)}, {Name: "Tom", Role: room.Tutor}},
		{{Role: room.Student}, {Name: "Tom", Role: room.Student}},
		{{ClearName: true, Waiting: new(false)}, {Role: room.Student}},
	} {
		c[0].ID = "t"
		if got, err := r.putMember(c[0]); err != nil || !reflect.DeepEqual(Member{Name: got.Name, Role: got.Role}, c[1]) {
			t.Errorf("%+v gave %+v, %v", c[0], got, err)
		}
	}
}

func TestTheAnswerToAChangeUndoesNoMuteWhenItIsWrittenBack(t *testing.T) {
	r := newNewestRig(t)
	must(t, errOf(r.putList("a")))
	ann, err := r.putMember(Member{ID: "ann"})
	must(t, err)
	must(t, r.make(modelCall{"add", "bob"}, r.Client))
	bob, err := surely(r, func(ctx context.Context) (Member, error) { return r.SetPermissions(ctx, "a", "bob", Permissions{}) })
	must(t, err)
	must(t, errOf(r.putList("a", ann, bob, Member{ID: "new"})))
	for _, m := range []Member{ann, bob} {
		must(t, r.make(modelCall{"mute", m.ID}, r.Client))
		wantCode(t, m.ID+" alone", errOf(r.putMember(m)), CodeStale)
		must(t, r.make(modelCall{"remove", m.ID}, r.Client))
		wantCode(t, m.ID+" in a list", errOf(r.putList("a", m)), CodeStale)
	}
}

func TestEachChangeOfAPermissionIsCountedOnce(t *testing.T) {
	r := newNewestRig(t)
	after := func(kinds ...string) track.Denials {
		for _, kind := range kinds {
			must(t, r.make(modelCall{kind, "ann"}, r.Client))
		}
		backup, err := surely(r, func(ctx context.Context) (BackupPage, error) { return r.Backup(ctx, "") })
		must(t, err)
		return backup.Rooms[0].Members[0].Denials
	}
	began, listed, muted := time.Now(), after("list"), after("mute")
	lifted := after("mute", "unmute", "list")
	must(t, errOf(r.putMember(Member{ID: "ann", Role: room.Observer})))
	if last := after(); listed != (track.Denials{}) || track.DenialsAt(began).Above(muted) != 0 || lifted != muted.Plus(track.AllSources) || last.Above(lifted) != track.AllSources {
		t.Errorf("the counts were %v, %v, %v and %v", listed, muted, lifted, last)
	}
}

func TestABareListFromAnEarlierReadUndoesNoRemoval(t *testing.T) {
	r := newNewestRig(t)
	bare := []Member{{ID: "ann", Name: "Ann"}, {ID: "tom", Name: "Tom", Role: room.Tutor}}
	for _, list := range [][]Member{bare, bare[1:], bare} { // of two lists, the later is meant
		must(t, errOf(r.putList("a", list...)))
	}
	token, err := surely(r, func(ctx context.Context) (Token, error) { return r.Token(ctx, "a", "tom", 0) })
	must(t, err)
	must(t, r.make(modelCall{"remove", "ann"}, &Client{URL: r.URL, Key: token.Token, HTTP: r.HTTP}))
	wantCode(t, "the list", errOf(r.putList("a", bare...)), CodeStale)
	must(t, errOf(r.putMember(bare[0])))
	must(t, errOf(r.putList("a", bare...)))

	must(t, r.make(modelCall{"remove", "ann"}, r.Client))
	_, err = r.putList("a", bare...)
	t.Run("by another holder of the API key", func(t *testing.T) {
		knownbug.Tolerate(t, "stale-list-undoes-a-change", func(t testing.TB) { // the store runs in real time
			if err == nil {
				t.Error("she is a member again")
			}
		})
	})
}

func TestAListWithoutVersionsMayChangeWhatNoRecentCallHas(t *testing.T) {
	r := newNewestRig(t)
	must(t, errOf(r.putList("a")))
	must(t, errOf(r.putMember(Member{ID: "ann", Name: "Ann", Waiting: new(true)})))
	must(t, r.make(modelCall{"mute", "ann"}, r.Client))
	must(t, errOf(r.putList("a", Member{ID: "ann", Name: "Ann", Role: room.Student, MayPublish: []track.Source{}, Waiting: new(false)})))
}
