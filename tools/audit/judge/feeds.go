package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// feed is what one person gets of another.
type feed struct {
	to, from record.Person
	kind     record.Kind
}

func (f feed) String() string {
	return fmt.Sprintf("%v had no %s of %s", f.to, map[record.Kind]string{record.Audio: "sound", record.Video: "picture", record.ScreenAudio: "screen's sound"}[f.kind], f.from.Member)
}

type showing struct {
	at    record.Time
	relay string
}

// gap is a pause in a feed, and the relays that played before and after it.
type gap struct{ last, next showing }

func (g gap) span() record.Span { return record.Span{From: g.last.at, To: g.next.at} }

func (g gap) moved() bool {
	return g.last.relay != g.next.relay && g.last.relay != "" && g.next.relay != ""
}

// indexFeeds finds what each person played of every other, between two marks for the time in which both were there.
// What a latecomer sends is timed only once it has been played.
func (t *trial) indexFeeds() {
	plays, first := map[feed][]showing{}, map[record.Person]showing{}
	for _, session := range t.Sessions {
		for _, play := range session.Played {
			shown := showing{play.At, session.Relay}
			if earliest, known := first[session.Person]; !known || play.At < earliest.at {
				first[session.Person] = shown
			}
			if source := t.sources[play.SSRC]; source != nil {
				name := feed{to: session.Person, from: source.Person, kind: play.Kind}
				plays[name] = append(plays[name], shown)
			}
		}
	}
	t.feeds = map[feed][]showing{}
	for _, to := range t.Stays {
		for _, from := range t.Stays {
			if to.Room != from.Room || to.Member == from.Member {
				continue
			}
			for _, kind := range []record.Kind{record.Audio, record.Video, record.ScreenAudio} {
				shown := plays[feed{to: to.Person, from: from.Person, kind: kind}]
				slices.SortFunc(shown, func(a, b showing) int { return cmp.Compare(a.at, b.at) })
				start := showing{at: max(to.From, from.From)}
				switch {
				case kind == record.ScreenAudio && (!from.Shares || to.Plain):
					continue
				case slices.Contains(from.Muted, kind), from.Late && len(shown) == 0, to.Late && first[to.Person].at == 0:
					continue
				case from.Late:
					start = shown[0]
				case to.Late:
					start = first[to.Person]
				}
				if end := min(to.To, from.To); start.at < end {
					shown = slices.DeleteFunc(shown, func(s showing) bool { return s.at <= start.at || s.at >= end })
					t.feeds[feed{to.Person, from.Person, kind}] = slices.Concat([]showing{start}, shown, []showing{{at: end}})
				}
			}
		}
	}
}

// gaps gives a feed's changes of relay, and its pauses that are longer than least.
func gaps(showings []showing, least record.Time) (found []gap) {
	for i, next := range showings[1:] {
		if g := (gap{showings[i], next}); g.moved() || next.at-g.last.at > least {
			found = append(found, g)
		}
	}
	return found
}

func whole(showings []showing) record.Span {
	return record.Span{From: showings[0].at, To: showings[len(showings)-1].at}
}
