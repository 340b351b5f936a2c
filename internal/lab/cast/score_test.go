package cast_test

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
)

func group(late int64, join time.Duration, resent uint64) *cast.Group {
	return &cast.Group{Bytes: check.Bytes{Media: 1000, Resent: resent}, Tally: standin.Tally{
		Viewers: []standin.Counts{{Frames: standin.Share{Bad: late, All: 100}, VideoBytes: 125_000, Watched: time.Second}},
		Joins:   []time.Duration{join}, KeyframeRequests: 2, Published: 30 * time.Second,
		FrameDelay: standin.Histogram{40: 99, 300: 1},
	}}
}

func TestScoresFromElsewhereMergeIntoTheFiguresOfAllTheirRooms(t *testing.T) {
	var merged cast.Score
	for _, part := range []cast.Score{
		{Rooms: map[string]*cast.Group{"a": group(0, time.Second, 100), "b": group(10, 0, 0)}},
		{Rooms: map[string]*cast.Group{"a": group(50, 2*time.Second, 300)}},
	} {
		sent, err := json.Marshal(part)
		if err != nil {
			t.Fatal(err)
		}
		var received cast.Score
		if err := json.Unmarshal(sent, &received); err != nil {
			t.Fatal(err)
		}
		merged.Merge(&received)
	}
	var r report.Report
	merged.Fill(&r)
	want := report.Calls{
		LateFrames: 0.25, LateFramesWorst: 0.5, FrameDelayP50MS: 40, FrameDelayP99MS: 40, ResentRatio: 0.2,
		VideoKbps: 1000, Fairness: 1, KeyframesPerMin: 4, JoinP99MS: 2000,
	}
	if !reflect.DeepEqual(r.Rooms["a"], want) || r.Total.LateFrames != 0.2 {
		t.Errorf("a: %+v\ntotal: %+v", r.Rooms["a"], r.Total)
	}
}

func TestPersonWhoNeverGetsInIsAFailedJoinWithLateFrames(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 5s\nrooms: [{name: pair, people: [{count: 2}]}]"))
	if err != nil {
		t.Fatal(err)
	}
	lesson := cast.NewLesson(s, s.Lessons()[0])
	lesson.Room.Measure(standin.Span{From: 3 * time.Second, To: 8 * time.Second})
	for _, p := range lesson.Standins {
		p.Join(time.Second)
	}
	lesson.Standins[0].Connect(nil)
	for now := time.Second; now < 9*time.Second; now += 10 * time.Millisecond {
		for _, p := range lesson.Standins {
			p.Tick(now)
		}
	}
	var r report.Report
	lesson.Finish(9*time.Second, cast.Checked{}).Fill(&r)
	if r.Total.FailedJoins != 1 || r.Total.LateFrames != 1 || r.Total.LateAudio != 1 {
		t.Errorf("%+v", r.Total)
	}
}
