package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAClientThatWasAwayAsItsLessonWasEndedStartsNoOther(t *testing.T) {
	record := room.New("maths", dawn)
	_ = record.SetMember("ann", "", room.Student)
	record.Revision = 7
	record.EndLesson()
	claims := token.Claims{Member: "ann", Incarnation: record.Members[0].Incarnation}
	for seen, want := range map[int64]*protocol.Error{0: nil, 6: errEnded, 7: errEnded, 8: nil} {
		if got := Admissible(record, claims, "ann/1", protocol.Seen{Epoch: 1, Revision: seen}); got != want {
			t.Errorf("one that has seen revision %d gets %v", seen, got)
		}
	}
}

// Ann reloads while the store is away, and her link is down when it returns. So she never learns a revision.
func TestAReloadWithoutTheStoreDoesNotOutlastAnEnd(t *testing.T) {
	for _, deviceIsStored := range []bool{false, true} {
		for _, endsAfter := range []bool{false, true} {
			p := newPair(t)
			p.write((*room.Room).EndLesson) // an earlier lesson's
			reloaded := p.reloadIsolated()
			p.a.Connected(p.a.sessionOf("ann"))
			p.a.end(p.a.sessionOf("ann"), nil)
			p.write(func(r *room.Room) {
				if r.Clients = nil; deviceIsStored {
					r.SetDevices(p.a.Presence().Devices)
				}
				if endsAfter {
					r.EndLesson()
				}
			})
			again := p.channel("reloaded", time.Minute)
			again.Claims = p.a.lastClaims(reloaded)
			again.Join.Seen = protocol.Seen{Epoch: p.stored.Epoch, Revision: p.a.lastRevision(reloaded)}
			p.a.wait(2 * upkeepEvery)
			p.a.Join(again)
			refusal := Admissible(p.stored, again.Claims, again.Client(), again.Join.Seen)
			if refusal == nil {
				p.write(func(r *room.Room) { r.AddClients([]string{again.Client()}) })
			}
			p.a.Admitted(again, Admission{Record: p.stored.Clone(), Route: p.route(), Refusal: refusal})
			if got := p.a.verdict(again); (got == protocol.CodeClosed) != endsAfter || (got == "accepted") == endsAfter || (refusal != nil) != endsAfter {
				t.Errorf("stored %t, ended %t: it is %q, and the store says %v", deviceIsStored, endsAfter, got, refusal)
			}
		}
	}
}

// Ann reloads on an owner that is cut off. Its heir ends the lesson, and she reaches the heir first.
func TestAReloadOnAFormerOwnerDoesNotOutlastAnEnd(t *testing.T) {
	p := newPair(t)
	p.write((*room.Room).EndLesson) // an earlier lesson's
	reloaded := p.reloadIsolated()
	claims, seen := p.a.lastClaims(reloaded), protocol.Seen{Epoch: p.stored.Epoch, Revision: p.a.lastRevision(reloaded)}
	p.stored.Promote("b", 2)
	if refusal := Admissible(p.stored, claims, reloaded.Client(), seen); refusal != nil {
		t.Errorf("before the end, the heir answers %v", refusal)
	}
	p.stored.EndLesson()
	if refusal := Admissible(p.stored, claims, reloaded.Client(), seen); refusal != errEnded {
		t.Errorf("the heir answers %v", refusal)
	}
	if refusal := Admissible(p.stored, claims, "ann/next", protocol.Seen{Epoch: 1}); refusal != nil {
		t.Errorf("her next page, with that token and a hint, gets %v", refusal)
	}
}

// The owner learns of the end by its own write, which lists the page.
func TestAReloadOnAnOwnerThatHasMissedAnEndDoesNotOutlastIt(t *testing.T) {
	p := newPair(t)
	reloaded := p.reloadIsolated()
	p.stored.EndLesson()
	p.stored.Revision++
	if p.write(func(r *room.Room) { r.AddClients([]string{reloaded.Client()}) }); p.a.sessionOf("ann") != nil {
		t.Error("it still serves her")
	}
}

func TestAnOwnerThatHasMissedAnEndBringsNoGuestBack(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann")
	c.stored.EndLesson()
	c.stored.Revision++
	c.b.Apply(c.stored.Clone(), c.route())
	c.a.Remirror()
	c.mirror()
	c.stored.Promote("b", 2)
	c.stored.Revision++
	if c.b.Apply(c.stored.Clone(), c.route()); c.b.sessionOf("ann") != nil {
		t.Error("the heir serves her")
	}
}
