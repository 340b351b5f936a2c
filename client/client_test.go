package client_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/transport"
)

func TestMain(m *testing.M) { harnesstest.Main(m) }

// patience is for a slow and busy machine. No test waits that long when it passes.
const patience = time.Minute

const roomID = "algebra"

var (
	keyframe = append([]byte{0x10, 0x20, 0, 0x9d, 0x01, 0x2a}, bytes.Repeat([]byte("picture "), 400)...)
	silence  = []byte{0xf8, 0xff, 0xfe}
)

func must(t *testing.T, call func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := api.Retry(ctx, func() error { return call(ctx) }); err != nil {
		t.Fatal(err)
	}
}

func startLesson(t *testing.T, nodes int) *harness.Cluster {
	t.Helper()
	t.Parallel()
	cluster := harnesstest.Start(t, nodes, "--shards=1")
	must(t, func(ctx context.Context) error {
		_, err := cluster.Nodes[0].API().PutRoom(ctx, roomID, api.RoomChange{Members: []api.Member{{ID: "a", Name: "A"}, {ID: "b", Name: "B"}}})
		return err
	})
	return cluster
}

// guest is a client, and what its callbacks were told.
type guest struct {
	*client.Client
	mu       sync.Mutex
	people   []client.Person
	relay    string
	frame    []byte
	frames   int // that equal keyframe, through the present relay
	audio    int
	statuses []client.Status
	messages []client.Message
	// cutFromOwner silences each path on which it has published by then.
	cutFromOwner atomic.Bool
	// Of all its paths so far, the first deafened send nothing.
	paths, deafened atomic.Int32
}

type cuttable struct {
	client.Path
	cut       *atomic.Bool
	published bool
	deafened  func() bool
}

func (p *cuttable) Send(datagram []byte) {
	if p.deafened() {
		return
	}
	if !p.cut.Load() {
		p.published = p.published || transport.Classify(datagram) == transport.RTP
	} else if p.published {
		return
	}
	p.Path.Send(datagram)
}

func join(t *testing.T, cluster *harness.Cluster, member string, publishes bool) *guest {
	t.Helper()
	return joinAs(t, cluster, member, publishes, clienthooks.Conduct{})
}

func joinAs(t *testing.T, cluster *harness.Cluster, member string, publishes bool, conduct clienthooks.Conduct) *guest {
	t.Helper()
	var token api.Token
	must(t, func(ctx context.Context) (err error) {
		token, err = cluster.Nodes[0].API().Token(ctx, roomID, member, 0)
		return err
	})
	g := &guest{}
	locked := func(change func()) {
		g.mu.Lock()
		defer g.mu.Unlock()
		change()
	}
	must(t, func(ctx context.Context) (err error) {
		g.Client, err = client.JoinAs(ctx, client.Config{
			URLs: cluster.URLs(), Token: token.Token, Audio: publishes, Video: publishes,
			OnPeople:  func(people []client.Person) { locked(func() { g.people = people }) },
			OnStatus:  func(status client.Status) { locked(func() { g.statuses = append(g.statuses, status) }) },
			OnRelay:   func(relay string, _ uint64) { locked(func() { g.relay, g.frames = relay, 0 }) },
			OnPacket:  func(p *client.Packet) { locked(func() { g.take(p) }) },
			OnMessage: func(m client.Message) { locked(func() { g.messages = append(g.messages, m) }) },
		}, conduct, func(path client.Path) client.Path {
			number := g.paths.Add(1)
			return &cuttable{Path: path, cut: &g.cutFromOwner, deafened: func() bool { return number <= g.deafened.Load() }}
		})
		return err
	})
	t.Cleanup(g.Close)
	if publishes {
		go g.publish()
	}
	return g
}

func (g *guest) publish() {
	const every = 50 * time.Millisecond
	for n := uint32(0); g.Status() != client.Closed; n++ {
		g.WriteVideo(n*4500, keyframe)
		_ = g.WriteAudio(n*2400, 127, silence)
		time.Sleep(every)
	}
}

func (g *guest) take(p *client.Packet) {
	if !p.Video {
		if p.Member == "a" && bytes.Equal(p.Payload, silence) {
			g.audio++
		}
		return
	}
	part, _ := new(codecs.VP8Packet).Unmarshal(p.Payload)
	if g.frame = append(g.frame, part...); p.Marker {
		if p.Member == "a" && bytes.Equal(g.frame, keyframe) {
			g.frames++
		}
		g.frame = nil
	}
}

func (g *guest) await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		g.mu.Lock()
		done := holds()
		g.mu.Unlock()
		if done {
			return
		}
	}
	t.Fatalf("waited in vain for %s", what)
}

func (g *guest) awaitEnd(t *testing.T, want *client.Error) {
	t.Helper()
	g.await(t, "the end", func() bool { return g.Status() == client.Closed })
	if got, _ := errors.AsType[*client.Error](g.Err()); got == nil || got.Code != want.Code {
		t.Errorf("the stay ended with %v, want %s", g.Err(), want.Code)
	}
}

func TestAListenerIsSentNoVideo(t *testing.T) {
	cluster := startLesson(t, 1)
	a := join(t, cluster, "a", true)
	var soundSinceVideo atomic.Int32
	must(t, func(ctx context.Context) error {
		token, err := cluster.Nodes[0].API().Token(ctx, roomID, "b", 0)
		if err != nil {
			return err
		}
		b, err := client.Join(ctx, client.Config{URLs: cluster.URLs(), Token: token.Token, NoVideo: true, OnFrame: func(f *client.Frame) {
			if soundSinceVideo.Add(1); f.Codec != client.Opus {
				soundSinceVideo.Store(0)
			}
		}})
		if err == nil {
			t.Cleanup(b.Close)
		}
		return err
	})
	a.await(t, "a second of sound alone", func() bool { return soundSinceVideo.Load() > 20 })
}

func TestAWatcherGetsWhatIsPublishedAndSeesMutingAndLeaving(t *testing.T) {
	cluster := startLesson(t, 1)
	a, b := join(t, cluster, "a", true), join(t, cluster, "b", false)
	b.await(t, "whole frames and audio", func() bool { return b.frames > 2 && b.audio > 2 })

	a.SetTrackState(client.TrackState{VideoMuted: true})
	b.await(t, "the mute", func() bool {
		return slices.ContainsFunc(b.people, func(p client.Person) bool { return p.Name == "A" && p.State.VideoMuted })
	})
	frames, audio := -1, 0
	b.await(t, "audio without video", func() bool {
		if b.frames != frames {
			frames, audio = b.frames, b.audio
		}
		return b.audio > audio+10
	})
	a.SetTrackState(client.TrackState{})
	b.await(t, "video again", func() bool { return b.frames > frames+2 })

	a.Close()
	b.await(t, "being alone", func() bool { return len(b.people) == 1 })
	if a.Err() != nil || a.Status() != client.Closed {
		t.Errorf("after Close: %v, %v", a.Status(), a.Err())
	}
}

func TestAStayEndsWithTheRelaysReason(t *testing.T) {
	cluster := startLesson(t, 1)
	first := join(t, cluster, "a", true)
	second := join(t, cluster, "a", true)
	first.awaitEnd(t, &client.Error{Code: client.CodeReplaced})

	must(t, func(ctx context.Context) error { return cluster.Nodes[0].API().RemoveMember(ctx, roomID, "a") })
	second.awaitEnd(t, &client.Error{Code: client.CodeRemoved})

	_, err := client.Join(t.Context(), client.Config{URLs: cluster.URLs(), Token: "forged"})
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != client.CodeBadToken {
		t.Errorf("a forged token gave %v", err)
	}
}

func TestALessonOutlivesItsRelay(t *testing.T) {
	cluster := startLesson(t, 3)
	join(t, cluster, "a", true)
	b := join(t, cluster, "b", true)
	var failed string
	b.await(t, "video", func() bool { failed = b.relay; return b.frames > 0 })
	cluster.Named(failed).Pause()
	b.await(t, "video from another relay", func() bool { return b.relay != failed && b.frames > 0 })
	b.await(t, "word of the interruption", func() bool {
		return slices.Contains(b.statuses, client.Reconnecting) && b.statuses[len(b.statuses)-1] == client.Connected
	})
}

func TestAStandbyHeedsAConnectedClientThatCannotReachTheOwner(t *testing.T) {
	cluster := startLesson(t, 3)
	a := join(t, cluster, "a", true)
	var first string
	a.await(t, "a relay", func() bool { first = a.relay; return true })
	b := joinAs(t, cluster, "b", false, clienthooks.Conduct{Lies: true})
	b.await(t, "video from another relay", func() bool { return b.relay != first && b.frames > 0 })
}

// The owner answers heartbeats, reaches the store and keeps its sockets. Only its own word can move the room.
func TestAnOwnersWordOnUnheardClientsNeedsNoTCP(t *testing.T) {
	cluster := startLesson(t, 3)
	a, b := join(t, cluster, "a", true), join(t, cluster, "b", true)
	var owner string
	b.await(t, "video", func() bool { owner = b.relay; return b.frames > 0 })
	in, out := cluster.Named(owner).Routes(cluster.Named(owner).Peers()...)
	moves := func() bool {
		defer cluster.CutCalls(slices.Concat(in, out)...)()
		for _, g := range []*guest{a, b} {
			g.cutFromOwner.Store(true)
			defer g.cutFromOwner.Store(false)
		}
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
			b.mu.Lock()
			relay := b.relay
			b.mu.Unlock()
			if relay != owner {
				return true
			}
		}
		return false
	}
	// The standby's connections may not be up at the first try.
	for began := time.Now(); time.Since(began) < patience; {
		if time.Sleep(time.Second); moves() {
			return
		}
	}
	t.Error("the room stays with a relay that hears nobody")
}

func TestALessonGoesOnWhenItsOnlyRelayRestarts(t *testing.T) {
	cluster := startLesson(t, 1)
	join(t, cluster, "a", true)
	b := join(t, cluster, "b", false)
	b.await(t, "video", func() bool { return b.frames > 0 })
	cluster.Nodes[0].Kill()
	b.await(t, "the interruption", func() bool { b.frames = 0; return b.Status() == client.Reconnecting })
	if err := cluster.Nodes[0].Restart(harness.KeptDisk); err != nil {
		t.Fatal(err)
	}
	b.await(t, "video again", func() bool { return b.frames > 2 })
}

func TestJoinSaysWhyItCannot(t *testing.T) {
	cluster := startLesson(t, 1)
	cluster.Nodes[0].Kill()
	for want, config := range map[string]client.Config{
		"needs URLs and a Token":      {URLs: cluster.URLs()},
		"is not an http or https URL": {URLs: []string{"relay1:7880"}, Token: "x"},
		"connection refused":          {URLs: cluster.URLs(), Token: "x"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		if _, err := client.Join(ctx, config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		cancel()
	}
}
