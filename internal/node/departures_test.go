package node

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/signal"
)

func TestALeaveIsStoredThoughItsRelayStopsRightAfterIt(t *testing.T) {
	t.Parallel()
	l := startLessonOn(t, 6, true)
	l.owner.Kill()
	l.followTakeover()
	for member, s := range l.atStandby {
		l.switchOver(member)
		s.send(protocol.Message{Type: protocol.TypeLeave})
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := l.standby.Terminate(ctx); err != nil {
		t.Fatal(err)
	}
	eventually(t, "acknowledge", l.removeBob)
}

func TestALeaveIsStoredThoughItsRelayCrashesRightAfterIt(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*lesson, string){
		"on a socket": func(l *lesson, member string) { l.atStandby[member].send(protocol.Message{Type: protocol.TypeLeave}) },
		"posted": func(l *lesson, member string) {
			join := l.joins[member]
			post := must(http.NewRequestWithContext(l.t.Context(), http.MethodPost, l.standby.URL+"/v1/signal?client="+join.Client, strings.NewReader(join.Token)))
			answer, err := http.DefaultClient.Do(post)
			if err != nil {
				l.t.Fatal(err)
			}
			answer.Body.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLessonOn(t, 6, true)
			l.owner.Kill()
			l.followTakeover()
			for member := range l.atStandby {
				l.switchOver(member)
				leave(l, member)
			}
			time.Sleep(time.Second) // It has heard them.
			l.standby.Kill()
			ctx, cancel := context.WithTimeout(t.Context(), 3*signal.MediaLifetime)
			defer cancel()
			for err := l.removeBob(ctx); err != nil; err = l.removeBob(ctx) {
				if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
					t.Fatalf("the removal is not acknowledged: %v", err)
				}
			}
		})
	}
}

func TestALeaveCountsForARoomThatIsDeletedAsAllItsRelaysDie(t *testing.T) {
	t.Parallel()
	l := startLessonOn(t, 6, true)
	for _, relay := range l.cluster.Nodes[3:] {
		relay.Kill()
	}
	survivor := l.cluster.Nodes[0]
	remove := func(ctx context.Context) error { return survivor.API().DeleteRoom(ctx, "maths") }
	isPending := func(ctx context.Context) error {
		if err := remove(ctx); api.CodeOf(err) != api.CodePending {
			return fmt.Errorf("the deletion got %v, and is not pending", err) //nolint:errorlint // it may be nil
		}
		return nil
	}
	eventually(t, "store the deletion", isPending)
	for _, join := range l.joins {
		eventually(t, "wait for a client", isPending)
		refused := dial(t, survivor.URL, join)
		refused.expectEnd(protocol.CodeNoRoom)
		refused.send(protocol.Message{Type: protocol.TypeLeave})
	}
	eventually(t, "acknowledge", remove)
}

func TestALeaveWithAnExpiredTokenCountsForATakeoverThatComesLater(t *testing.T) {
	t.Parallel()
	l := startLesson(t, true)
	expired := l.joins["bob"]
	brief := must(l.other.API().Token(t.Context(), "maths", "bob", time.Second))
	expired.Token = brief.Token
	time.Sleep(time.Until(brief.Expires) + time.Second)
	refused := dial(t, l.other.URL, expired)
	refused.expectEnd(protocol.CodeBadToken)
	refused.send(protocol.Message{Type: protocol.TypeLeave})
	time.Sleep(signal.MediaLifetime + time.Second)

	l.owner.Kill()
	l.switchOver("ann")
	eventually(t, "acknowledge", l.removeBob)
}

func TestALeaveOnADialThatWaitsForTheStoreCounts(t *testing.T) {
	t.Parallel()
	l := startLesson(t, true)
	var resumes []func()
	for _, member := range l.cluster.Nodes[:3] {
		resumes = append(resumes, member.Pause())
	}
	eventually(t, "lose the quorum", func(context.Context) error {
		return expectStatus(http.DefaultClient, l.standby.URL+"/readyz", http.StatusServiceUnavailable)
	})
	l.owner.Kill()
	var waiting []*socket
	for _, join := range l.joins {
		s := dial(t, l.standby.URL, join)
		s.send(protocol.Message{Type: protocol.TypeLeave})
		waiting = append(waiting, s)
	}
	for _, s := range waiting {
		s.expectEnd(protocol.CodeUnavailable)
	}
	for _, resume := range resumes {
		resume()
	}
	eventually(t, "acknowledge", l.removeBob)
}

func TestALeaveThatIsPostedCountsLikeOneOnASocket(t *testing.T) {
	t.Parallel()
	l := startLesson(t, true)
	l.owner.Kill()
	l.switchOver("ann")
	bob := l.joins["bob"]
	for _, c := range []struct {
		client, token string
		want          int
	}{
		{bob.Client, "forged", http.StatusUnauthorized},
		{"", bob.Token, http.StatusBadRequest},
		{bob.Client, bob.Token, http.StatusNoContent},
	} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, l.other.URL+protocol.Path+"?client="+c.client, strings.NewReader(c.token)))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != c.want {
			t.Fatalf("client %q got %s, want %d", c.client, response.Status, c.want)
		}
	}
	eventually(t, "acknowledge", l.removeBob)
}
