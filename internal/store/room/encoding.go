package room

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/budget"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/unknown"
)

// retiredField was written by the last release, and is dropped. Its name must not be used again.
const retiredField = "reserved"

// fields is Room without its methods, so that encoding it does not recurse.
type fields Room

type stored struct {
	Version compat.Version `json:"v"`
	fields
	Ratio      float64 `json:"ratio"`
	BurstBytes int     `json:"burst_bytes"`
	MaxAgeMS   int64   `json:"max_age_ms"`
	// Absent is only read. Earlier records list replaced clients there, the youngest first.
	Absent []absent `json:"absent,omitempty"`
}

type absent struct {
	Client   string `json:"client"`
	AgeMS    int64  `json:"age_ms"`
	Replaced bool   `json:"replaced"`
}

// lists are the record's objects within objects, undecoded.
type lists struct {
	Members []json.RawMessage `json:"members,omitempty"`
	Former  []json.RawMessage `json:"former,omitempty"`
}

// unknownFields are those that a newer program wrote. They never change, so copies of a Room share them.
type unknownFields struct {
	room            unknown.Fields
	members, former map[string]unknown.Fields // by identity
}

// identity changes when a member is removed and added again.
func (m Member) identity() string { return m.ID + "/" + m.Incarnation }
func (f Former) identity() string { return fmt.Sprint(f.Relay, "/", f.Epoch) }

type identified interface{ identity() string }

// MarshalJSON gives the form kept in the store and in backups. It omits Revision.
func (r Room) MarshalJSON() ([]byte, error) {
	known := stored{r.Needs().Since, fields(r), r.Budget.Ratio, r.Budget.BurstBytes, r.Budget.MaxAge.Milliseconds(), nil}
	if r.unknown == nil {
		return json.Marshal(known)
	}
	members, membersErr := withUnknown(r.Members, r.unknown.members)
	former, formerErr := withUnknown(r.Former, r.unknown.former)
	object, err := r.unknown.room.Marshal(struct {
		stored
		lists // it lies less deep, so its fields hide the room's
	}{known, lists{members, former}})
	return object, errors.Join(membersErr, formerErr, err)
}

// UnmarshalJSON refuses a record of a later version.
func (r *Room) UnmarshalJSON(data []byte) error {
	var s stored
	strict := json.NewDecoder(bytes.NewReader(data)) // nearly every record passes, and is then read only once
	strict.DisallowUnknownFields()
	if strict.Decode(&s) != nil {
		if err := s.decodeWithUnknown(data); err != nil {
			return err
		}
	}
	if s.Version < compat.Oldest || s.Version > newestRecord() {
		return fmt.Errorf("room record has version %d, and this program reads version %d", s.Version, newestRecord())
	}
	*r = Room(s.fields)
	r.Budget = budget.Budget{Ratio: s.Ratio, BurstBytes: s.BurstBytes, MaxAge: time.Duration(s.MaxAgeMS) * time.Millisecond}
	for _, a := range slices.Backward(s.Absent) {
		if member := memberOf(a.Client); a.Replaced {
			r.setDevice(member, Device{Since: r.Devices[member].Since, Replaced: a.Client})
		}
	}
	return nil
}

func (s *stored) decodeWithUnknown(data []byte) error {
	*s = stored{}
	var raw lists
	if err := errors.Join(json.Unmarshal(data, s), json.Unmarshal(data, &raw)); err != nil {
		return err
	}
	room, roomErr := unknown.In[stored](data)
	members, membersErr := unknownIn[Member](raw.Members)
	former, formerErr := unknownIn[Former](raw.Former)
	delete(room, retiredField)
	s.unknown = &unknownFields{room, members, former}
	return errors.Join(roomErr, membersErr, formerErr)
}

func unknownIn[T identified](objects []json.RawMessage) (map[string]unknown.Fields, error) {
	found := map[string]unknown.Fields{}
	for _, object := range objects {
		var item T
		rest, err := unknown.In[T](object)
		if err := errors.Join(err, json.Unmarshal(object, &item)); err != nil {
			return nil, err
		}
		found[item.identity()] = rest
	}
	return found, nil
}

func withUnknown[T identified](items []T, rest map[string]unknown.Fields) (objects []json.RawMessage, err error) {
	objects = make([]json.RawMessage, len(items))
	for i, item := range items {
		if objects[i], err = rest[item.identity()].Marshal(item); err != nil {
			return nil, err
		}
	}
	return objects, nil
}

// forgetUnknown is for a room that starts afresh. Its former owners stay as they are.
func (r *Room) forgetUnknown() {
	if r.unknown != nil {
		r.unknown = &unknownFields{former: r.unknown.former}
	}
}
