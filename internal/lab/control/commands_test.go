package control

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// taught has had a lesson of an hour on each of so many days.
func taught(b *testing.B, i, days int) room.Room {
	r := room.New(lessonID(i), time.Now().AddDate(0, 0, -days-2))
	for _, m := range class(i) {
		must(b, r.SetMember(m.ID, m.Name, m.Role))
	}
	r.Attendance.Named = true
	for day := range days {
		var heard room.Hearing
		from := room.MillisOf(time.Now().AddDate(0, 0, day-days-1))
		for _, m := range class(i) {
			heard.Spans = append(heard.Spans, room.Span{Member: m.ID, From: from, Until: from + 3600_000, Ended: true})
		}
		r.Observe(room.Presence{Hearing: heard}, (from + 7200_000).Time())
	}
	r.Attendance.Stays, r.Attendance.NewPages = append(room.StaysIn(r.Attendance.NewPages), r.Attendance.Stays...), nil
	return r
}

// BenchmarkCommands times an operator's commands. Each room has had a lesson, and one class of seven has had one for each 30 rooms. Run it with -benchtime 1x.
func BenchmarkCommands(b *testing.B) {
	const permanent = 9
	saved, file := recovery.File[room.Room]{Version: recovery.Version}, filepath.Join(b.TempDir(), "saved.json")
	for i := range *rooms {
		saved.Rooms = append(saved.Rooms, taught(b, i, 1))
	}
	saved.Rooms[permanent] = taught(b, permanent, *rooms/30)
	must(b, saved.Write(file))
	cluster := harnesstest.Start(b, *size)
	for _, command := range []string{
		"restore FILE --earlier-nodes-stopped", "backup FILE.new", "rooms list", "rooms show ROOM", "rooms lessons ROOM", "rooms attendance ROOM", "relays list", "rooms delete ROOM",
	} {
		args, began := strings.Fields(strings.NewReplacer("FILE", file, "ROOM", lessonID(permanent)).Replace(command)), time.Now()
		output, err := cluster.Command(b.Context(), args...)
		must(b, err)
		if command == "rooms lessons ROOM" && strings.Count(string(output), lessonID(permanent)) != *rooms/30 {
			b.Fatalf("it listed %.500s", output)
		}
		b.Logf("%s: %v, for %d bytes", command, time.Since(began).Round(time.Millisecond), len(output))
	}
}
