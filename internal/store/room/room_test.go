package room

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

var now = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

func lesson(t testing.TB) Room {
	r := New("maths-1", now)
	r.Owner, r.Standby = "a", "b"
	if err := errors.Join(r.SetMember("tutor", "Zoë <b>", Tutor), r.SetMember("pupil", "", Student)); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestATokenSurvivesARenameButNotARemoval(t *testing.T) {
	r := lesson(t)
	first, _ := r.Member("pupil")
	_ = r.SetMember("pupil", "New name", Tutor)
	if m, ok := r.Admit("pupil", first.Incarnation); !ok || m.Name != "New name" {
		t.Errorf("after a rename: %+v, %v", m, ok)
	}
	r.RemoveMember("pupil")
	_ = r.SetMember("pupil", "", Student)
	if _, ok := r.Admit("pupil", first.Incarnation); ok {
		t.Error("the old token works again")
	}
}

func TestAFullRoomRefusesOnlyNewMembers(t *testing.T) {
	r := New("r", now)
	for i := range MaxMembers {
		if err := r.SetMember(fmt.Sprint(i), "", Student); err != nil {
			t.Fatal(err)
		}
	}
	if extra, again := r.SetMember("x", "", Student), r.SetMember("0", "", Tutor); !errors.Is(extra, ErrFull) || again != nil {
		t.Errorf("a ninth member: %v; a changed one: %v", extra, again)
	}
}

func TestBadMembersNameTheField(t *testing.T) {
	for _, c := range []struct {
		field string
		m     Member
	}{
		{"id", Member{ID: "", Role: Tutor}},
		{"id", Member{ID: "a/b", Role: Tutor}},
		{"id", Member{ID: "..", Role: Tutor}},
		{"id", Member{ID: "a\n", Role: Tutor}},
		{"id", Member{ID: strings.Repeat("a", MaxIDLength+1), Role: Tutor}},
		{"name", Member{ID: "a", Name: "\x1b[2J", Role: Tutor}},
		{"name", Member{ID: "a", Name: "\xff", Role: Tutor}},
		{"name", Member{ID: "a", Name: strings.Repeat("語", MaxNameLength+1), Role: Tutor}},
		{"role", Member{ID: "a", Role: "Tutor"}},
	} {
		if e, ok := errors.AsType[*FieldError](c.m.Validate()); !ok || e.Field != c.field {
			t.Errorf("%+v: got %v, want an error in %s", c.m, e, c.field)
		}
	}
}

func TestARestoredRoomVoidsTokensAndOutrunsEveryEpoch(t *testing.T) {
	saved := lesson(t)
	restored := func(saved Room, now time.Time) Room {
		r := New(saved.ID, now)
		r.Restore(saved, now, uint64(now.UnixMilli()))
		return r
	}
	first := restored(saved, now)
	moved := first.Epoch + 5000 // a move every 100 ms until the next restore
	if second := restored(saved, now.Add(500*time.Second)); first.Epoch <= saved.Epoch || second.Epoch <= moved {
		t.Errorf("epochs %d, %d, %d, %d", saved.Epoch, first.Epoch, moved, second.Epoch)
	}
	if early := restored(first, time.Unix(0, 0)); early.Epoch <= first.Epoch {
		t.Errorf("with a wrong clock, epoch %d became %d", first.Epoch, early.Epoch)
	}
	old := saved.Members[0]
	if _, ok := first.Admit(old.ID, old.Incarnation); ok || len(first.Relays()) > 0 || len(first.Members) != 2 {
		t.Errorf("restored as %+v", first)
	}
}

func TestARecordOfAnotherVersionIsRefused(t *testing.T) {
	for _, text := range []string{`{"id":"r"}`, `{"v":99,"id":"r"}`} {
		if err := json.Unmarshal([]byte(text), &Room{}); err == nil || !strings.Contains(err.Error(), "version") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestARecordSurvivesEncoding(t *testing.T) {
	var got Room
	want := lesson(t)
	data, _ := json.Marshal(want)
	if err := json.Unmarshal(data, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v from %s", got, err, data)
	}
}

// The store skips a write whose encoding is unchanged, so encoding must be stable.
func FuzzEncodingIsStable(f *testing.F) {
	seed, _ := json.Marshal(lesson(f))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Room
		if json.Unmarshal(data, &first) != nil || first.Validate() != nil {
			return
		}
		once, err := json.Marshal(first)
		if err != nil {
			return
		}
		err = json.Unmarshal(once, &second)
		if twice, _ := json.Marshal(second); err != nil || string(once) != string(twice) {
			t.Errorf("%s became %s, %v", once, twice, err)
		}
	})
}

func TestAListedFormerOwnerCannotBeMadeAStandby(t *testing.T) {
	r := Room{Owner: "a", Standby: "b", Epoch: 1, Clients: []string{"tutor/x"}}
	r.Promote("b", 2)
	if r.SetStandbys([]string{"a", "c"}); r.Standby != "c" || r.Serves("a") {
		t.Errorf("standbys = %v", r.Standbys())
	}
}

func TestRemovalsTakeLittleRoomAndNoneIsForgottenEarly(t *testing.T) {
	r, before := lesson(t), now.Add(-time.Second)
	for i := range 100 {
		r.NoteRemoval(strings.Repeat("x", i+1), now)
	}
	if !r.RemovedBetween("x", before, now.Add(time.Second)) || len(r.Removed) > maxRemovals {
		t.Errorf("it holds %v", r.Removed)
	}
	if r.NoteRemoval("last", now.Add(time.Hour)); len(r.Removed) != 1 {
		t.Errorf("an hour later it holds %v", r.Removed)
	}
}

func TestAHandoverPassesOverNoStandbyThatHasMovedUpMeanwhile(t *testing.T) {
	r := Room{Epoch: 1, Owner: "owner", Standby: "second", SecondStandby: "first", Clients: []string{"ann"}}
	Handover{From: r.Tenure(), To: "first", Place: 0}.Apply(&r)
	if r.Owner != "first" || r.Epoch != 2 || r.Standby != "second" || len(r.Former) != 1 {
		t.Errorf("%+v", r)
	}
}
