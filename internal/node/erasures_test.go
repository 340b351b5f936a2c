package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAMemberAndThenALessonAreErasedFromARealClustersReportAndRecording(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := harnesstest.Start(t, 1, "--shards", "1", "--archive", dir)
	backend, a := must(client.NewAPI(client.APIConfig{URLs: c.URLs(), Key: c.Keys.APIKeys[0]})), must(archive.Open(dir))
	t.Cleanup(must(c.StartRecorder()).Stop)
	tokens := makeRoom(t, c.Nodes[0].API(), "maths", "ann", "bob")
	must(backend.PutRoom(t.Context(), "maths", client.RoomChange{Record: new(true)}))
	for _, token := range tokens {
		t.Cleanup(must(client.Join(t.Context(), client.Config{URLs: c.URLs(), Token: token, Audio: true})).Close)
	}
	var lesson string
	eventually(t, "begin the lesson", func(ctx context.Context) error {
		attendance, err := backend.Attendance(ctx, "maths")
		if len(attendance.Members) == 0 {
			return fmt.Errorf("nobody is there: %w", err)
		}
		lesson = attendance.Members[0].Stays[0].Lesson
		return nil
	})
	has := func(ctx context.Context, want ...string) error {
		var reported, recorded []string
		report, _ := backend.LessonReport(ctx, lesson)
		for _, m := range report.Members {
			reported = append(reported, m.ID)
		}
		manifest, err := recording.ReadManifest(ctx, a, "maths")
		for _, r := range manifest.Recordings {
			for _, track := range r.Tracks {
				recorded = append(recorded, track.Member)
			}
		}
		if err != nil || !slices.Equal(reported, want) || !slices.Equal(slices.Compact(recorded), want) {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("the report has %q, and the recording %q (error %w)", reported, recorded, err)
		}
		return nil
	}
	eventually(t, "report and record both", func(ctx context.Context) error { return has(ctx, "ann", "bob") })
	must(0, backend.DeleteRoom(t.Context(), "maths"))
	other := room.LessonID{Room: "maths", Started: room.MillisOf(time.Now().Add(time.Hour))}.String()
	for _, step := range []struct {
		request client.ErasureRequest
		left    []string
	}{
		{client.ErasureRequest{Lesson: &other}, []string{"ann", "bob"}},
		{client.ErasureRequest{Room: new("maths"), Member: new("ann")}, []string{"bob"}},
		{client.ErasureRequest{Lesson: &lesson}, nil},
	} {
		id := must(backend.Erase(t.Context(), step.request)).ID
		eventually(t, "finish the erasure", func(ctx context.Context) error { return must(backend.Erasure(ctx, id)).Unfinished() })
		must(0, has(t.Context(), step.left...))
	}
}
