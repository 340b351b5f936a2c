package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// moderatedKind is that of the lessons whose members are muted, sent to wait and let in all through a round,
// so that every fault meets such changes. Their clients take no notice. Nobody in them is timed.
var moderatedKind = kind{size: 3, videoBPS: 100_000, moderated: true}

// sharingKind is that of one more, in which a screen's sound is locked. In the others, chance often leaves nobody to send or hear one.
var sharingKind = kind{size: 2, videoBPS: 100_000, moderated: true, sharing: true}

// assistant is one more member of each, where the cluster has that role. Its client sends video all the same.
const assistant = "m4"

// prepareModerated makes one for every three other lessons, unless the cluster's version has no permissions.
func (s *school) prepareModerated() error {
	var cluster struct{ Version int }
	answer, _ := s.api.insist(s.ctx, http.MethodGet, "relays", nil)
	if err := json.Unmarshal(answer, &cluster); err != nil || cluster.Version < 2 {
		return err
	}
	s.api.recorder.Edit(func(r *record.Record) { r.MessagesDue = true })
	s.sharing = cluster.Version >= 4
	for number := range (len(s.lessons) + 2) / 3 {
		l := &lesson{kind: moderatedKind, room: fmt.Sprint(s.prefix, "moderated", number)}
		l.plain = 2 * (number % 2)
		l.saved = l.moderatedValues(cluster.Version, s.moderation)
		if err := s.addModerated(l); err != nil {
			return err
		}
	}
	if !s.sharing {
		return nil
	}
	return s.addModerated(&lesson{kind: sharingKind, room: s.prefix + "sharing", saved: map[string]record.Value{
		record.BudgetKey: {Budget: record.DefaultBudget}, "m1": numberedName(1), "m2": numberedName(2),
	}})
}

// moderatedValues puts the assistant beside the students, since its own camera is never freed.
func (l *lesson) moderatedValues(version int, random *rand.Rand) map[string]record.Value {
	values := l.firstValues(random)
	if version >= 4 {
		values[assistant] = numberedName(4)
		values[assistant+record.LimitsSuffix] = record.Value{Limits: record.Limits{NoVideo: true, NoScreen: true, Assistant: true}}
	}
	return values
}

func (s *school) addModerated(l *lesson) error {
	if !s.api.create(s.ctx, l.room, l.saved, nil) {
		return fmt.Errorf("room %s could not be made", l.room)
	}
	s.moderated, s.rooms = append(s.moderated, l), append(s.rooms, l.room)
	return nil
}

// openModerated leaves the first member of each without limits, so that there is always someone to hear, and to be heard.
func (s *school) openModerated() {
	for _, l := range s.moderated {
		s.gather(l, l.saved, fork(s.moderation))
		for _, member := range members(l.saved)[1:] {
			own := fork(s.moderation)
			s.work.Go(func() { s.moderate(l, member, l.saved[member+record.LimitsSuffix].Limits, own) })
		}
	}
}

// moderate goes through each kind of limit in turn, beside those of the member's role. Some last for longer than a failover.
func (s *school) moderate(l *lesson, member string, role record.Limits, random *rand.Rand) {
	turns := []record.Limits{{NoAudio: true}, {}, {Waiting: true}, {}, {NoVideo: true}, {Waiting: true}, {NoAudio: true, NoVideo: true}, {}}
	if l.sharing {
		turns = []record.Limits{{NoScreen: true}, {}, {NoScreen: true}, {NoAudio: true}, {Waiting: true}}
	}
	for turn := random.IntN(len(turns)); s.ctx.Err() == nil; turn++ {
		sleep(s.ctx, pick(random, between(random, 0, 300), between(random, 1000, 4000), between(random, 1000, 4000)))
		limits := turns[turn%len(turns)]
		limits.NoVideo, limits.NoScreen, limits.Assistant = limits.NoVideo || role.NoVideo, limits.NoScreen || role.NoScreen, role.Assistant
		s.change(l, member+record.LimitsSuffix, record.Value{Limits: limits}) // a rebuild must bring back the latest
	}
}

// permissions is how the API gives a member's limits.
type permissions struct {
	MayPublish []string `json:"may_publish"`
	Waiting    bool     `json:"waiting"`
}

func permissionsFor(limits record.Limits) permissions {
	denied := map[string]bool{"microphone": limits.NoAudio, "camera": limits.NoVideo, "screen": limits.NoScreen}
	return permissions{slices.DeleteFunc([]string{"microphone", "camera", "screen"}, func(source string) bool { return denied[source] }), limits.Waiting}
}

func (p permissions) limits(role string) record.Limits {
	denied := func(source string) bool { return p.MayPublish != nil && !slices.Contains(p.MayPublish, source) }
	return record.Limits{NoAudio: denied("microphone"), NoVideo: denied("camera"), NoScreen: denied("screen"), Waiting: p.Waiting, Assistant: role == "assistant"}
}
