package signal

import (
	"net/netip"
	"sync/atomic"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// mediaRoom is a lesson.Media on a shard.
type mediaRoom struct {
	*shard.Room
	runner *runner
}

// peer is a lesson.Peer on a shard.
type peer struct {
	*shard.Session
	runner *runner

	monitor reach.Monitor              // for Hub.Unheard alone
	address netip.Addr                 // likewise
	sample  atomic.Pointer[pathSample] // that the monitor has yet to take
}

func (r *runner) openMedia(config lesson.MediaConfig) lesson.Media {
	return mediaRoom{r.hub.config.Engine.OpenRoom(shard.RoomConfig(config)), r}
}

func (m mediaRoom) OpenPeer(s *lesson.Session, member string, tutor bool) (lesson.Peer, error) {
	var opened atomic.Pointer[shard.Session]
	control := newControlChannel(m.runner, s, member, func(value []byte) { opened.Load().SendValue(channel.Control, value) })
	session, err := m.OpenSession(shard.SessionConfig{ID: member, Tutor: tutor, Records: member == room.RecorderID, Early: s.SendsHello(), Prepared: s.Prepared(), AllowsCM: s.AllowsCM(), OnValue: control.receive, OnEvent: func(event shard.Event) {
		m.runner.step(func(l *lesson.Lesson) { passEvent(l, s, event) })
	}})
	opened.Store(session)
	return &peer{Session: session, runner: m.runner}, err
}

func passEvent(l *lesson.Lesson, s *lesson.Session, event shard.Event) {
	switch event.Kind {
	case shard.Connected:
		l.Connected(s)
	case shard.Failed:
		l.Failed(s, event.Err)
	case shard.VideoPaused:
		l.VideoPaused(s, event.From, event.Track)
	case shard.VideoResumed:
		l.VideoResumed(s, event.From, event.Track)
	case shard.NeedsChanged:
		l.NeedsChanged(s, event.Needs)
	case shard.SmallOffsetChanged:
		l.SmallOffsetChanged(s, event.SmallOffset)
	}
}

func (p *peer) Contact() (reach.Contact, bool) {
	contact, carried := p.Session.Contact()
	return reach.Contact(contact), carried
}
