package recording

import (
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// distantBucket has each request take as long as Amazon's do in their own region, and counts them.
func distantBucket(b *testing.B, requests *atomic.Int64) (near archive.Archive) {
	archivetest.Start(b, "lessons")
	near, proxy := must(archive.Open("s3://lessons")), httputil.NewSingleHostReverseProxy(must(url.Parse(os.Getenv("AWS_ENDPOINT_URL"))))
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		time.Sleep(25 * time.Millisecond)
		proxy.ServeHTTP(w, r)
	}))
	b.Cleanup(far.Close)
	b.Setenv("AWS_ENDPOINT_URL", far.URL)
	return near
}

// fillTerm stores a room's lessons of 50 minutes, with a video of the last, and a hundred other rooms for each.
func fillTerm(b *testing.B, a archive.Archive, lessons int64) (last room.LessonID) {
	const length, videoBytes = 3000_000, 200 << 20
	made := &memory{files: map[string][]byte{}}
	for day := range lessons {
		from := time.Now().AddDate(0, 0, int(day-lessons)-2).Sub(noon).Milliseconds()
		s := fillLesson(b, made, from, length)
		last = room.LessonID{Room: roomID, Started: room.MillisOf(at(from))}
		for other := range 100 {
			made.files[strings.Replace(s.folder, archive.RoomFolder(roomID), archive.RoomFolder(fmt.Sprint("room", day, "-", other)), 1)+"000001.json"] = []byte("{}")
		}
	}
	check(b, must(findVideo(b.Context(), made, last, "")).store(b.Context(), made, io.LimitReader(rand.Reader, videoBytes)))
	var writes errgroup.Group
	writes.SetLimit(readers)
	for _, name := range slices.Sorted(maps.Keys(made.files)) {
		writes.Go(func() error { return a.Create(b.Context(), name, made.files[name]) })
	}
	check(b, writes.Wait())
	return last
}

// BenchmarkCommands times what users do with recordings, through the command and a link. Run it with -benchtime 1x, since it ends by erasing.
func BenchmarkCommands(b *testing.B) {
	for _, place := range []string{"directory", "bucket"} {
		for _, lessons := range []int64{1, 10} {
			b.Run(fmt.Sprint(place, "/lessons=", lessons), func(b *testing.B) {
				var requests atomic.Int64
				location := b.TempDir()
				a := must(archive.Open(location))
				if place == "bucket" {
					location, a = "s3://lessons", distantBucket(b, &requests)
				}
				last, free := fillTerm(b, a, lessons), must(harness.ReservePort())
				cluster := harnesstest.Start(b, 1, "--shards=1", "--archive", location, "--link-url", "http://"+free.String())
				timed := func(name string, do func()) {
					requests.Store(0)
					began := time.Now()
					do()
					b.ReportMetric(time.Since(began).Seconds(), "s/"+name)
					b.ReportMetric(float64(requests.Load()), "requests/"+name)
				}
				command := func(name string, args ...string) {
					timed(name, func() {
						must(cluster.Command(b.Context(), slices.Concat([]string{"recordings"}, args, []string{"--archive", location})...))
					})
				}
				command("list-rooms", "list")
				command("list-room", "list", roomID)
				command("list-last", "list", roomID, "--last")
				command("manifest", "manifest", roomID)

				recorder := must(cluster.StartRecorder("--link-listen", free.String()))
				backend, link := must(client.NewAPI(client.APIConfig{URLs: cluster.URLs(), Key: cluster.Keys.RecordingsKeys[0]})), client.Link{}
				ask := func() bool {
					link, _ = backend.Link(b.Context(), last.String(), client.LinkRequest{})
					return link.State == "ready"
				}
				await(b, "the link", ask)
				timed("link", func() { ask() })
				for name, part := range map[string]string{"link-seek": "bytes=100000000-100500000", "link-download": ""} {
					timed(name, func() {
						request := must(http.NewRequestWithContext(b.Context(), http.MethodGet, link.URL, nil))
						request.Header.Set("Range", part)
						response, err := http.DefaultClient.Do(request)
						check(b, err)
						defer response.Body.Close()
						if n := must(io.Copy(io.Discard, response.Body)); n < 500_000 {
							b.Fatalf("%s gave %d bytes", response.Status, n)
						}
					})
				}
				recorder.Stop()

				command("erase-member", "erase", roomID, "--member", "bob", "--wait=5m")
				command("expire", "expire", "--keep-days=1")
			})
		}
	}
}
