package recovery

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/textfile"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Read returns the rooms that can be restored, and says why each other cannot.
func Read(path string) (saved api.BackupPage, unreadable, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return saved, nil, err
	}
	if data, err = textfile.UTF8(data); err != nil {
		return saved, nil, err
	}
	if !utf8.Valid(data) { // the decoder would silently replace the bytes
		return saved, nil, errors.New("it is not UTF-8; was it saved by an editor in another encoding?")
	}
	var backup File[json.RawMessage]
	if err := json.Unmarshal(data, &backup); err != nil {
		return saved, nil, err
	}
	if backup.Version < Version || backup.Version > versionWithJobs {
		return saved, nil, fmt.Errorf("it has version %d, and this program reads versions up to %d", backup.Version, versionWithJobs)
	}
	if backup.Rooms == nil { // which is also how a backup of none is written
		if fieldsOf(data)["rooms"] == nil {
			return saved, nil, errors.New(`it has no "rooms"`)
		}
	}
	if saved.Rooms = []room.Room{}; backup.Mark != "" {
		saved.Marks = []string{backup.Mark}
	}
	var problems []error
	firsts := map[string]json.RawMessage{}
	rooms, failures := decodeRooms(backup.Rooms)
	for i, record := range backup.Rooms {
		r, err := rooms[i], failures[i]
		if first, twice := firsts[r.ID]; err == nil && twice {
			if bytes.Equal(first, record) {
				continue
			}
			err = errors.New("an earlier room has the same ID")
		}
		if err != nil {
			var named struct{ ID string }
			_ = json.Unmarshal(record, &named) // its place in the file will do
			problems = append(problems, fmt.Errorf("room %d of the backup, %q, was not restored: %w", i+1, named.ID, err))
		} else {
			saved.Rooms, firsts[r.ID] = append(saved.Rooms, r), record
		}
	}
	saved.Backlog = keepValid(backup.Backlog, "batch", "backlog", &problems)
	saved.Jobs, saved.Counter = keepValid(backup.Jobs, "entry", "jobs", &problems), backup.Counter
	saved.Holders = keepValid(backup.Holders, "entry", "holders", &problems)
	saved.Erasures = keepValid(backup.Erasures, "entry", "erasures", &problems)
	saved.Names = keepValid(backup.Names, "entry", "archive_names", &problems)
	saved.Archives = keepValid(backup.Archives, "entry", "archives", &problems)
	saved.Origin = cmp.Or(backup.Origin, store.OriginOfRooms(saved.Rooms))
	return saved, errors.Join(problems...), nil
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
func decodeRooms(records []json.RawMessage) ([]room.Room, []error) {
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

// jsonFields are those of an object, as the file spells them.
type jsonFields map[string]json.RawMessage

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
