package node

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

func TestOnlyAMembersLiveTokenGetsIn(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	tokens := makeRoom(t, n.api, "maths", "ann", "bob")
	altered := func(change func(*token.Claims)) string {
		claims := must(s.keys.Tokens.Verify(tokens["ann"], time.Now()))
		change(&claims)
		return must(s.keys.Tokens.Sign(claims))
	}
	dial(t, n.url, joinAs(tokens["ann"]+"x")).expectEnd(protocol.CodeBadToken)
	dial(t, n.url, joinAs(altered(func(c *token.Claims) { c.Expires = time.Now().Add(-time.Minute) }))).expectEnd(protocol.CodeBadToken)
	dial(t, n.url, joinAs(altered(func(c *token.Claims) { c.Room = "guessed" }))).expectEnd(protocol.CodeNoRoom)

	expiring := altered(func(c *token.Claims) { c.Expires = time.Now().Add(5 * time.Minute) })
	ann, bob := enter(t, n.url, joinAs(expiring)), enter(t, n.url, joinAs(tokens["bob"]))
	if _, err := s.keys.Tokens.Verify(ann.expect(protocol.TypeToken).Token, time.Now().Add(10*time.Minute)); err != nil {
		t.Errorf("the renewed token: %v", err)
	}
	if people := bob.expect(protocol.TypeRoster).People; len(people) != 2 || people[0].Name != "<b>ann" {
		t.Errorf("roster = %+v", people)
	}

	eventually(t, "remove", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "bob") })
	bob.expectEnd(protocol.CodeRemoved)
	makeRoom(t, n.api, "maths", "ann", "bob")
	dial(t, n.url, joinAs(tokens["bob"])).expectEnd(protocol.CodeRemoved)

	eventually(t, "delete", func(ctx context.Context) error { return n.api.DeleteRoom(ctx, "maths") })
	ann.expectEnd(protocol.CodeNoRoom)
}

func TestAJoinThatWasGivenUpEndsNoOther(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	tokens := makeRoom(t, n.api, "maths", "ann", "bob", "cy", "di")
	// Its dial took long, so it seems younger than the next. Its socket is closed, or word of that is lost.
	for member, c := range map[string]struct{ comesFirst, closed bool }{
		"ann": {false, true}, "bob": {false, false}, "cy": {true, true}, "di": {true, false},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			abandoned, next := joinAs(tokens[member]), joinAs(tokens[member])
			abandoned.Standbys, next.Age = true, time.Minute
			giveUp := func(s *socket) {
				if c.closed {
					_ = s.conn.CloseNow()
				}
			}
			if c.comesFirst {
				giveUp(enter(t, n.url, abandoned))
			}
			live := dial(t, n.url, next)
			live.expect(protocol.TypeWelcome)
			if !c.comesFirst {
				giveUp(dial(t, n.url, abandoned))
				time.Sleep(2500 * time.Millisecond) // longer than the relay waits for its answer
			}
			live.expectAlive()
		})
	}
}

func TestAMembersYoungestClientStays(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	tokens := makeRoom(t, n.api, "maths", "ann")
	laptop, phone := joinAs(tokens["ann"]), joinAs(tokens["ann"])
	laptop.Age = time.Hour
	first := enter(t, n.url, laptop)
	second := enter(t, n.url, phone)
	first.expectEnd(protocol.CodeReplaced)
	dial(t, n.url, laptop).expectEnd(protocol.CodeReplaced) // it had not heard, and came back
	second.expectAlive()

	delayed := phone
	phone.Age += time.Second
	third := enter(t, n.url, phone)
	dial(t, n.url, delayed).expectEnd(protocol.CodeReconnect)
	third.expectAlive()
}

func TestAClientPastALimitIsRefusedAndOthersGoOn(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	tokens := makeRoom(t, n.api, "maths", "ann", "bob")
	bystander := enter(t, n.url, joinAs(tokens["ann"]))
	for _, text := range []string{`hello`, `{"type":"state","state":"muted"}`, `{"type":"answer","id":9}`, `{"type":"answer","id":1,"sdp":"v=0"}`} {
		s := enter(t, n.url, joinAs(tokens["bob"]))
		_ = s.conn.Write(t.Context(), websocket.MessageText, []byte(text))
		s.expectEnd(protocol.CodeBadMessage)
	}

	flood := enter(t, n.url, joinAs(tokens["bob"]))
	go func() {
		for i := range 20_000 {
			flood.send(protocol.Message{Type: protocol.TypeState, State: &protocol.State{Screen: i%2 == 0}})
		}
	}()
	flood.expectEnd(protocol.CodeBadMessage)

	large := enter(t, n.url, joinAs(tokens["bob"]))
	large.send(protocol.Message{Type: protocol.TypeAnswer, SDP: strings.Repeat("x", protocol.MaxMessageBytes)})
	var err error
	for err == nil {
		_, _, err = large.conn.Read(t.Context())
	}

	bystander.send(protocol.Message{Type: "from a newer client"})
	bystander.expectAlive()
}

// Each of these messages takes some 100 bytes on the wire, and the relay must not inflate them all.
func TestAnEndedSessionIsReadNoFasterThanItsLimit(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	join := joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])
	for _, kind := range []protocol.Type{protocol.TypeAnswer, protocol.TypePing} {
		s := enter(t, n.url, join)
		text := must(json.Marshal(protocol.Message{Type: kind, SDP: strings.Repeat("x", protocol.MaxMessageBytes-100)}))
		for range 100 {
			_ = s.conn.Write(t.Context(), websocket.MessageText, text)
		}
		s.expectEnd(protocol.CodeBadMessage)
		if err := s.conn.Ping(s.conn.CloseRead(t.Context())); err == nil {
			t.Errorf("the relay read every %s", kind)
		}
	}
}

func TestConnectionsPastTheLimitAreRefusedUntilOneCloses(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first", "--max-connections", "1")
	tokens := makeRoom(t, n.api, "maths", "ann", "bob")
	ann := enter(t, n.url, joinAs(tokens["ann"]))
	refused := dial(t, n.url, joinAs(tokens["bob"]))
	refused.expectEnd(protocol.CodeUnavailable)
	_, _ = refused.conn.CloseNow(), ann.conn.CloseNow()
	eventually(t, "join", func(context.Context) error {
		s := dial(t, n.url, joinAs(tokens["bob"]))
		defer s.conn.CloseNow() //nolint:errcheck // it only frees the place
		if m := s.next(protocol.TypeWelcome); m.Error != nil {
			return m.Error
		}
		return nil
	})
}

func TestAFullClusterRefusesWholeLessonsUntilARelayIsAdded(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first", "--capacity", "4")
	running := makeRoom(t, n.api, "running", "ann", "bob")
	ann := enter(t, n.url, joinAs(running["ann"]))
	class := makeRoom(t, n.api, "class", "cat", "dan", "eve")
	dial(t, n.url, joinAs(class["cat"])).expectEnd(protocol.CodeFull)
	enter(t, n.url, joinAs(running["bob"]))

	added := s.start("added", "--capacity", "100")
	awaitRoom(t, n.api, "running", "get a standby", func(r api.Room) bool { return r.Standby == "added" })
	dial(t, n.url, joinAs(class["dan"])).expectEnd(protocol.CodeFull) // he would be alone
	later := joinAs(makeRoom(t, n.api, "later", "cat", "dan", "eve")["cat"])
	if route := dial(t, n.url, later).expect(protocol.TypeRoute).Route; route.Owner.URL != added.url {
		t.Errorf("a later class went to %+v", route.Owner)
	}
	ann.expectAlive()
}

func TestARevokedTokenThatIsRedialledDoesNotKeepTheValidOneOut(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	revoked := makeRoom(t, n.api, "maths", "ann")["ann"]
	makeRoom(t, n.api, "maths", "bob")
	valid := makeRoom(t, n.api, "maths", "ann")["ann"]
	eventually(t, "reach the limit", func(context.Context) error {
		if refusal := dial(t, n.url, joinAs(revoked)).next(protocol.TypeError).Error; refusal.Code != protocol.CodeUnavailable {
			return refusal
		}
		return nil
	})
	dial(t, n.url, joinAs(valid)).expect(protocol.TypeWelcome)
}

func TestANodeWithAnothersURLIsRefusedWithTheCure(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	first := s.start("first")
	second := s.launch("second", "--url", first.url, "--listen", freeAddress(t))
	select {
	case <-second.done:
		if second.err == nil || !strings.Contains(second.err.Error(), "give each node a URL") {
			t.Errorf("it ended with %v", second.err)
		}
	case <-time.After(patience):
		t.Error("it runs")
	}
	if relays := must(first.api.Relays(t.Context())); len(relays) != 1 {
		t.Errorf("it stays registered: %+v", relays)
	}
}

func TestAnUnusedRoomExpiresAndALessonDoesNot(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first", "--room-expiry", "4s")
	lesson := enter(t, n.url, joinAs(makeRoom(t, n.api, "lesson", "ann")["ann"]))
	makeRoom(t, n.api, "unused")
	eventually(t, "expire", func(ctx context.Context) error {
		if _, err := n.api.Room(ctx, "unused"); api.CodeOf(err) != api.CodeNotFound {
			return errors.Join(errors.New("it is still there"), err)
		}
		return nil
	})
	awaitRoom(t, n.api, "lesson", "keep the lesson", func(api.Room) bool { return true })
	lesson.expectAlive()
}

func TestTheEarlierOfTwoProcessesWithOneNameStops(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start("first")
	earlier := s.start("twin")
	s.start("twin")
	select {
	case <-earlier.done:
		if earlier.err == nil || !strings.Contains(earlier.err.Error(), "--name") {
			t.Errorf("it ended with %v", earlier.err)
		}
	case <-time.After(patience):
		t.Error("both still run")
	}
}

func TestHTTPSUsesTheKeyDirectorysCertificate(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	authority := must(pki.ReadAuthority(s.keys.Path(pki.CAFile)))
	s.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authority}}}
	metrics := freeAddress(t)
	n := s.start("first", "--url", "https://"+freeAddress(t), "--pprof", "--metrics-listen", metrics)
	makeRoom(t, n.api, "maths", "ann")
	if err := errors.Join(
		expectStatus(s.http, n.url+"/", http.StatusOK),
		expectStatus(s.http, n.url+"/debug/pprof/heap", http.StatusUnauthorized),
		expectStatus(s.http, n.url+"/metrics", http.StatusUnauthorized),
		expectStatus(s.http, "http://"+metrics+"/metrics", http.StatusOK),
	); err != nil {
		t.Error(err)
	}
}

func TestASocketThatBringsNoAnswerIsClosedAndItsConnectionKept(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	join := joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])
	join.Standbys = true
	began := time.Now()
	stalled := dial(t, n.url, join)
	join.Connection = stalled.expect(protocol.TypeWelcome).Connection
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // a connection that never comes up lasts 30 s
	defer cancel()
	var err error
	for err == nil {
		_, _, err = stalled.conn.Read(ctx)
	}
	if websocket.CloseStatus(err) != websocket.StatusNormalClosure {
		t.Fatalf("it ended with %v", err)
	}
	if waited := time.Since(began); waited < 6*time.Second {
		t.Errorf("a slow device had only %v for its first answer", waited)
	}
	next := dial(t, n.url, join)
	if id := next.expect(protocol.TypeWelcome).Connection; id != join.Connection || next.expect(protocol.TypeOffer).SDP == "" {
		t.Errorf("the connection was replaced by %s, or not offered again", id)
	}
}

func TestASlowDeviceThatPingsKeepsItsSocketWhileItAnswers(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	join := joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])
	join.Standbys = true
	slow := dial(t, n.url, join)
	slow.expect(protocol.TypeOffer)
	for offered := time.Now(); time.Since(offered) < 8*time.Second; time.Sleep(250 * time.Millisecond) {
		slow.expectAlive()
	}
}

func TestARemovedMemberIsNotToldWhereTheRoomIs(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	tokens := makeRoom(t, n.api, "maths", "ann", "bob")
	enter(t, n.url, joinAs(tokens["ann"]))
	eventually(t, "remove", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "bob") })
	join := joinAs(tokens["bob"])
	join.Standbys = true
	if m := dial(t, n.url, join).next(protocol.TypeRoute); m.Error == nil || m.Error.Code != protocol.CodeRemoved {
		t.Errorf("he got %+v", m)
	}
}
