package judge

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// messages wants each to arrive once and in order, at everyone who stayed, unless its sender was told otherwise for a good reason.
func (t *trial) messages() *Check {
	c := &Check{Name: "messages", Unit: "that were owed", optional: !t.MessagesDue}
	for _, to := range t.Correspondents {
		got := t.lettersOf(c, to)
		for _, from := range t.Correspondents {
			if from.Room == to.Room && from.Member != to.Member {
				t.wantDelivered(c, from, to, got[from.Person])
			}
		}
	}
	return c
}

func waits(l record.Limits) bool { return l.Waiting }

// lettersOf checks each message that a device got, and returns their numbers by sender.
func (t *trial) lettersOf(c *Check, to record.Correspondent) map[record.Person][]int {
	got := map[record.Person][]int{}
	for _, letter := range to.Letters {
		i := slices.IndexFunc(t.Correspondents, func(from record.Correspondent) bool { return from.Person == letter.Sender })
		if i < 0 || letter.From != letter.Sender.Member || letter.Sender.Room != to.Room || letter.Number >= len(t.Correspondents[i].Posts) {
			c.fail(letter.At, "%v got a message as from %s, who never sent it", to.Person, letter.From)
			continue
		}
		earlier := got[letter.Sender]
		if got[letter.Sender] = append(earlier, letter.Number); len(earlier) > 0 && letter.Number <= earlier[len(earlier)-1] {
			c.fail(letter.At, "%v got message %d of %v after message %d", to.Person, letter.Number, letter.Sender, earlier[len(earlier)-1])
		}
		way := record.Span{From: t.Correspondents[i].Posts[letter.Number].From, To: letter.At}
		for _, who := range []record.Person{letter.Sender, to.Person} {
			if holdAny(t.limited(who, waits), way.From, way.To) || way.From > t.removal(who) && !t.anyOutdated(way) {
				c.fail(letter.At, "%v got message %d of %v, though %v waited or had been removed", to.Person, letter.Number, letter.Sender, who)
			}
		}
	}
	return got
}

func (t *trial) anyOutdated(span record.Span) bool {
	return slices.ContainsFunc(t.Outdated, func(spell record.Spell) bool { return spell.Overlaps(span) })
}

func (t *trial) wantDelivered(c *Check, from, to record.Correspondent, got []int) {
	torn := slices.Concat(leftBehind(from, to), leftBehind(to, from))
	for number, post := range from.Posts {
		if post.Code == "pending" || !t.staysThrough(from, post.Span) || !t.staysThrough(to, post.Span) {
			continue
		}
		switch arrived := slices.Contains(got, number); {
		case post.Code == "unsupported" && !t.MessagesDue:
		case !arrived && t.wentToAnotherDevice(from, to, got, number):
		case slices.ContainsFunc(torn, post.Overlaps):
			// Later ones need not wait for someone who has left, but the sender must learn of the first that is lost.
			confirmed := post.Code == "" || post.Code == "undelivered" && !slices.Contains(post.Missed, to.Member)
			if confirmed && !arrived && slices.Contains(got, number-1) {
				c.fail(post.From, "%v got no more of %v from message %d on, and the sender was not told", to.Person, from.Person, number)
			}
		case !arrived:
			c.fail(post.From, "%v never got message %d of %v, whose outcome was %q", to.Person, number, from.Person, post.Code)
		case slices.Contains(post.Missed, to.Member):
			c.fail(post.From, "%v was said to have missed message %d of %v, and had stayed", to.Person, number, from.Person)
		default:
			c.Checked++
		}
	}
}

// wentToAnotherDevice reports whether the member got a message on the device before or after this one. Both hear a relay for a moment.
func (t *trial) wentToAnotherDevice(from, to record.Correspondent, got []int, number int) bool {
	if len(got) > 0 && got[0] < number && number < got[len(got)-1] {
		return false
	}
	return slices.ContainsFunc(t.Correspondents, func(other record.Correspondent) bool {
		return other.Room == to.Room && other.Member == to.Member &&
			slices.ContainsFunc(other.Letters, func(l record.Letter) bool { return l.Sender == from.Person && l.Number == number })
	})
}

// longestOutage is what messages are promised to outlast.
const longestOutage = 15 * time.Second

// connectWithin is what a device that has left may take to connect again, after its first value from the new owner.
const connectWithin = record.ShortOutage / 2

// leftBehind gives the long times in which a device was still with a former owner, after another had moved on. To each, the other has then left.
func leftBehind(behind, ahead record.Correspondent) (spans []record.Span) {
	for epoch, since := range ahead.Epochs {
		span := record.Span{From: since, To: never}
		for other, at := range behind.Epochs {
			if other >= epoch {
				span.To = min(span.To, at)
			}
		}
		if span.To-span.From > longestOutage {
			span.To = min(span.To, never-connectWithin) + connectWithin
			spans = append(spans, span)
		}
	}
	return spans
}

// staysThrough reports whether a device was certainly in the lesson, and did not wait, for all of a span.
func (t *trial) staysThrough(who record.Correspondent, span record.Span) bool {
	if !holdAny(who.Reached, span.From, span.To) {
		return false
	}
	mayWait := slices.ContainsFunc(possible(t.writes[register{who.Room, who.Member + record.LimitsSuffix}], span), func(w record.Write) bool { return waits(w.Value.Limits) })
	mayBeOut := slices.ContainsFunc(possible(t.writes[register{who.Room, who.Member}], record.Span{From: who.Since, To: span.To}), func(w record.Write) bool { return w.Value.Name == "" })
	return !mayWait && !mayBeOut
}
