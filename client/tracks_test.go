package client_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
)

var (
	microphone = client.Stream{Track: client.Microphone}
	large      = client.Stream{Track: client.Camera}
	small      = client.Stream{Track: client.Camera, Encoding: 1}
	screen     = client.Stream{Track: client.Screen}
)

// watcher counts packets by the stream that they name, and by the one that they were written to.
type watcher struct {
	guest
	got map[[2]client.Stream]int
}

func enter(t *testing.T, cluster *harness.Cluster, member string, config client.Config) *watcher {
	t.Helper()
	w := &watcher{got: map[[2]client.Stream]int{}}
	config.URLs = cluster.URLs()
	config.OnPacket = func(p *client.Packet) {
		w.mu.Lock()
		defer w.mu.Unlock()
		written := microphone
		if p.Video {
			written = []client.Stream{large, small, screen}[p.Payload[len(p.Payload)-1]]
		}
		w.got[[2]client.Stream{p.Stream, written}]++
	}
	must(t, func(ctx context.Context) (err error) {
		var token api.Token
		if token, err = cluster.Nodes[0].API().Token(ctx, roomID, member, 0); err == nil {
			config.Token = token.Token
			w.Client, err = client.Join(ctx, config)
		}
		return err
	})
	t.Cleanup(w.Close)
	return w
}

// present publishes a camera in two encodings, and a screen. The large encoding uses up numbers fast.
func present(t *testing.T, cluster *harness.Cluster) *watcher {
	t.Helper()
	a := enter(t, cluster, "a", client.Config{Publish: []client.Source{client.Camera, client.Microphone, client.Screen, client.Camera}})
	go func() {
		for n := uint32(0); a.Status() != client.Closed; n++ {
			for i, stream := range []client.Stream{large, small, screen} {
				_ = a.WriteStream(stream, n*1800, append(keyframe[:10:10], byte(i)))
			}
			for range 30 {
				_ = a.WriteStream(large, n*1800, append(keyframe[:10:10], 0))
			}
			_ = a.WriteAudio(n*960, 127, silence)
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return a
}

// gets waits until, over so many audio packets, exactly these videos come.
func (w *watcher) gets(t *testing.T, what string, audioPackets int, videos map[client.Stream]client.Stream) {
	t.Helper()
	w.await(t, what, func() bool {
		if w.got[[2]client.Stream{microphone, microphone}] < audioPackets {
			return false
		}
		defer clear(w.got)
		came := map[client.Stream]client.Stream{}
		for streams := range w.got {
			came[streams[0]] = streams[1]
		}
		delete(came, microphone)
		return len(w.got) == len(videos)+1 && maps.Equal(came, videos)
	})
}

func TestACameraAndAScreenPlayAtOnceAtTheSizesAskedFor(t *testing.T) {
	cluster := startLesson(t, 3)
	a := present(t, cluster)
	b := enter(t, cluster, "b", client.Config{AllTracks: true})
	view := func(source client.Source, size client.Size) {
		if err := b.SetView("a", source, size); err != nil {
			t.Fatal(err)
		}
	}
	b.gets(t, "the camera alone", 10, map[client.Stream]client.Stream{large: large})
	a.SetTrackState(client.TrackState{Screen: true})
	b.gets(t, "camera and screen", 10, map[client.Stream]client.Stream{large: large, screen: screen})
	view(client.Camera, client.Small)
	b.gets(t, "the small camera", 10, map[client.Stream]client.Stream{small: small, screen: screen})
	view(client.Camera, client.Off)
	b.gets(t, "the screen alone", 10, map[client.Stream]client.Stream{screen: screen})
	// Over 4,000 packets of the large encoding go by, so the relay sends one.
	b.await(t, "a long time off", func() bool { return b.got[[2]client.Stream{microphone, microphone}] > 160 })
	b.await(t, "nothing of the camera", func() bool {
		if len(b.got) != 2 {
			t.Errorf("delivered %v", b.got)
		}
		return true
	})
	view(client.Camera, client.Large)
	b.gets(t, "the camera again", 10, map[client.Stream]client.Stream{large: large, screen: screen})
}

func TestAProgramThatKnowsNoTracksGetsOneVideoAMember(t *testing.T) {
	cluster := startLesson(t, 1)
	a := present(t, cluster)
	b := enter(t, cluster, "b", client.Config{})
	b.gets(t, "the camera", 10, map[client.Stream]client.Stream{large: large})
	a.SetTrackState(client.TrackState{Screen: true})
	b.gets(t, "the screen in its place", 10, map[client.Stream]client.Stream{large: screen})
}
