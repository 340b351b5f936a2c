package signal

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/token"
)

var ann = token.Claims{Member: "ann"}

func annsLesson(clients ...string) *lesson {
	return &lesson{hub: &Hub{config: Config{Relay: "here"}}, record: room.Room{Owner: "here", Clients: clients}}
}

// pass plays a session of Ann's from its start to its end.
func (l *lesson) pass(client string, age time.Duration, shown bool) {
	s := newSession(ann, client, age)
	l.beginStay(s)
	s.connected, s.ended = shown, true
	l.keepStay(s, nil)
}

func (l *lesson) refuses(client string, age time.Duration) bool {
	return l.wasReplaced(newSession(ann, client, age), age)
}

func TestADialThatWasGivenUpDoesNotMakeItsClientYounger(t *testing.T) {
	l := annsLesson("ann/old", "ann/new")
	l.pass("ann/old", time.Hour, true)
	l.pass("ann/new", time.Minute, true)
	l.pass("ann/old", 0, false)
	if l.refuses("ann/new", time.Minute) {
		t.Error("the younger client is replaced")
	}
}

func TestTheLastStayCountsOnlyUnderItsOwner(t *testing.T) {
	l := annsLesson("ann/laptop", "ann/phone")
	l.pass("ann/phone", 0, true)
	l.record.Clients = nil
	if l.forgetStays(); !l.refuses("ann/laptop", time.Hour) {
		t.Error("the older client gets in")
	}
	if l.record.Epoch += 2; l.refuses("ann/laptop", time.Hour) {
		t.Error("it is refused, though another owner may have let it in since")
	}
}

func TestAConnectedClientWithNoSocketRefusesNobodyForGood(t *testing.T) {
	l, page := annsLesson("ann/page"), newSession(ann, "ann/page", time.Minute)
	l.beginStay(page)
	page.connected, l.sessions = true, []*session{page}
	k := &socket{}
	k.join.Age = time.Hour
	if refusal := l.settleRivals(newSession(ann, "ann/reloaded", k.join.Age), k); refusal == nil || refusal.Final || page.ended {
		t.Errorf("got %v; the session has ended: %v", refusal, page.ended)
	}
}
