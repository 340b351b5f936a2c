package lesson

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// recorderGoneAfter and a successor's join leave a dead recorder's gap under 5 s. A live one answers the relay's probes sooner.
const recorderGoneAfter = time.Second

// reviewLapseEvery is about a frame of video.
const reviewLapseEvery = 40 * time.Millisecond

// Recording says what keeps a lesson from being recorded.
type Recording struct {
	// LacksRecorder says that members are there, and no recorder is heard.
	LacksRecorder bool
	// Untold counts the members whose clients have not confirmed that they know.
	Untold int
}

// Recording is for the owner of a room that is to be recorded.
func (l *Lesson) Recording() (r Recording) {
	recorded := false
	for _, s := range l.sessions {
		if s.member() == room.RecorderID {
			recorded = min(s.media.Silence(), l.since(l.hearing.since)) < recorderGoneAfter
		} else if !l.memberOf(s).Waiting {
			if r.LacksRecorder = true; !s.state.Told {
				r.Untold++
			}
		}
	}
	r.LacksRecorder = r.LacksRecorder && !recorded
	return r
}

// mayRecord keeps from a recorder, whatever program it is, all who have not been told.
func (l *Lesson) mayRecord(from, to room.Member) bool {
	if to.Role != room.Recorder {
		return true
	}
	s := l.sessionOf(from.ID)
	return s != nil && s.state.Told
}

// fitsLesson keeps a recorder out of any lesson but the one that names its files. See journal/one-lesson-one-recording.md.
func fitsLesson(record room.Room, claims token.Claims) bool {
	return claims.Lesson == 0 || room.Millis(claims.Lesson) == record.Attendance.Started
}

// outstays reports whether a recorder's lesson is over. The next would reach its files, where no erasure looks, and a watcher would keep them open.
// Only the owner says so, since a standby's record may lag.
func (l *Lesson) outstays(s *Session) bool {
	if s.member() != room.RecorderID || !l.owned() {
		return false
	}
	s.lesson = cmp.Or(room.Millis(s.claims.Lesson), s.lesson, l.record.Attendance.Started) // a token of release 0.7 names none
	return s.lesson == 0 || s.lesson != l.lessonAfter(0)
}

// reviewRecorder must follow each upkeep. It looks often while the lesson may be about to lapse, so that whoever returns just too late finds no recorder.
func (l *Lesson) reviewRecorder() {
	switch s := l.sessionOf(room.RecorderID); {
	case s == nil || s.role != Active || s.lesson != 0 && s.lesson == l.lessonAfter(upkeepEvery):
	case l.outstays(s):
		l.end(s, errEnded)
	default:
		l.after(reviewLapseEvery, l.reviewRecorder)
	}
}

// limitRecorder must follow a new session, and a change of any one's state.
func (l *Lesson) limitRecorder() {
	if s := l.sessionOf(room.RecorderID); s != nil {
		l.limit(s)
	}
}

// introduceToRecorder must come before a member's media may reach the recorder, which drops all of one whom its roster shows as untold.
func (l *Lesson) introduceToRecorder(s *Session) {
	recorder := l.sessionOf(room.RecorderID)
	if recorder == nil || s.justIntroduced {
		return
	}
	s.justIntroduced = true
	l.after(announceEvery, func() { s.justIntroduced = false })
	l.sendRosterTo(recorder)
}

// passOnScreenLost lets the recorder tell a screen that its uplink drops from one that stands still.
func (l *Lesson) passOnScreenLost(s *Session, seq uint16) {
	if recorder := l.sessionOf(room.RecorderID); recorder != nil && s.mayLoseScreen && s.state.Told && seq == uint16(s.sampled.ScreenEnd-1) {
		s.mayLoseScreen = false
		l.send(recorder, protocol.Message{Type: protocol.TypeScreenLost, Member: s.member(), Seq: seq})
	}
}
