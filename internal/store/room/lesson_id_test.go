package room

import "testing"

func TestALessonsIDHasOneSpelling(t *testing.T) {
	for _, want := range []LessonID{{"algebra", 1799550000000}, {"oak:year-7:12", 1}} {
		if got, err := ParseLessonID("lesson", want.String()); got != want || err != nil {
			t.Errorf("%s is read as %v, with error %v", want, got, err)
		}
	}
	for _, text := range []string{"", "algebra", "12", ":12", "algebra:", "algebra:0", "algebra:-1", "algebra:+1", "algebra:01", "a/b:1", "a:99999999999999999999"} {
		if got, err := ParseLessonID("lesson", text); err == nil {
			t.Errorf("%q is read as %v", text, got)
		}
	}
}
