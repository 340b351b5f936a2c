package room

import "testing"

func TestATakeIsOneLessonsUnbrokenRecording(t *testing.T) {
	var r Room
	lesson := func(started Millis, stays ...Stay) func() {
		return func() { r.Attendance = Attendance{Started: started, Stays: stays} }
	}
	there := func(from Millis) Stay { return Stay{From: from, Until: from, Opened: from} }
	for _, step := range []struct {
		name    string
		at      Millis
		change  func()
		ended   Take
		running Millis
	}{
		{"nobody is there", 5, func() { r.Record = true }, Take{}, 0},
		{"a lesson starts", 10, lesson(10, there(10)), Take{}, 10},
		{"another change", 15, func() {}, Take{}, 10},
		{"a pause", 20, func() { r.Record = false }, Take{Started: 10, Ended: 20}, 0},
		{"it ends, by a slower clock", 19, func() { r.Record = true }, Take{}, 20},
		{"a lesson ends as the next starts", 60, lesson(60, Stay{Until: 40, Final: true}, there(60)), Take{Started: 20, Ended: 40}, 60},
		{"a lesson is found to have ended", 90, lesson(0, Stay{Until: 70, Final: true}), Take{Started: 60, Ended: 70}, 0},
		{"a third starts", 100, lesson(100, there(100)), Take{}, 100},
		{"the room is deleted", 110, r.Close, Take{Started: 100, Ended: 110}, 0},
	} {
		before := r.Clone()
		step.change()
		if ended := r.TrackTake(&before, step.at.Time()); ended != step.ended || r.Take.Running() != step.running {
			t.Errorf("%s: %v ended, and the room has %v", step.name, ended, r.Take)
		}
	}
}

func TestATakeKnowsTheEndOfTheLastThatCouldHaveBeenRecorded(t *testing.T) {
	r := Room{Attendance: Attendance{Started: 1, Stays: []Stay{{From: 1, Until: 1, Opened: 1}}}}
	for _, at := range []Millis{1000, 5000, 9000, 9100, 20_000} {
		before := r.Clone()
		r.Record = !r.Record
		r.TrackTake(&before, at.Time())
	}
	if r.Take != (Take{Started: 20_000, After: 5000}) {
		t.Errorf("got %+v", r.Take)
	}
}
