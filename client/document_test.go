package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
)

func TestADocumentIsBesideTheCameraWithAPermissionOfItsOwn(t *testing.T) {
	cluster := startLesson(t, 3)
	a := enter(t, cluster, "a", client.Config{Publish: []client.Source{client.Camera, client.Document}})
	keyframe := []byte{0x10, 0, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0x68, 0x01}
	go func() {
		for n := uint32(0); a.Status() != client.Closed; n++ {
			for _, source := range []client.Source{client.Camera, client.Document} {
				_ = a.WriteStream(client.Stream{Track: source}, n*1800, keyframe)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}()
	api := cluster.Nodes[0].API()
	var b *watcher
	var seen map[client.Source]int
	watch := func(more bool) {
		w, frames := &watcher{}, map[client.Source]int{}
		must(t, func(ctx context.Context) error {
			token, err := api.Token(ctx, roomID, "b", 0)
			if err != nil {
				return err
			}
			w.Client, err = client.Join(ctx, client.Config{URLs: cluster.URLs(), Token: token.Token, MoreSources: more, OnFrame: func(f *client.Frame) {
				w.mu.Lock()
				defer w.mu.Unlock()
				frames[f.Stream.Track]++
			}})
			return err
		})
		t.Cleanup(w.Close)
		b, seen = w, frames
	}
	sees := func(what string, camera, document bool) {
		t.Helper()
		b.await(t, what, func() bool {
			if max(seen[client.Camera], seen[client.Document]) < 20 {
				return false
			}
			defer clear(seen)
			return (seen[client.Camera] > 0) == camera && (seen[client.Document] > 0) == document
		})
	}
	allow := func(sources ...client.Source) {
		must(t, func(ctx context.Context) error {
			_, err := api.SetPermissions(ctx, roomID, "a", client.Permissions{MayPublish: sources})
			return err
		})
	}

	watch(true)
	sees("the camera alone", true, false)
	a.SetTrackState(client.TrackState{Document: true})
	sees("both", true, true)
	b.Close()
	watch(false)
	sees("the camera alone, in a program that knows no document", true, false)
	b.Close()
	watch(true)
	allow(client.Camera)
	sees("the camera alone, under a lock of the document", true, false)
	allow(client.Document)
	time.Sleep(200 * time.Millisecond) // for the roster
	a.SetTrackState(client.TrackState{Document: true})
	sees("the document alone, under a lock of the camera", false, true)
}
