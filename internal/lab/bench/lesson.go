package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/media"
)

// lesson is one room. It belongs to its worker, but for its record.
type lesson struct {
	*cast.Lesson
	worker *worker
	id     string // in the API
	people []*person
	record record

	checker  *check.Room
	appeals  appeals
	promises report.Promises // those that the checker does not judge
	bytes    [2]check.Bytes  // at each end of the measured time

	owner string // as its people last saw
	epoch uint64
	moves int
	// movedAt is when it last moved, in the measured time.
	movedAt time.Duration
}

func newLesson(w *worker, plan *cast.Lesson) *lesson {
	r := w.run
	l := &lesson{Lesson: plan, worker: w, id: fmt.Sprint(r.relays.roomPrefix, plan.Index)}
	for seat, planned := range plan.People {
		p := &person{
			lesson: l, seat: seat, member: fmt.Sprint("p", seat), standin: plan.Standins[seat], access: r.network.Access(planned),
		}
		p.epochs = make([]seenStream, len(plan.People))
		l.people, r.people[planned.Index] = append(l.people, p), p
	}
	if r.timeline != nil {
		l.Room.OnFrame = func(viewer *standin.Person, sent time.Duration, late bool) {
			r.timeline.Track(l.People[slices.Index(l.Standins, viewer)]).Frame(sent-w.measured.From, late)
		}
	}
	return l
}

// created starts the checker on the budget that the API says is in force.
func (l *lesson) created(budget media.Budget) {
	l.checker = check.NewRoom(l.Name, check.Budget(budget))
	if l.worker.run.witnessed() {
		l.checker.OnLate = l.appeals.lodge
	}
	if l.worker.run.witness != nil {
		l.checker.Mark = l.appeals.mark
	}
	for _, p := range l.people {
		p.checked = l.checker.Member(p.member)
	}
}

func (l *lesson) named(member string) *person {
	for _, p := range l.people {
		if p.member == member {
			return p
		}
	}
	return nil
}

func (l *lesson) servedBy(p *person, relay string, epoch uint64) {
	if epoch <= l.epoch {
		return
	}
	// Two people may give different epochs for one move. But if the relay served this person already, the room has left it and come back.
	moved := relay != l.owner || p.relay == relay && p.epoch == l.epoch
	if l.epoch != 0 && moved && l.worker.now >= l.worker.measured.From {
		l.moves, l.movedAt = l.moves+1, l.worker.now-l.worker.measured.From
	}
	l.owner, l.epoch = relay, epoch
}

// streams is how many video streams the lesson's relay should be sending now.
func (l *lesson) streams() int {
	present, videos := 0, 0
	for _, p := range l.people {
		if p.speaker != nil && !p.left {
			present++
			videos++
			if l.People[p.seat].Screen != "" {
				videos++
			}
		}
	}
	return videos * (present - 1)
}

func (l *lesson) countBytes(end int) { l.bytes[end] = l.checker.Bytes() }

// admissions counts those who were turned away, and those who got in.
func (l *lesson) admissions() (refused, admitted int) {
	for _, p := range l.people {
		if p.turnedAway() {
			refused++
		} else if p.speaker != nil {
			admitted++
		}
	}
	return refused, admitted
}

// score judges the lesson, once it is over.
func (l *lesson) score() *cast.Score {
	score := l.Finish(l.worker.ended, cast.Checked{
		Promises: l.checker.Promises(),
		Bytes:    l.bytes[1].Since(l.bytes[0]),
	})
	if refused, _ := l.admissions(); refused > 0 {
		group := score.Rooms[l.Rooms.Name]
		if refused == len(l.people) {
			group.Tally = standin.Tally{}
		} else {
			group.FailedJoins -= refused
		}
		group.RefusedJoins = refused
	}
	for _, p := range l.people {
		p.judgeResumes(&l.promises.Resume)
		p.judgeMembership(&l.promises.Durable)
	}
	score.Promises.Add(l.promises)
	score.Promises.Durable.Add(l.record.findings())
	return score
}
