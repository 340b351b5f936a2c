package interop

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/track"
)

// The tutor's m-lines, and their mids.
const (
	tutorsTracks track.Layout = "microphone,camera,screen,camera"

	microphone, largeCamera, screen, smallCamera = 0, 1, 2, 3
)

// class is a tutor who publishes everything, and a student who only watches.
type class struct {
	*testing.T
	cluster        *harness.Cluster
	tutor, student *attendee
}

func newClass(t *testing.T, nodes int) *class {
	c := &class{T: t, cluster: harnesstest.Start(t, nodes)}
	members := []api.Member{{ID: "tutor", Role: "tutor"}, {ID: "student"}, {ID: "plain"}, {ID: "late"}}
	must(c.cluster.Nodes[0].API().PutRoom(t.Context(), "maths", api.RoomChange{Members: members}))
	c.tutor = newAttendee(t.Context(), t, c.cluster.Nodes[0].URL, c.join("tutor", tutorsTracks))
	c.student = newAttendee(t.Context(), t, c.cluster.Nodes[0].URL, c.join("student", track.None))
	return c
}

func (c *class) join(member string, tracks track.Layout) protocol.Join {
	token := must(c.cluster.Nodes[0].API().Token(c.Context(), "maths", member, 0))
	return protocol.Join{Token: token.Token, Client: "stock-pion", Tracks: tracks}
}

func (c *class) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(frameInterval) {
		if time.Now().After(deadline) || c.Failed() {
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *class) awaitShown(what string, s *screens, mids ...byte) {
	c.Helper()
	c.await(what, func() bool {
		_, ok := s.shows("", mids...)
		return ok
	})
}

func (c *class) share(screen bool) {
	c.tutor.send(protocol.Message{Type: protocol.TypeState, State: &protocol.State{Screen: screen}})
}

// view has the student say how large it shows the tutor's tracks. It never listens to the latecomer.
func (c *class) view(sizes map[track.Source]track.Size) {
	m := protocol.Message{Type: protocol.TypeView, Views: []protocol.View{{Member: "late", Track: track.Microphone, Size: track.Off}}}
	for id, size := range sizes {
		m.Views = append(m.Views, protocol.View{Member: "tutor", Track: id, Size: size})
	}
	c.student.send(m)
}

func TestATutorsCameraAndScreenPlayAtOnceAndAPlainViewerGetsOneOfThem(t *testing.T) {
	t.Parallel()
	c := newClass(t, 1)
	var plain screens
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer running.Wait()
	defer cancel()
	pc, join := newPeer(t, &untapped{}), c.join("plain", track.Plain)
	plain.watch(pc, "owner")
	running.Go(func() {
		path := link.Path{Access: link.NewAccess(link.Config{}, link.Config{}, 1, 0)}
		if err := attend(ctx, pc, c.cluster.Nodes[0].URL, join, path, func() {}); ctx.Err() == nil {
			t.Errorf("the plain viewer: %v", err)
		}
	})
	c.awaitShown("the camera", &c.student.screens, microphone, largeCamera)
	c.awaitShown("the plain viewer's camera", &plain, microphone, largeCamera)

	c.share(true)
	c.awaitShown("camera and screen", &c.student.screens, microphone, largeCamera, screen)
	c.awaitShown("the screen in the camera's place", &plain, microphone, screen)
	c.student.mu.Lock()
	if got := c.student.people[0]; !got.State.Screen || !slices.Contains(got.Tracks.All(), protocol.TrackStatus{ID: track.Screen, Source: track.Screen, Sending: true}) {
		t.Errorf("the roster has %+v", got)
	}
	c.student.mu.Unlock()

	c.view(map[track.Source]track.Size{track.Camera: track.Small, track.Screen: track.Off})
	c.share(false)
	c.awaitShown("the small camera", &c.student.screens, microphone, smallCamera)
	c.awaitShown("the plain viewer's camera again", &plain, microphone, largeCamera)

	c.view(nil)
	c.awaitShown("all that is on", &c.student.screens, microphone, largeCamera)
	c.share(true)
	c.awaitShown("all again", &c.student.screens, microphone, largeCamera, screen)
}

func TestViewsAndASharedScreenHoldFromATakeoversFirstPacket(t *testing.T) {
	t.Parallel()
	const nodes = 3
	c := newClass(t, nodes)
	c.view(map[track.Source]track.Size{track.Camera: track.Small, track.Microphone: track.Off})
	c.awaitShown("the small camera", &c.student.screens, smallCamera)
	c.share(true)
	c.await("the standbys", func() bool { return c.tutor.isWarm(nodes, 0) && c.student.isWarm(nodes, 3) })
	// The standbys' next offers show that they have the answers to the last.
	newAttendee(t.Context(), t, c.cluster.Nodes[0].URL, c.join("late", "microphone"))
	c.await("the next offers", func() bool { return c.student.isWarm(nodes, 4) })

	c.student.mu.Lock()
	owner := c.student.route.Owner.ID
	c.student.mu.Unlock()
	c.cluster.Named(owner).Kill()
	var ever []byte
	c.await("a standby's media", func() (ok bool) {
		ever, ok = c.student.screens.shows(owner, screen, smallCamera)
		return ok
	})
	if len(ever) != 2 {
		t.Errorf("the new owner sent the mids %v", ever)
	}
}
