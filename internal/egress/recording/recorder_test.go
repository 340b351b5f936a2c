package recording

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/track"
)

const patience = time.Minute

func TestMain(m *testing.M) {
	if os.Getenv("RECORDING_TEST_CHILD") != "" {
		recordAll()
		return
	}
	harnesstest.Main(m)
}

// lesson makes a room in which ann and bob publish, and returns a recorder's Config for it.
func lesson(t testing.TB, cluster *harness.Cluster, room string, video []frame, sound []byte) Config {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	node := cluster.Nodes[0].API()
	check(t, api.Retry(ctx, func() error {
		_, err := node.PutRoom(ctx, room, api.RoomChange{Members: []api.Member{{ID: "ann"}, {ID: "bob"}, {ID: "recorder"}}})
		return err
	}))
	for _, member := range []string{"ann", "bob"} {
		restart := make(chan bool, 1)
		publisher := must(client.Join(ctx, client.Config{
			URLs: cluster.URLs(), Token: must(node.Token(ctx, room, member, 0)).Token, Audio: true, Video: true,
			OnKeyframeNeeded: func() {
				select {
				case restart <- true:
				default:
				}
			},
		}))
		t.Cleanup(publisher.Leave)
		go func() {
			for began, sounds, pictures, next := time.Now(), 0, 0, 0; publisher.Status() != client.Closed; time.Sleep(20 * time.Millisecond) {
				for ; sounds < int(time.Since(began).Seconds()*50); sounds++ {
					_ = publisher.WriteAudio(uint32(sounds*960), 30, sound)
				}
				for ; pictures < int(time.Since(began).Seconds()*30); pictures, next = pictures+1, next+1 {
					if len(restart) > 0 && <-restart {
						next = 0
					}
					publisher.WriteVideo(uint32(pictures*3000), video[next%len(video)].data)
				}
			}
		}()
	}
	return Config{Room: room, URLs: cluster.URLs(), Token: must(node.Token(ctx, room, "recorder", 0)).Token}
}

func await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestALessonIsRecordedToABucketThatHangsForAWhile(t *testing.T) {
	archivetest.Need(t, "ffmpeg")
	server := archivetest.Start(t, "lessons")
	a := must(archive.Open("s3://lessons"))
	cluster := harnesstest.Start(t, 1, "--shards=1")
	config := lesson(t, cluster, roomID, encodeVideo(t, track.VP8, "color=white:s=160x90:r=30:d=5"), silences[0])
	config.Spool, config.Told = must(archive.NewSpool(a, t.TempDir(), 1<<20, nil)), func(p client.Person) bool { return p.Member == "ann" }
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { config.Spool.Run(t.Context()) })
	ended := make(chan error, 1)
	var stats Stats
	go func() {
		var err error
		stats, err = Record(t.Context(), config)
		ended <- err
	}()

	await(t, "the first files", func() bool { return len(recordings(a)) > 0 })
	check(t, server.Process.Signal(syscall.SIGSTOP))
	await(t, "files in the spool", func() bool { return config.Spool.Bytes() > 0 })
	check(t, api.Retry(t.Context(), func() error { return cluster.Nodes[0].API().DeleteRoom(t.Context(), roomID) }))
	if refusal, ok := errors.AsType[*client.Error](<-ended); !ok || refusal.Code != client.CodeNoRoom || stats.FilesLost != 0 || stats.FramesNotTold == 0 {
		t.Errorf("it ended with %v and %+v", refusal, stats)
	}
	check(t, server.Process.Signal(syscall.SIGCONT))
	await(t, "the spool to empty", func() bool { return config.Spool.Bytes() == 0 })

	r := recordings(a)[0]
	if files := must(a.Files(t.Context(), archive.Rooms)); len(r.Tracks) != 2 || len(files) != int(stats.Files) || strings.Contains(fmt.Sprint(files), "bob") {
		t.Fatalf("of %+v, the bucket has %v", stats, files)
	}
	for _, each := range r.Tracks {
		if len(each.Segments) < 3 || slices.ContainsFunc(each.Gaps, func(g Gap) bool { return g.Cause == NoFile }) {
			t.Errorf("got %+v", each)
		}
	}
	file := filepath.Join(t.TempDir(), "lesson.mp4")
	check(t, exporter(t, a).Export(t.Context(), r.Whole(), file))
	if last := ffmpeg(t, "-frames:v 1 -vf scale=1:1 -pix_fmt gray -f rawvideo", "-ss", "3", "-i", file); len(last) != 1 || last[0] < 200 {
		t.Errorf("the picture from the time of the outage is %v", last)
	}
}

var (
	lessons = flag.Int("lessons", 100, "for BenchmarkLessonsOfTwo")
	core    = flag.String("core", "0", "the processor that its recorder gets")
	toS3    = flag.Bool("s3", false, "it records to a bucket, and not a directory")
	hang    = flag.Duration("hang", 0, "that bucket hangs for so long, from a third of the way on")
)

const recordFor = 30 * time.Second

type ticket struct {
	Room, Token string
	URLs        []string
}

type load struct {
	Archive, Spool string
	Lessons        []ticket
}

// BenchmarkLessonsOfTwo records lessons at 1.5 Mbit/s a camera and 64 kbit/s a microphone, in a process on one core. Its joins count.
// Run it with -benchtime 1x, under a taskset that leaves that core out.
func BenchmarkLessonsOfTwo(b *testing.B) {
	work := load{Archive: b.TempDir(), Spool: b.TempDir()}
	var server *archivetest.Server
	if *toS3 {
		server = archivetest.Start(b, "lessons")
		work.Archive = "s3://lessons"
	}
	cluster := harnesstest.Start(b, 3, "--shards=1", "--capacity=5000")
	video := slices.Repeat([]frame{{data: append(slices.Clone(delta), make([]byte, 6250)...)}}, 9000)
	video[0].data = append(slices.Clone(keyframe), make([]byte, 30_000)...)
	for i := range *lessons {
		config := lesson(b, cluster, fmt.Sprint("room", i), video, append(slices.Clone(silences[0]), make([]byte, 157)...))
		work.Lessons = append(work.Lessons, ticket{config.Room, config.Token, config.URLs})
	}
	for b.Loop() {
		child := exec.Command("taskset", "-c", *core, os.Args[0])
		child.Env, child.Stdin, child.Stderr = append(os.Environ(), "RECORDING_TEST_CHILD=1"), bytes.NewReader(must(json.Marshal(work))), os.Stderr
		if server != nil && *hang > 0 {
			time.AfterFunc(recordFor/3, func() { _ = server.Process.Signal(syscall.SIGSTOP) })
			time.AfterFunc(recordFor/3+*hang, func() { _ = server.Process.Signal(syscall.SIGCONT) })
		}
		check(b, child.Run())
		b.ReportMetric(100*(child.ProcessState.UserTime()+child.ProcessState.SystemTime()).Seconds()/recordFor.Seconds(), "%core")
		b.ReportMetric(float64(child.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/1024, "MB")
	}
	var recordedMS int64
	gaps := map[Cause]int64{}
	for _, config := range work.Lessons {
		for _, each := range must(ReadManifest(b.Context(), must(archive.Open(work.Archive)), config.Room)).Recordings[0].Tracks {
			for _, s := range each.Segments {
				recordedMS += s.Until - s.From
			}
			for _, gap := range each.Gaps {
				if gap.From > 0 && gap.Until < each.Segments[len(each.Segments)-1].From {
					gaps[gap.Cause] += gap.Until - gap.From
				}
			}
		}
	}
	b.ReportMetric(100*float64(recordedMS)/float64(4*int64(*lessons)*recordFor.Milliseconds()), "%recorded")
	for cause, ms := range gaps {
		b.ReportMetric(float64(ms), "gap-ms/"+string(cause))
	}
}

func recordAll() {
	var work load
	must(0, json.NewDecoder(os.Stdin).Decode(&work))
	if path := os.Getenv("RECORDING_TEST_PROFILE"); path != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(path))))
		defer pprof.StopCPUProfile()
	}
	spool := must(archive.NewSpool(must(archive.Open(work.Archive)), work.Spool, 1<<32, slog.Default()))
	go spool.Run(context.Background())
	var all errgroup.Group
	for _, each := range work.Lessons {
		config := Config{Room: each.Room, Token: each.Token, URLs: each.URLs, Spool: spool, Told: func(client.Person) bool { return true }, Log: slog.Default()}
		all.Go(func() error {
			ctx, cancel := context.WithTimeout(context.Background(), recordFor)
			defer cancel()
			_, err := Record(ctx, config)
			return err
		})
		time.Sleep(flushEvery / time.Duration(len(work.Lessons)))
	}
	for must(0, all.Wait()); spool.Bytes() > 0; {
		time.Sleep(100 * time.Millisecond)
	}
}
