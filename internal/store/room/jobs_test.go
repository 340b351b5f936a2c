package room

import (
	"strings"
	"testing"
)

func TestAJobVoidsOnlyWhatCameBeforeItInItsScope(t *testing.T) {
	whole, lesson := Job{Number: 10, Room: "maths"}, Job{Number: 10, Room: "maths", Lesson: 77}
	for file, want := range map[Stamp][2]bool{
		{"maths", 77, 9, 1}: {true, true}, {"maths", 77, 10, 1}: {}, {"maths", 78, 9, 1}: {true, false}, {"maths", 0, 0, 1}: {true, false}, {"physics", 77, 9, 1}: {},
	} {
		if got := [2]bool{whole.Voids(file), lesson.Voids(file)}; got != want {
			t.Errorf("%+v: %v, want %v", file, got, want)
		}
	}
}

func TestAnAliasedJobTakesItsMemberWithoutNamingThem(t *testing.T) {
	j := Job{Room: "maths", Member: "ann.lee"}.Aliased()
	if strings.Contains(j.Member, "ann") || !j.Takes("ann.lee") || j.Takes("ann") || j.Aliased() != j {
		t.Errorf("%+v", j)
	}
}
