package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
)

func TestATutorAdmitsMutesAndRemoves(t *testing.T) {
	cluster, ctx := startLesson(t, 1), t.Context()
	change := func(change client.RoomChange) {
		must(t, func(ctx context.Context) error { _, err := cluster.Nodes[0].API().PutRoom(ctx, roomID, change); return err })
	}
	change(client.RoomChange{Members: []client.Member{{ID: "a", Role: client.Tutor}, {ID: "b", Waiting: new(true)}}})
	tutor, student := join(t, cluster, "a", true), join(t, cluster, "b", true)
	// await keeps the student sending until something holds of a guest.
	await := func(what string, g *guest, holds func() bool) {
		t.Helper()
		for deadline, held := time.Now().Add(patience), false; !held; time.Sleep(20 * time.Millisecond) {
			student.WriteAudio(silence, client.Now())
			student.WriteVideo(keyframe, client.Now())
			g.mu.Lock()
			held = holds()
			g.mu.Unlock()
			if time.Now().After(deadline) {
				t.Fatalf("gave up waiting for %s", what)
			}
		}
	}
	await("a knock", tutor, func() bool { return slices.ContainsFunc(tutor.people, func(p client.Person) bool { return p.Waiting }) })
	if err := student.Admit(ctx, "b"); codeOf(err) != "forbidden" {
		t.Errorf("the student's own admission got %v", err)
	}
	must(t, func(ctx context.Context) error { return tutor.Admit(ctx, "b") })
	await("sound", tutor, func() bool { return tutor.audio > 0 })

	muted := func(p client.Person) bool { return p.Denied.Has(client.Microphone) }
	must(t, func(ctx context.Context) error { return tutor.Allow(ctx, "b", client.Camera) })
	await("the mute", student, func() bool { return slices.ContainsFunc(student.people, muted) })
	frames, audio := 0, 0
	await("a count", tutor, func() bool { frames = tutor.frames; return true })
	await("later pictures", tutor, func() bool { audio = tutor.audio; return tutor.frames > frames+10 })
	must(t, func(ctx context.Context) error { return tutor.Allow(ctx, "b", client.Camera, client.Microphone) })
	await("its end", student, func() bool { return !slices.ContainsFunc(student.people, muted) })
	await("a count", tutor, func() bool { frames = tutor.frames; return true })
	await("pictures without sound", tutor, func() bool { return tutor.frames > frames+10 && tutor.audio == audio })

	must(t, func(ctx context.Context) error { return tutor.Remove(ctx, "b") })
	change(client.RoomChange{Closes: new(time.Now().Add(time.Second))})
	for g, code := range map[*guest]any{student: client.CodeRemoved, tutor: client.CodeClosed} {
		await("the end", g, func() bool { return g.Status() == client.Closed })
		if refusal, ok := errors.AsType[*client.Error](g.Err()); !ok || refusal.Code != code {
			t.Errorf("got %v, want %s", g.Err(), code)
		}
	}
}
