package recording

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// The archive's path is a link, so that the nodes come to have the new volume as they would after a mount.
func TestATakeThatRunsThroughAMoveIsWholeInTheNewArchiveWhenItIsAnnounced(t *testing.T) {
	ready, receiver := receiveReady(t)
	ctx, from, to, path := t.Context(), t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "archive")
	check(t, os.Symlink(from, path))
	cluster := harnesstest.Start(t, 1, "--shards=1", "--archive", path, "--webhook-url", receiver.URL)
	node := cluster.Nodes[0].API()
	t.Cleanup(must(cluster.StartRecorder()).Stop)
	must(node.PutRoom(ctx, "maths", api.RoomChange{Members: []api.Member{{ID: "ann"}}, Record: new(true)}))
	ann := must(client.Join(ctx, client.Config{URLs: cluster.URLs(), Token: must(node.Token(ctx, "maths", "ann", 0)).Token, Audio: true}))
	t.Cleanup(ann.Close)
	go func() {
		for began := time.Now(); wait.Sleep(ctx, 20*time.Millisecond); {
			_ = ann.WriteAudio(uint32(time.Since(began).Milliseconds()/20*960), 30, silences[0])
		}
	}()
	segmentsIn := func(dir string) int {
		return len(must(filepath.Glob(dir + "/rooms/maths/recordings/*/ann/microphone/*.webm")))
	}
	await(t, "some sound", func() bool { return segmentsIn(from) > 0 })

	move := exec.CommandContext(ctx, harnesstest.Binary(t), "archive", "move", from, to, "--url", strings.Join(cluster.URLs(), ","), "--keys", cluster.Keys.Dir, "--api-key=")
	if output, err := move.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	left := segmentsIn(from)
	time.Sleep(flushEvery)
	check(t, os.Remove(path))
	check(t, os.Symlink(to, path))
	await(t, "sound in the new archive", func() bool { return segmentsIn(to) > left })
	check(t, node.DeleteRoom(ctx, "maths"))

	await(t, "the event", func() bool { return len(ready) > 0 })
	all, event := must(ReadManifest(ctx, must(archive.Open(to)), "maths")).Recordings, <-ready
	if len(all) != 1 || all[0].Lesson != event.Lesson || event.Missing != nil || segmentsIn(from) != left {
		t.Fatalf("%+v announced %+v, and the former archive went from %d segments to %d", event, all, left, segmentsIn(from))
	}
	for i, segment := range all[0].Tracks[0].Segments {
		if segment.number != i {
			t.Fatalf("a segment is missing before %+v", segment)
		}
	}
}

func TestARepeatedMoveBringsBackNoSoundThatWasErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, from, to := t.Context(), t.TempDir(), t.TempDir()
		former, present := must(archive.Open(from)), must(archive.Open(to))
		speak(t, former, "ann", 0, 0, 0, 1000)
		speak(t, former, "ben", 0, 0, 1000, 2000)
		speak(t, former, "cy", 60_000, 60_000, 60_000, 61_000)
		for _, started := range []int64{0, 60_000} {
			check(t, former.Create(ctx, videosOf(room.LessonID{Room: roomID, Started: room.MillisOf(at(started))})+"0-a/piece", nil))
		}
		check(t, former.Create(ctx, videosOf(room.LessonID{Room: "other", Started: 1})+"0-a/piece", nil))
		check(t, os.WriteFile(filepath.Join(from, ".brightrelay-archive-1"), nil, 0o600))
		move := archive.Move{Names: []room.ArchiveName{{Kind: room.RecordingsArchive, ID: "1"}}, Filters: []archive.FilterOf{Filter}, Switched: func(room.HolderKind) {}, Progress: func(archive.Copied) {}}
		move.Hold = func(room.Holder) error { return nil }
		move.Forget = func(string) error { return nil }
		move.Rename = func(_ string, next room.ArchiveName) error { move.Names[0] = next; return nil }
		must(move.Copy(ctx, from, to))
		check(t, Apply(ctx, present, room.Job{Number: 1, Room: roomID, Member: "ann"}))
		check(t, Apply(ctx, present, room.Job{Number: 2, Room: roomID, Lesson: room.MillisOf(at(60_000))}))
		must(move.Copy(ctx, from, to))
		if sound := must(filepath.Glob(to + "/rooms/*/recordings/*/*/*/*.webm")); len(sound) != 1 || !strings.Contains(sound[0], "/ben/") {
			t.Errorf("it has %q", sound)
		}
		for _, f := range must(present.Files(ctx, archive.Rooms)) {
			if strings.Contains(string(must(present.Read(ctx, f.Name))), `"ann"`) {
				t.Errorf("%s names her", f.Name)
			}
		}
		if videos := must(filepath.Glob(to + "/rooms/*/videos/*/*/*")); len(videos) != 1 || !strings.Contains(videos[0], "/other/") {
			t.Errorf("it has %q", videos)
		}
	})
}
