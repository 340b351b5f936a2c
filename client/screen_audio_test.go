package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
)

func TestAScreensSoundIsApartFromTheVoiceAndOnlyForProgramsThatAsk(t *testing.T) {
	cluster := startLesson(t, 3)
	a := enter(t, cluster, "a", client.Config{Publish: []client.Source{client.Microphone, client.Screen, client.ScreenAudio}})
	music := []byte{0xf8, 1, 2, 3}
	go func() {
		for n := uint32(0); a.Status() != client.Closed; n++ {
			_ = a.WriteAudio(n*960, 127, silence)
			_ = a.WriteScreenAudio(n*960, 30, music)
			time.Sleep(20 * time.Millisecond)
		}
	}()
	listen := func(more bool) (*watcher, map[client.Source]int) {
		w, heard := &watcher{}, map[client.Source]int{}
		config := client.Config{URLs: cluster.URLs(), MoreSources: more, OnFrame: func(f *client.Frame) {
			w.mu.Lock()
			defer w.mu.Unlock()
			if heard[f.Stream.Track]++; bytes.Equal(f.Data, music) != (f.Stream.Track == client.ScreenAudio) {
				t.Errorf("the %s brings %x", f.Stream.Track, f.Data)
			}
		}}
		must(t, func(ctx context.Context) (err error) {
			var token api.Token
			if token, err = cluster.Nodes[0].API().Token(ctx, roomID, "b", 0); err == nil {
				config.Token = token.Token
				w.Client, err = client.Join(ctx, config)
			}
			return err
		})
		t.Cleanup(w.Close)
		return w, heard
	}
	// hears waits for 20 frames of each source in a time that has none of the other.
	hears := func(w *watcher, heard map[client.Source]int, what string, voice, screen bool) {
		t.Helper()
		w.await(t, what, func() bool {
			if max(heard[client.Microphone], heard[client.ScreenAudio]) < 20 {
				return false
			}
			defer clear(heard)
			return (heard[client.Microphone] > 0) == voice && (heard[client.ScreenAudio] > 0) == screen
		})
	}

	b, heard := listen(true)
	hears(b, heard, "the voice alone", true, false)
	a.SetTrackState(client.TrackState{Screen: true, ScreenAudio: true, AudioMuted: true})
	hears(b, heard, "the screen's sound alone", false, true)
	a.SetTrackState(client.TrackState{Screen: true, ScreenAudio: true})
	hears(b, heard, "both", true, true)
	b.Close()
	b, heard = listen(false)
	hears(b, heard, "the voice alone, for a program that knows no other", true, false)
}

func TestALockOfTheMicrophoneSilencesAScreen(t *testing.T) {
	cluster := startLesson(t, 3)
	a := enter(t, cluster, "a", client.Config{Publish: []client.Source{client.Microphone, client.Screen, client.ScreenAudio}})
	a.SetTrackState(client.TrackState{Screen: true, ScreenAudio: true})
	var latest atomic.Uint32
	go func() {
		for n := uint32(1); a.Status() != client.Closed; n++ {
			latest.Store(n)
			_ = a.WriteScreenAudio(n*960, 30, binary.BigEndian.AppendUint32([]byte{0xf8}, n))
			time.Sleep(20 * time.Millisecond)
		}
	}()
	var heard atomic.Uint32
	b := &watcher{}
	must(t, func(ctx context.Context) error {
		token, err := cluster.Nodes[0].API().Token(ctx, roomID, "b", 0)
		if err != nil {
			return err
		}
		b.Client, err = client.Join(ctx, client.Config{URLs: cluster.URLs(), Token: token.Token, MoreSources: true, OnFrame: func(f *client.Frame) {
			if f.Stream.Track == client.ScreenAudio {
				heard.Store(binary.BigEndian.Uint32(f.Data[1:]))
			}
		}, OnPeople: func(people []client.Person) {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.people = people
		}})
		return err
	})
	t.Cleanup(b.Close)
	b.await(t, "the screen's sound", func() bool { return heard.Load() > 0 })
	allow := func(sources ...client.Source) {
		must(t, func(ctx context.Context) error {
			_, err := cluster.Nodes[0].API().SetPermissions(ctx, roomID, "a", client.Permissions{MayPublish: sources})
			return err
		})
	}
	shown := func(what string, is func(client.Person) bool) {
		b.await(t, what, func() bool {
			return slices.ContainsFunc(b.people, func(p client.Person) bool { return p.Member == "a" && is(p) })
		})
	}
	writeMore := func() {
		for until := latest.Load() + 25; latest.Load() < until; {
			time.Sleep(10 * time.Millisecond)
		}
	}
	allow(client.Screen)
	locked := latest.Load()
	shown("a screen with no sound", func(p client.Person) bool { return p.State.Screen && !p.State.ScreenAudio })
	writeMore()
	allow(client.Microphone, client.Screen)
	shown("the lock's end", func(p client.Person) bool { return !p.Denied.Has(client.Microphone) })
	if writeMore(); heard.Load() > locked {
		t.Fatal("sound that was written after the lock is heard")
	}
	b.await(t, "the sound, once it is switched on again", func() bool {
		a.SetTrackState(client.TrackState{Screen: true, ScreenAudio: true})
		return heard.Load() > locked
	})
}
