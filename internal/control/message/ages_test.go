package message

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// stall has a message wait in its sender's link, while m2 is let in and m3 reloads. Another follows.
func stall(t *testing.T, outage time.Duration) (s *school, early, late *letter) {
	s = newSchool(t, 4)
	sender := s.pages[0]
	s.waiting["m2"] = true
	s.run(time.Second)
	sender.mute = true
	early = s.send(sender, 1)
	s.run(outage / 2)
	clear(s.waiting)
	s.load(3)
	s.update()
	s.run(outage / 2)
	late = s.send(sender, 1)
	sender.mute = false
	return s, early, late
}

func TestAMessageThatWaitedInItsLinkReachesNoLatecomer(t *testing.T) {
	for _, outage := range []time.Duration{100 * time.Millisecond, 3 * time.Second, 15 * time.Second} {
		s, early, late := stall(t, outage)
		s.run(time.Second)
		for i, want := range [][]*letter{nil, {early, late}, {late}, {late}} {
			if !slices.Equal(s.pages[i].got, want) || !early.settled || early.failure != nil || !late.settled || late.failure != nil {
				t.Errorf("after %v, page %d has %d messages, of %+v and %+v", outage, i, len(s.pages[i].got), early, late)
			}
		}
	}
}

func TestAMessageWaitsForItsDateThroughANewConnection(t *testing.T) {
	s, _, late := stall(t, time.Second)
	sender := s.pages[0]
	sender.stalled = true
	s.run(step)
	sender.up, sender.down, sender.stalled = &pipe{}, &pipe{}, false
	s.update()
	if s.run(time.Second); !slices.Equal(s.pages[3].got, []*letter{late}) {
		t.Errorf("the newcomer has %d messages", len(s.pages[3].got))
	}
}

func TestOnlyTheFirstMessageToANewcomerWaitsForItsDate(t *testing.T) {
	s, _, _ := stall(t, time.Second)
	s.run(time.Second)
	s.pages[0].stalled = true
	next := s.send(s.pages[0], 1)
	if s.run(step); !slices.Contains(s.pages[3].got, next) {
		t.Error("the next message waits too")
	}
}

func TestASenderWhoTellsNoAgesReachesANewcomer(t *testing.T) {
	s := newSchool(t, 2)
	s.pages[0].old = true
	s.run(time.Second)
	s.load(1)
	s.run(time.Second)
	l := s.send(s.pages[0], 1)
	if s.run(time.Second); !l.settled || l.failure != nil || len(s.pages[1].got) != 1 {
		t.Errorf("the message is %+v", l)
	}
}

// The model fails a page that gets what was sent before it came, and a success that a page lacks.
func TestMessagesOnStallingLinksReachThoseWhoWereThere(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := newSchool(t, 4), rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				i := random.IntN(len(s.pages))
				switch p, draw := s.pages[i], random.IntN(100); {
				case draw < 15 && i > 1:
					s.load(i)
				case draw < 35 && i > 1:
					s.waiting[p.member] = !s.waiting[p.member]
				case draw < 50 && i <= 1:
					p.mute = !p.mute
				case i <= 1:
					s.send(p, 10)
				}
				s.update()
				s.run(10 * step)
			}
			s.pages[0].mute, s.pages[1].mute = false, false
			s.run(time.Second)
			for _, l := range s.letters {
				if !l.settled || l.failure != nil {
					t.Fatalf("a message is %+v", l)
				}
			}
		})
	}
}

// All that a sender has sent stays pending while one recipient is silent. Posting that again would hold up the others for seconds.
func TestANewcomerMakesASenderPostNothingAgain(t *testing.T) {
	s := newSchool(t, 4)
	sender := s.pages[0]
	s.pages[2].stalled = true
	s.send(sender, 1)
	s.run(time.Second)
	s.load(3)
	s.run(time.Second)
	late := s.send(sender, 1)
	s.run(step)
	sender.mute = true
	s.run(step)
	var kinds []byte
	for _, value := range sender.up.values {
		kinds = append(kinds, value[0])
	}
	if !slices.Equal(kinds, []byte{kindResume, kindAges}) {
		t.Errorf("it answers with values of the kinds %v", kinds)
	}
	sender.mute = false
	if s.run(time.Second); !slices.Equal(s.pages[3].got, []*letter{late}) {
		t.Errorf("the newcomer has %d messages", len(s.pages[3].got))
	}
}
