package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
)

func TestATutorAdmitsMutesAndRemoves(t *testing.T) {
	cluster, ctx := startLesson(t, 1), t.Context()
	change := func(change client.RoomChange) {
		must(t, func(ctx context.Context) error {
			_, err := cluster.Nodes[0].API().PutRoom(ctx, roomID, change)
			return err
		})
	}
	change(client.RoomChange{Members: []client.Member{{ID: "b", Role: client.Tutor}, {ID: "a", Waiting: new(true)}}})
	tutor, student := join(t, cluster, "b", true), join(t, cluster, "a", true)
	tutor.await(t, "a knock", func() bool { return slices.ContainsFunc(tutor.people, func(p client.Person) bool { return p.Waiting }) })
	if err := student.Admit(ctx, "a"); codeOf(err) != "forbidden" {
		t.Errorf("the student's own admission got %v", err)
	}
	must(t, func(ctx context.Context) error { return tutor.Admit(ctx, "a") })
	tutor.await(t, "sound", func() bool { return tutor.audio > 0 })

	muted := func(p client.Person) bool { return p.Denied.Has(client.Microphone) }
	must(t, func(ctx context.Context) error { return tutor.Allow(ctx, "a", client.Camera) })
	student.await(t, "the mute", func() bool { return slices.ContainsFunc(student.people, muted) })
	frames, audio := 0, 0
	tutor.await(t, "a count", func() bool { frames = tutor.frames; return true })
	tutor.await(t, "later pictures", func() bool { audio = tutor.audio; return tutor.frames > frames+10 })
	must(t, func(ctx context.Context) error { return tutor.Allow(ctx, "a", client.Camera, client.Microphone) })
	student.await(t, "its end", func() bool { return !slices.ContainsFunc(student.people, muted) })
	tutor.await(t, "a count", func() bool { frames = tutor.frames; return true })
	tutor.await(t, "pictures without sound", func() bool { return tutor.frames > frames+10 && tutor.audio == audio })

	must(t, func(ctx context.Context) error { return tutor.Remove(ctx, "a") })
	change(client.RoomChange{Closes: new(time.Now().Add(time.Second))})
	student.awaitEnd(t, &client.Error{Code: client.CodeRemoved})
	tutor.awaitEnd(t, &client.Error{Code: client.CodeClosed})
}
