package room

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

const fromANewerProgram = `{"v":1,"id":"maths","created":"2027-01-04T08:59:12Z","epoch":2,"owner":"a","recording":{"to":"s3","n":9007199254740993},` +
	`"members":[{"id":"ann","role":"tutor","incarnation":"A","tracks":["screen"]},{"id":"bo","role":"student","incarnation":"B","hand":true}],` +
	`"former":[{"relay":"c","epoch":1,"clients":["ann/x"],"zone":"west"}],"ratio":0.6,"burst_bytes":524288,"max_age_ms":400}`

func TestUnknownFieldsLastAsLongAsWhatTheyBelongTo(t *testing.T) {
	const recording, tracks, hand, zone = `"recording":{"to":"s3","n":9007199254740993}`, `"tracks":["screen"]`, `"hand":true`, `"zone":"west"`
	for name, c := range map[string]struct {
		change     func(*Room)
		kept, gone []string
	}{
		"a known field is cleared": {func(r *Room) { r.Owner = "" }, []string{recording, tracks, hand, zone}, []string{`"owner"`}},
		"a member is renamed":      {func(r *Room) { _ = r.SetMember("ann", "Ann", Student) }, []string{tracks, `"name":"Ann"`}, []string{"tutor"}},
		"a member is removed":      {func(r *Room) { r.RemoveMember("ann") }, []string{`"incarnation":"B",` + hand}, []string{tracks}},
		"a member is added again":  {func(r *Room) { r.RemoveMember("bo"); _ = r.SetMember("bo", "", Student) }, []string{tracks}, []string{hand}},
		"the room is made again":   {func(r *Room) { r.Close(); r.Reopen(time.Now()) }, []string{zone}, []string{recording, tracks, `"members"`}},
	} {
		var r Room
		if err := json.Unmarshal([]byte(fromANewerProgram), &r); err != nil {
			t.Fatal(err)
		}
		r = r.Clone()
		c.change(&r)
		written, err := json.Marshal(r)
		if err != nil {
			t.Fatal(err)
		}
		for _, field := range c.kept {
			if strings.Count(string(written), field) != 1 {
				t.Errorf("%s: want %s once in %s", name, field, written)
			}
		}
		for _, field := range c.gone {
			if strings.Contains(string(written), field) {
				t.Errorf("%s: %s is still in %s", name, field, written)
			}
		}
	}
}

// A renamed field would be written back as an unknown one, so each is checked where it is used too.
func TestARunningRoomOfTheLastReleaseIsReadWhole(t *testing.T) {
	const stored = `{"v":1,"id":"maths","created":"2027-01-04T08:59:12.031Z",` +
		`"members":[{"id":"t7","name":"Zoë","role":"tutor","incarnation":"ABCDEFGHIJKL"}],"owner":"a","standby":"b",` +
		`"former":[{"relay":"c","epoch":1,"clients":["t7/x"]}],"clients":["t7/y"],"complained":{"t7":"2027-01-04T09:01:00Z"},` +
		`"used":"2027-01-04T09:02:00Z","booked":"2027-01-11T09:00:00Z","epoch":2,"closed":true,` +
		`"ratio":0.6,"burst_bytes":524288,"max_age_ms":400}`
	var r Room
	if err := json.Unmarshal([]byte(stored), &r); err != nil {
		t.Fatal(err)
	}
	if again, err := json.Marshal(r); err != nil || string(again) != stored {
		t.Errorf("written as %s, %v", again, err)
	}
	got := fmt.Sprint(r.Relays(), r.Former[0].Epoch, r.Former[0].Clients, r.Clients, len(r.Complained), r.Closed)
	if want := "[a b c] 1 [t7/x] [t7/y] 1 true"; got != want {
		t.Errorf("read as %s, want %s", got, want)
	}
}

// Its former owner is a standby too, and is marked for a wait that no longer exists.
func TestARoomThatMovedByAClaimIsReadWhole(t *testing.T) {
	const stored = `{"v":1,"id":"maths","created":"2027-01-04T08:59:12.031Z","members":[{"id":"t7","role":"tutor","incarnation":"A"}],` +
		`"owner":"b","standby":"c","second_standby":"a","former":[{"relay":"a","epoch":1,"clients":["t7/x"],"deserted":true}],` +
		`"clients":["t7/x"],"epoch":2,"ratio":0.6,"burst_bytes":524288,"max_age_ms":400}`
	var r Room
	if err := json.Unmarshal([]byte(stored), &r); err != nil || r.Validate() != nil {
		t.Fatal(err, r.Validate())
	}
	var before, after any
	again, _ := json.Marshal(r)
	if _, _ = json.Unmarshal([]byte(stored), &before), json.Unmarshal(again, &after); !reflect.DeepEqual(before, after) || !r.IsFormer("a") {
		t.Errorf("written as %s", again)
	}
}
