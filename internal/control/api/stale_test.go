package api

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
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

func TestEachChangeOfAPermissionIsCountedOnce(t *testing.T) {
	r := newNewestRig(t)
	for _, kind := range []string{"list", "mute", "mute", "unmute", "list"} {
		must(t, r.make(modelCall{kind, "ann"}, r.Client))
	}
	must(t, errOf(r.putMember(Member{ID: "ann", Role: room.Observer})))
	backup, err := surely(r, func(ctx context.Context) (BackupPage, error) { return r.Backup(ctx, "") })
	if must(t, err); backup.Rooms[0].Members[0].Denials != [3]uint32{3, 3, 3} {
		t.Errorf("the store has %+v", backup.Rooms[0].Members)
	}
}

func TestAHeldCallWithNoDeadlineUndoesNoMute(t *testing.T) {
	r := newNewestRig(t)
	must(t, r.make(modelCall{"list", "ann"}, r.Client))
	held := func() { r.raw("PATCH /v1/rooms/a/members/ann", `{"may_publish":["microphone"]}`) }
	must(t, r.make(modelCall{"mute", "ann"}, r.Client))
	held()
	muted := r.model()["ann"]
	knownbug.Tolerate(t, "held-call-without-deadline", func(t testing.TB) { // a slow store refuses it
		if !muted {
			t.Error("the mute is undone")
		}
	})
}
