package report

import (
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// membersIn lists those of each of a place's parts, the oldest first.
func membersIn(t *testing.T, a archive.Archive) string {
	var parts []string
	for _, name := range slices.Sorted(slices.Values(namesOf(must(a.Files(t.Context(), root))))) {
		if _, _, isPart := parseName(name); isPart {
			var ids []string
			for _, m := range must(decode(must(a.Read(t.Context(), name)))).Members {
				ids = append(ids, m.ID)
			}
			parts = append(parts, strings.Join(ids, " "))
		}
	}
	return strings.Join(parts, ", ")
}

func aClass(erasure room.JobNumber, at time.Time, members ...string) file {
	k := &Keeper{open: map[source]*part{}}
	from := source{room: "maths", relay: "a", lesson: room.MillisOf(at)}
	for _, member := range members {
		k.add(from, quality.Entry{Room: "maths", Erasure: int64(erasure), Person: quality.Person{ID: member}, Sample: &quality.Sample{Time: at, DurationMS: 2000}})
	}
	return k.open[from].file()
}

func TestErasuresLeaveTheSameFileInAnyOrder(t *testing.T) {
	class := aClass(1, time.Now().UTC().Truncate(time.Second), "ann", "ben", "cy", "di")
	jobs := room.Jobs{{Number: 2, Room: "maths", Member: "ann"}, {Number: 3, Room: "maths", Member: "ben"}, {Number: 4, Room: "maths", Member: "cy"}}
	want := class.after(Erased{Jobs: jobs}).name
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0, 1}, {2, 2, 0, 1}} {
		a := directory(t)
		must(0, a.Create(t.Context(), class.name, class.data))
		for _, i := range order {
			must(0, Apply(t.Context(), a, jobs[i]))
		}
		if _, err := a.Read(t.Context(), want); membersIn(t, a) != "di" || err != nil {
			t.Errorf("in the order %v, it has %q: %v", order, membersIn(t, a), err)
		}
	}
}

func TestAFileOnItsWayIntoAnArchiveLosesWhatThatHasErased(t *testing.T) {
	a, class := directory(t), aClass(1, time.Now().UTC().Truncate(time.Second), "ann", "ben")
	for i, c := range []struct{ erased, want string }{{"cy", "ann ben"}, {"ann", "ben"}, {"", ""}} {
		must(0, Apply(t.Context(), a, room.Job{Number: room.JobNumber(2 + i), Room: "maths", Member: c.erased}))
		filter, copied := must(Filter(t.Context(), a, class.name[:strings.LastIndex(class.name, "/")+1])), directory(t)
		if name, data, _ := filter(class.name, func() ([]byte, error) { return class.data, nil }); name != "" {
			must(0, copied.Create(t.Context(), name, data))
		}
		if got := membersIn(t, copied); got != c.want {
			t.Errorf("after the erasure of %q, it has %q", c.erased, got)
		}
	}
}

// Version 0.7 wrote this archive. Ann and then Ben were erased from a lesson, and Ben's erasure was applied first. Ann came again later.
const overtaken = "testdata/0.7-overtaken"

var overtakenJobs = room.Jobs{{Number: 946684990000, Room: "maths", Member: "ann.lee"}, {Number: 946684990001, Room: "maths", Member: "ben.ray"}}

func loadOvertaken(t *testing.T) archive.Archive {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(overtaken)))
	a := must(archive.Open(dir))
	if got := membersIn(t, a); got != "ann.lee cy.poe tutor, ann.lee tutor" {
		t.Fatalf("it has %q", got)
	}
	return a
}

func TestASweepTakesWhomVersion07LeftBehindAndNobodyElse(t *testing.T) {
	a := loadOvertaken(t)
	for range 2 {
		if must(0, Sweep(t.Context(), a)); membersIn(t, a) != "cy.poe tutor, ann.lee tutor" {
			t.Errorf("it has %q", membersIn(t, a))
		}
	}
}

func TestARelayRepairsTheDiskThatVersion07LeftAtItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour)
		r := startInZones(t, nil, nil, "")[0]
		r.registry().Restore(overtakenJobs)
		time.Sleep(time.Minute)
		r.stop()
		disk := loadOvertaken(t)
		must(disk.Remove(t.Context(), archive.ReportNotes.Of("maths"))) // a disk has none
		must(0, archive.ReportNotes.SetCursor(t.Context(), disk, r.Counter()))
		r.restart(t, func(c *Config) { c.Disk = disk })
		if time.Sleep(time.Minute); membersIn(t, disk) != "cy.poe tutor, ann.lee tutor" {
			t.Errorf("it has %q", membersIn(t, disk))
		}
	})
}

func TestNoWrongClockMakesAPartSeemOvertaken(t *testing.T) {
	now := time.Now().UTC().Truncate(time.Second)
	ahead := room.JobNumber(now.Add(time.Hour).UnixMilli())
	class := aClass(ahead+1, now, "ann")
	jobs := room.Jobs{{Number: ahead, Room: "maths"}, {Number: ahead + 1, Room: "maths", Member: "ben"}}
	if class.after(Erased{Jobs: jobs}).name != class.name {
		t.Error("a part of this release is lost, whose relay's clock was behind")
	}
	earlier := must(decode(class.data))
	earlier.Lasting, jobs[0].Asked = false, room.MillisOf(now.Add(-time.Minute))
	if earlier.after(Erased{Jobs: jobs}) != earlier {
		t.Error("a part of version 0.7 is lost, since the counter was ahead")
	}
}

func TestNoReportOfARoomThatWasClearedComesBackFromABackup(t *testing.T) {
	ctx, a, now := t.Context(), directory(t), time.Now().UTC().Truncate(time.Second)
	stray := func(at time.Time) file {
		p := must(decode(aClass(1, at, "refused").data))
		p.Lesson = 0
		return p.file()
	}
	passes := func(f file) bool {
		filter := must(Filter(ctx, a, f.name[:strings.LastIndex(f.name, "/")+1]))
		left, _, err := filter(f.name, func() ([]byte, error) { return f.data, nil })
		return must(left, err) != ""
	}
	backup := []file{aClass(1, now.Add(-3*time.Hour), "ann"), stray(now.Add(-150 * time.Minute)), aClass(1, now.Add(-2*time.Hour), "ann"), stray(now.Add(-time.Hour))}
	for _, f := range backup {
		must(0, a.Create(ctx, f.name, f.data))
	}
	must(Clear(ctx, a, "maths"))
	for _, f := range backup {
		if passes(f) {
			t.Errorf("%s comes back", f.name)
		}
	}
	// The command's clock may be ahead, so these may be of after it.
	for _, f := range []file{aClass(1, now.Add(-time.Minute), "ben"), stray(now.Add(-time.Minute))} {
		if !passes(f) {
			t.Errorf("%s is lost", f.name)
		}
	}
}
