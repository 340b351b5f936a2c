package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/textfile"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Saved is a backup's file. Its rooms are decoded as they are taken, since they then need many times the memory.
type Saved struct {
	// Head has all but the rooms.
	Head api.BackupPage

	records                []excerpt
	taken                  int
	firsts                 map[string]excerpt // by ID
	ofRooms, otherProblems []error
}

// Open fails unless the file is whole.
func Open(path string) (*Saved, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if data, err = textfile.UTF8(data); err != nil {
		return nil, err
	}
	if !utf8.Valid(data) { // the decoder would silently replace the bytes
		return nil, errors.New("it is not UTF-8; was it saved by an editor in another encoding?")
	}
	var backup File[excerpt]
	if err := json.Unmarshal(data, &backup); err != nil {
		return nil, err
	}
	if backup.Version < Version || backup.Version > versionWithJobs {
		return nil, fmt.Errorf("it has version %d, and this program reads versions up to %d", backup.Version, versionWithJobs)
	}
	if backup.Rooms == nil { // which is also how a backup of none is written
		if fieldsOf(data)["rooms"] == nil {
			return nil, errors.New(`it has no "rooms"`)
		}
	}
	s := &Saved{records: backup.Rooms, firsts: make(map[string]excerpt, len(backup.Rooms))}
	head, problems := &s.Head, &s.otherProblems
	if backup.Mark != "" {
		head.Marks = []string{backup.Mark}
	}
	head.Backlog = keepValid(backup.Backlog, "batch", "backlog", problems)
	head.Jobs, head.Counter = keepValid(backup.Jobs, "entry", "jobs", problems), backup.Counter
	head.Holders = keepValid(backup.Holders, "entry", "holders", problems)
	head.Erasures = keepValid(backup.Erasures, "entry", "erasures", problems)
	head.Names = keepValid(backup.Names, "entry", "archive_names", problems)
	head.Archives = keepValid(backup.Archives, "entry", "archives", problems)
	if head.Origin = backup.Origin; head.Origin == nil {
		all := Saved{records: s.records, firsts: map[string]excerpt{}}
		head.Origin = store.OriginOfRooms(all.Take(len(all.records)))
	}
	return s, nil
}

// Take returns up to so many of the next rooms that can be restored, and none only at the end.
func (s *Saved) Take(most int) []room.Room {
	sound := []room.Room{}
	for len(sound) == 0 && s.taken < len(s.records) {
		records := s.records[s.taken:min(s.taken+most, len(s.records))]
		rooms, failures := decodeRooms(records)
		sound = rooms[:0]
		for i, record := range records {
			s.taken++
			r, err := rooms[i], failures[i]
			if first, twice := s.firsts[r.ID]; err == nil && twice {
				if bytes.Equal(first, record) {
					continue
				}
				err = errors.New("an earlier room has the same ID")
			}
			if err != nil {
				var named struct{ ID string }
				_ = json.Unmarshal(record, &named) // its place in the file will do
				s.ofRooms = append(s.ofRooms, fmt.Errorf("room %d of the backup, %q, was not restored: %w", s.taken, named.ID, err))
			} else {
				sound, s.firsts[r.ID] = append(sound, r), record
			}
		}
	}
	return sound
}

// Unreadable says why each thing that has been passed over cannot be restored.
func (s *Saved) Unreadable() error { return errors.Join(slices.Concat(s.ofRooms, s.otherProblems)...) }

// Read returns all of a file at once.
func Read(path string) (all api.BackupPage, unreadable, err error) {
	s, err := Open(path)
	if err != nil {
		return all, nil, err
	}
	all = s.Head
	all.Rooms = s.Take(len(s.records))
	return all, s.Unreadable(), nil
}

func keepValid[T interface{ Validate() error }](items []T, noun, list string, problems *[]error) (valid []T) {
	for i, item := range items {
		if err := item.Validate(); err != nil {
			*problems = append(*problems, fmt.Errorf("%s %d of the backup's %s was not restored: %w", noun, i+1, list, err))
		} else {
			valid = append(valid, item)
		}
	}
	return valid
}

// decodeRooms uses every core, since a year's attendance takes a minute on one.
func decodeRooms(records []excerpt) ([]room.Room, []error) {
	rooms, failures := make([]room.Room, len(records)), make([]error, len(records))
	var decoding errgroup.Group
	decoding.SetLimit(runtime.GOMAXPROCS(0))
	for i, record := range records {
		decoding.Go(func() error {
			rooms[i], failures[i] = decodeRoom(record)
			return nil
		})
	}
	_ = decoding.Wait()
	return rooms, failures
}

func decodeRoom(record []byte) (r room.Room, err error) {
	err = r.UnmarshalJSON(record)
	fields := fieldsOf(record)
	err = cmp.Or(err, fields.need("ratio", "burst_bytes"), r.Validate()) // zero is a valid value of both
	if err == nil && len(r.Members) == 0 {
		err = fields.checkEmpty()
	}
	return r, err
}

// excerpt is json.RawMessage without the copy. It is only for json.Unmarshal, of bytes that never change.
type excerpt []byte

func (e *excerpt) UnmarshalJSON(value []byte) error {
	*e = value
	return nil
}

// jsonFields are those of an object, as the file spells them.
type jsonFields map[string]excerpt

// fieldsOf has none for what is no object.
func fieldsOf(object []byte) (fields jsonFields) {
	_ = json.Unmarshal(object, &fields)
	return fields
}

// checkEmpty finds the members of a room that seems to have none. An empty room is written without
// the field, and a later release may add any other, so a misspelt one shows only by what it holds.
func (fields jsonFields) checkEmpty() error {
	if fields["members"] != nil {
		return nil
	}
	for name, value := range fields {
		var members []room.Member
		if json.Unmarshal(value, &members) == nil && len(members) > 0 && members[0].ID != "" && members[0].Role != "" && members[0].Incarnation != "" {
			return fmt.Errorf(`it has no "members", and lists some under %q: correct that name, or add "members": [] if the room is empty`, name)
		}
	}
	return nil
}

// need tells a field that was left out, misspelt or null from one that is zero.
func (fields jsonFields) need(names ...string) error {
	for _, name := range names {
		if value := fields[name]; value == nil || string(value) == "null" {
			return fmt.Errorf("it has no %q", name)
		}
	}
	return nil
}
