package recording

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// teach records a lesson of 2 s in which Ann beeps throughout, and Ben is silent and there for the second half.
func teach(t *testing.T, a archive.Archive) room.LessonID {
	archivetest.Need(t, "ffmpeg")
	ann, ben := as(room.Student, sending("ann", track.Microphone)), as(room.Student, sending("ben", track.Microphone))
	s := newScriptOf(t, a, noon.UnixMilli(), noon.UnixMilli(), 1, 0, ann)
	s.send("ann", track.Microphone, track.Opus, 0, 20, false, encodeSound(t, "aevalsrc='0.5*sin(6000*t)':d=2")[:100])
	s.roster(1000, ann, ben)
	s.sound("ben", 1000, 2000, false)
	s.finish(2000)
	return room.LessonID{Room: roomID, Started: room.MillisOf(noon)}
}

func TestALinkPlaysOneChildInRangesUntilAnErasure(t *testing.T) {
	ctx, dir, free := t.Context(), t.TempDir(), must(harness.ReservePort())
	a := must(archive.Open(dir))
	lesson := teach(t, a).String()
	cluster := harnesstest.Start(t, 1, "--shards=1", "--archive", dir, "--link-url", "http://"+free.String()+"/videos/")
	t.Cleanup(must(cluster.StartRecorder("--link-listen", free.String())).Stop)
	backend := must(client.NewAPI(client.APIConfig{URLs: cluster.URLs(), Key: cluster.Keys.RecordingsKeys[0]}))
	linkFor := func(member *string, want apiclient.LinkState) (link client.Link) {
		t.Helper()
		await(t, "the link", func() bool {
			time.Sleep(100 * time.Millisecond)
			link = must(backend.Link(ctx, lesson, client.LinkRequest{Member: member}))
			return link.State != apiclient.LinkPreparing
		})
		if link.State != want {
			t.Fatalf("got %+v, want %s", link, want)
		}
		return link
	}
	get := func(link client.Link, part string, status int) (body []byte, file string) {
		t.Helper()
		request := must(http.NewRequestWithContext(ctx, http.MethodGet, link.URL, nil))
		request.Header.Set("Range", part)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		defer response.Body.Close()
		if body, file = must(io.ReadAll(response.Body)), filepath.Join(t.TempDir(), "got.mp4"); response.StatusCode != status {
			t.Fatalf("got %s: %.100s", response.Status, body)
		}
		check(t, os.WriteFile(file, body, 0o600))
		return body, file
	}
	whole, bens := linkFor(nil, apiclient.LinkReady), linkFor(new("ben"), apiclient.LinkReady)
	linkFor(new("cy"), apiclient.LinkNone)
	all, file := get(whole, "", http.StatusOK)
	wantSound(t, file, "beep", 0)
	_, file = get(bens, "", http.StatusOK)
	wantSound(t, file, "quiet", 0)
	if part, _ := get(whole, "bytes=100-199", http.StatusPartialContent); !bytes.Equal(part, all[100:200]) {
		t.Errorf("a range gave %x", part)
	}

	get(whole, "bytes=0-0,-1,0-0,-1", http.StatusOK)

	// A note stands for an erasure that the cluster no longer keeps.
	check(t, archive.RecordingNotes.Apply(ctx, a, room.Job{Number: room.MaxJobNumber, Room: roomID, Member: "cy"}, func() error { return nil }))
	get(whole, "bytes=100-199", http.StatusNotFound)
	must(a.Remove(ctx, archive.RecordingNotes.Of(roomID)))

	node := cluster.Nodes[0].API()
	erasure := must(node.Erase(ctx, apiclient.ErasureRequest{Room: new(roomID), Member: new("ann")}))
	get(whole, "", http.StatusNotFound)
	await(t, "the erasure", func() bool { return must(node.Erasure(ctx, erasure.ID)).State == "done" })
	if left := must(a.Files(ctx, videosFolder(roomID))); left != nil {
		t.Errorf("the erasure left %v", left)
	}
	_, file = get(linkFor(nil, apiclient.LinkReady), "", http.StatusOK)
	wantSound(t, file, "quiet", 0)

	if must(Expire(ctx, a, at(1))); must(a.Files(ctx, archive.Rooms)) != nil {
		t.Errorf("an expiry left %v", must(a.Files(ctx, archive.Rooms)))
	}
	linkFor(nil, apiclient.LinkNone)
}

func TestAVideoIsReadAcrossItsPieces(t *testing.T) {
	for _, size := range []int{pieceBytes, 2*pieceBytes + 7} {
		a, v, data := newArchive(t), video{folder: "rooms/a/videos/1/0-a/"}, make([]byte, size)
		must(rand.Read(data))
		check(t, v.store(t.Context(), a, bytes.NewReader(data)))
		file := must(v.open(t.Context(), a))
		if got := must(io.ReadAll(io.NewSectionReader(file, 5, file.Bytes-5))); !bytes.Equal(got, data[5:]) {
			t.Errorf("of %d bytes it gave %d, or others", size, len(got))
		}
	}
}

var quiet = slog.New(slog.DiscardHandler)

// interrupted calls something before its first write of a video's piece.
type interrupted struct {
	archive.Archive
	before func()
}

func (i *interrupted) Create(ctx context.Context, name string, data []byte) error {
	if before := i.before; before != nil && len(data) > 0 {
		i.before = nil
		before()
	}
	return i.Archive.Create(ctx, name, data)
}

func TestAVideoIsMadeByOneRecorderAndOutlastsNoErasureThatOvertakesIt(t *testing.T) {
	ctx, a := t.Context(), newArchive(t)
	v := must(findVideo(ctx, a, teach(t, a), ""))
	first := &interrupted{a, func() {
		check(t, newStudio(a, "no-such-ffmpeg", t.TempDir(), quiet).make(ctx, v)) // it does not try
		check(t, Apply(ctx, a, room.Job{Number: 1, Room: roomID, Member: "ann"}))
	}}
	check(t, newStudio(first, "ffmpeg", t.TempDir(), quiet).make(ctx, v))
	if left := must(a.Files(ctx, videosFolder(roomID))); left != nil || first.before != nil {
		t.Errorf("it left %v", left)
	}
}
