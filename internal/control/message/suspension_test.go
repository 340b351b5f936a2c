package message

import (
	"slices"
	"testing"
	"time"
)

// holey is a link whose client already holds all but the first values that are cancelled.
type holey struct {
	*pipe
	lost int
}

func (h holey) Cancel([]byte) { h.values = h.values[h.lost:] }

func TestAMessageThatASuspensionCutsOffIsDeliveredOrFails(t *testing.T) {
	for _, test := range []struct {
		name       string
		lost       int
		old        bool // the recipient sends no resume
		got, fails []int
	}{
		{name: "both are lost", lost: 2, got: []int{1, 2}},
		{name: "neither is lost", got: []int{1, 2}},
		{name: "neither is lost to an old client", old: true, got: []int{1, 2}},
		{name: "the first is lost", lost: 1, got: []int{2}, fails: []int{1}},
		{name: "the first is lost to an old client", lost: 1, old: true, got: []int{2}, fails: []int{1}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSchool(t, 2)
			sender, reader := s.pages[0], s.pages[1]
			reader.link, reader.old, reader.stalled = holey{reader.down, test.lost}, test.old, true
			s.update()
			s.send(sender, 1)
			s.send(sender, 1)
			s.run(step)
			s.x.Suspended = func(string, string) bool { return true }
			s.update()
			for test.lost == 0 && len(reader.down.values) > 0 { // a sound link draws a receipt for each
				reader.Receive(s.now, up{reader.up}, 0, reader.down.take(1)[0])
				s.run(step)
			}
			s.x.Suspended, reader.stalled = nil, false
			s.update()
			s.run(time.Second)
			var got, fails []int
			for _, l := range reader.got {
				got = append(got, l.seq)
			}
			for _, l := range sender.sent {
				if !l.settled || l.failure != nil {
					fails = append(fails, l.seq)
				}
			}
			if !slices.Equal(got, test.got) || !slices.Equal(fails, test.fails) {
				t.Errorf("%v came, and %v did not succeed", got, fails)
			}
		})
	}
}

func TestOnlyTheMessageThatASuspensionHasLostFails(t *testing.T) {
	s := newSchool(t, 2)
	sender, reader := s.pages[0], s.pages[1]
	reader.link, reader.stalled = holey{pipe: reader.down}, true
	s.update()
	for range 5 {
		s.send(sender, 1)
	}
	s.run(step)
	s.x.Suspended = func(string, string) bool { return true }
	s.update()
	reader.down.values, reader.stalled = slices.Delete(reader.down.values, 2, 3), false // the others come at once, and draw one receipt
	s.run(time.Second)
	s.x.Suspended = nil
	s.run(2 * time.Second)
	for i, l := range sender.sent {
		if lost := i == 2; !l.settled || (l.failure != nil) != lost || slices.Contains(reader.got, l) == lost {
			t.Errorf("message %d is %+v", l.seq, l)
		}
	}
}
