package recording

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// moveOf is for a cluster whose recordings are in a directory.
func moveOf(t *testing.T, dir string) archive.Move {
	check(t, os.WriteFile(filepath.Join(dir, ".brightrelay-archive-1"), nil, 0o600))
	names := []room.ArchiveName{{Kind: room.RecordingsArchive, ID: "1", Location: dir}}
	return archive.Move{
		Names: names, Filters: []archive.FilterOf{Filter}, Switched: func(room.HolderKind) {}, Progress: func(archive.Copied) {},
		Sweeps: map[room.HolderKind]func(context.Context, archive.Archive, string) error{room.RecordingsArchive: SweepRoom},
		Hold:   func(room.Holder) error { return nil },
		Forget: func(string) error { return nil },
		Rename: func(_ string, next room.ArchiveName) error { names[0] = next; return nil },
	}
}

func TestClearingABackupTakesNothingFromThePresentArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(3600_000)))
		ctx, dir, backupDir := t.Context(), t.TempDir(), t.TempDir()
		present, backup, move := must(archive.Open(dir)), must(archive.Open(backupDir)), moveOf(t, dir)
		speak(t, present, "ben", 0, 0, 0, 1000)
		check(t, os.CopyFS(backupDir, os.DirFS(dir)))
		check(t, backup.Create(ctx, ".brightrelay-archive", nil))
		must(Clear(ctx, backup, roomID))
		speak(t, backup, "void", 0, 0, 2000, 3000)
		must(move.Copy(ctx, backupDir, dir))
		check(t, Sweep(ctx, present))
		if left := speakersIn(dir); !slices.Equal(left, []string{"ben"}) {
			t.Errorf("it has the sound of %q", left)
		}
	})
}

func TestClearingTheArchiveWhileItMovesTakesWhatHasBeenCopied(t *testing.T) {
	for _, seeded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(at(3600_000)))
			ctx, from, to := t.Context(), t.TempDir(), t.TempDir()
			former, move := must(archive.Open(from)), moveOf(t, from)
			speak(t, former, "ann", 0, 0, 0, 1000)
			if seeded {
				check(t, os.CopyFS(to, os.DirFS(from)))
			}
			check(t, former.Create(ctx, ".brightrelay-archive", nil))
			move.Switched = func(room.HolderKind) { must(Clear(ctx, former, roomID)) }
			must(move.Copy(ctx, from, to))
			if left := speakersIn(to); left != nil {
				t.Errorf("seeded by hand: %t. It has the sound of %q", seeded, left)
			}
		})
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
		move := moveOf(t, from)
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
