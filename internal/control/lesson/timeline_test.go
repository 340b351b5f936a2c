package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// annsEntry samples Ann, whose peer has been silent for a second, in a lesson with Bob.
func annsEntry(arrange func(l *rig, ann, bob *Session)) quality.Entry {
	record := room.New("maths", dawn)
	_, _ = record.SetMember("ann", "", room.Student), record.SetMember("bob", "", room.Student)
	l := newRig("a", record)
	ann, bob := l.put("ann", direct), l.put("bob", direct)
	ann.role, ann.stage, ann.sampledAt = Active, connected, dawn.Add(-upkeepEvery)
	peer := ann.media.(*fakePeer)
	peer.stats.Silent, peer.stats.SendsVideo = time.Second, true
	arrange(l, ann, bob)
	l.limit(ann)
	l.limit(bob)
	l.sample(ann)
	return emitted[Reported](l)[0].Entry
}

func TestASampleSaysWhoWasGettingNothingOfItsMember(t *testing.T) {
	hidden := []protocol.View{{Member: "ann", Track: track.Camera, Size: track.Off}}
	for name, test := range map[string]struct {
		arrange   func(l *rig, ann, bob *Session)
		notSentTo quality.IDs
		shown     bool
	}{
		"plain":            {func(*rig, *Session, *Session) {}, "", true},
		"hidden":           {func(_ *rig, _, bob *Session) { bob.views = hidden }, "", false},
		"hidden and muted": {func(_ *rig, ann, bob *Session) { ann.state.AudioMuted, bob.views = true, hidden }, "bob", false},
		"switched off":     {func(_ *rig, ann, _ *Session) { ann.state = ann.state.Without(track.AllSources) }, "bob", false},
		"she waits":        {func(l *rig, _, _ *Session) { l.record.Members[0].Waiting = true }, "bob", false},
		"he waits":         {func(l *rig, _, _ *Session) { l.record.Members[1].Waiting = true }, "bob", false},
	} {
		if got := annsEntry(test.arrange).Sample; got.NotSentTo != test.notSentTo || got.SendsVideo != test.shown {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAMemberWithNothingToSendIsSilentOnceTheirChecksStop(t *testing.T) {
	for silence, want := range map[time.Duration]int{3 * time.Second: 0, 10 * time.Second: 2000} {
		got := annsEntry(func(l *rig, ann, _ *Session) {
			l.record.Members[0].Waiting, ann.media = true, &fakePeer{silence: silence}
		})
		if got.Sample.SilentMS != want || !got.Sample.Waiting || got.Unheard != silence {
			t.Errorf("after %v: %+v, unheard for %v", silence, got.Sample, got.Unheard)
		}
	}
}

func TestAConnectionThatOutlastsItsMemberIsNotReportedInTheNextLesson(t *testing.T) {
	for silence, want := range map[time.Duration]int64{time.Second: 9, 20 * time.Second: 5} {
		entry := annsEntry(func(l *rig, ann, _ *Session) {
			ann.lesson, ann.media.(*fakePeer).silence, l.record.Attendance.Started = 5, silence, 9
		})
		if entry.Lesson != want {
			t.Errorf("after %v of silence, her sample is of the lesson %d", silence, entry.Lesson)
		}
	}
}

// The store is away, so the record goes on naming Ann's first lesson.
func TestNoEntryNamesALessonThatHasLapsed(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann", "mum")
	observe := func() int64 {
		c.write(func(r *room.Room) { r.Observe(c.a.Presence(), c.a.now) })
		return int64(c.stored.Attendance.Started)
	}
	expect := func(when string, want int64, happen func()) {
		t.Helper()
		before := len(emitted[Reported](c.a))
		happen()
		entries := emitted[Reported](c.a)[before:]
		if len(entries) == 0 || slices.ContainsFunc(entries, func(e Reported) bool { return e.Lesson != want }) {
			t.Errorf("%s, want the lesson %d in %+v", when, want, entries)
		}
	}
	first := observe()
	expect("while it may go on", first, func() { c.run(4 * time.Second); c.a.Leave("ann", "ann/laptop"); c.run(room.LeaveAfter) })
	expect("while Mum stays", 0, func() { c.run(5 * time.Second) })
	expect("once Ann is back", 0, func() { c.enter("ann"); c.run(4 * time.Second) })
	if second := observe(); second <= first {
		t.Errorf("the lesson %d is followed by %d", first, second)
	} else {
		expect("once that is stored", second, func() { c.run(4 * time.Second) })
	}
}
