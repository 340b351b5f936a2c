package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
)

// person joins a stand-in to a client, and the client to an emulated link.
type person struct {
	turnServers []protocol.ICEServer // of the relay whose leg is being opened

	lesson  *lesson
	seat    int
	member  string
	token   string
	urls    []string
	standin *standin.Person
	checked *check.Member

	// Every tick reads these, so they lie together.
	clientsDue, departureDue time.Duration
	woken                    atomic.Bool // a client has work

	clients  []*client.Client // two only while a second connection replaces the first
	speaker  *client.Client   // the one that has the stand-in
	access   *link.Access
	down, up *link.Pipe
	legs     []*leg
	packet   endpoint.Packet
	views    []client.Size // of each seat's camera, as the latest client was told

	joinedAt, refusedAfter time.Duration
	leaveAt                time.Duration
	left                   bool
	refusal                error         // with which a relay ended the stay
	lastMedia              time.Duration // when a relay last sent any
	removal                removal
	presence               presence
	resumption
}

func (p *person) String() string { return fmt.Sprintf("room %s, %s", p.lesson.Name, p.member) }

// arrive is join from any goroutine.
func (p *person) arrive() {
	w := p.lesson.worker
	w.mail.Post(func() { p.join(w.now) })
}

func (p *person) join(now time.Duration) {
	if p.left {
		return
	}
	l := p.lesson
	p.down, p.up = p.access.NewPipesWith(&l.worker.thread.buffers)
	p.joinedAt, p.leaveAt = now, standin.Never
	if l.Rooms.Stay > 0 {
		p.leaveAt = now + l.Rooms.Stay - l.People[p.seat].After
	}
	p.standin.Join(now)
	p.connect()
	l.worker.present = append(l.worker.present, p)
}

// connect starts a client on the person's token.
func (p *person) connect() {
	var c *client.Client
	run := p.lesson.worker.run
	like := p.lesson.Endpoint(p.seat)
	config := client.Config{
		URLs: p.urls, Token: p.token, TLS: run.options.Attach.tls(),
		VideoBitrate: like.CameraBps, ScreenBitrate: like.ScreenBps,
		OnRelay:  func(relay string, epoch uint64) { p.connected(c, relay, epoch) },
		OnStatus: func(status client.Status) { p.changed(c, status) },
		OnPacket: func(packet *client.Packet) {
			if c == p.speaker {
				p.receive(packet)
			}
		},
		OnStreamKeyframeNeeded: func(stream client.Stream) {
			// The stand-in starts each connection with one, and nobody asked for that.
			if now := p.lesson.worker.now; c == p.speaker && now != p.connectedAt {
				p.standin.RequestKeyframe(now, stream)
			}
		},
		OnTrackPaused: func(member string, video client.Source, paused bool) {
			if from := p.lesson.named(member); from != nil && from != p {
				p.standin.VideoPaused(p.lesson.worker.now, from.standin, video, paused)
			}
		},
	}
	if like.Adapts {
		config.OnTrackBitrate = p.standin.SetTarget
	}
	if p.lesson.Rooms.ByTracks() {
		config.Publish = p.standin.Layout().Sources()
	} else {
		config.Audio, config.Video = true, true
	}
	conduct := clienthooks.Conduct{
		Seed: like.Seed, FirstSeq: like.FirstSeq, Quirks: like.Quirks, Browser: like.Browser, ReportsOnRequest: like.ReportsOnRequest,
		RawStarts: true, NoCopies: true, NoStandby: run.options.Cold, Lies: p.lesson.People[p.seat].Behaviour == scenario.Liar,
		Wake: func() { p.woken.Store(true) },
	}
	if like.Browser {
		conduct.OnNeeds, config.OnQuality = p.standin.SetNeeds, func(q client.Quality) { p.takeReport(c, q) }
	}
	c, err := client.New(config, directed{p, conduct})
	if err != nil {
		run.log.trouble(err)
		return
	}
	p.arrange(c)
	p.clients, p.clientsDue = append(p.clients, c), p.lesson.worker.now
}

// directed is the person as the network of one client.
type directed struct {
	*person
	conduct clienthooks.Conduct
}

func (d directed) Conduct() clienthooks.Conduct { return d.conduct }

// arrange shares the person's screen, and sizes their tiles.
func (p *person) arrange(c *client.Client) {
	if p.lesson.People[p.seat].Screen != "" {
		c.SetTrackState(client.TrackState{Screen: true})
	}
	p.views = slices.Repeat([]client.Size{client.Large}, len(p.lesson.people))
	p.sendViews(c)
}

// sendViews passes on those that have changed.
func (p *person) sendViews(c *client.Client) {
	for seat, other := range p.lesson.people {
		if other == p {
			continue
		}
		if size := p.standin.View(other.standin, client.Camera); size != p.views[seat] {
			p.views[seat] = size
			p.lesson.worker.run.log.trouble(c.SetView(other.member, client.Camera, size))
		}
	}
}

func (p *person) takeReport(c *client.Client, q client.Quality) {
	if c != p.speaker {
		return
	}
	links := make([]*standin.Link, len(p.lesson.people))
	for seat, other := range p.lesson.people {
		if link, present := q.Others[other.member]; present {
			links[seat] = &standin.Link{DownLoss: link.Recent.Down, UpLoss: link.Recent.Up, LimitBps: link.LimitBps,
				RTT: time.Duration(link.RTTMillis) * time.Millisecond}
		}
	}
	links[p.seat] = &standin.Link{DownLoss: q.Recent.Down, UpLoss: q.Recent.Up, LimitBps: q.UplinkEstimateBps,
		RTT: time.Duration(q.RTTMillis) * time.Millisecond}
	p.standin.Report(links)
	p.sendViews(c)
}

func (p *person) connected(c *client.Client, relay string, epoch uint64) {
	if p.speaker == nil {
		p.lesson.worker.run.joined.Add(1)
		p.presence.in = p.lesson.worker.now
	}
	p.speaker = c
	p.lesson.servedBy(p, relay, epoch)
	p.resumed(relay, epoch)
	if !p.left {
		p.standin.Connect(sink{c})
	}
}

func (p *person) changed(c *client.Client, status client.Status) {
	if status != client.Closed {
		return
	}
	refusal, refused := errors.AsType[*client.Error](c.Err())
	replaced := refused && refusal.Code == client.CodeReplaced && c != p.clients[len(p.clients)-1]
	if refused && !replaced {
		p.refusal = refusal
	}
	if refused && p.turnedAway() {
		p.lesson.worker.run.joined.Add(1)
		now := p.lesson.worker.now
		p.refusedAfter, p.leaveAt, p.clientsDue = now-p.joinedAt, now, 0
	}
}

// turnedAway reports whether the cluster was too full to let the person in.
// The same answer to someone who had got in is a lesson cut short.
func (p *person) turnedAway() bool {
	refusal, refused := errors.AsType[*client.Error](p.refusal)
	return refused && refusal.Code == client.CodeFull && p.speaker == nil
}

func (p *person) receive(packet *client.Packet) {
	p.played(packet)
	p.packet = endpoint.Packet{
		RTP:   wire.RTP{SSRC: packet.SSRC, Seq: packet.Seq, Timestamp: packet.Timestamp, Marker: packet.Marker},
		Bytes: packet.RTP, Payload: packet.Payload, Stream: packet.Stream, Resent: packet.Resent, MissedAt: packet.MissedAt,
	}
	p.standin.Receive(packet.Arrival, &p.packet)
}

// sink gives a stand-in's media to a client. Its payloads always fit.
type sink struct{ client *client.Client }

func (s sink) WriteVideo(_ time.Duration, stream endpoint.Stream, timestamp uint32, marker bool, payload []byte) {
	_ = s.client.WriteStreamPacket(stream, timestamp, marker, payload)
}

func (s sink) WriteAudio(_ time.Duration, timestamp uint32, level uint8, payload []byte) {
	_ = s.client.WriteAudio(timestamp, level, payload)
}

// catchUp plays what was due in a stretch of time, tick by tick.
func (p *person) catchUp(from, to time.Duration) {
	for at := from; at <= to; at += tick {
		if at >= p.clientsDue || at == to && p.woken.Load() {
			p.lesson.worker.now = at
			p.step(at)
		}
	}
}

// book moves packets from the uplink to the timetable.
func (p *person) book(now time.Duration) {
	until := p.lesson.worker.timetable.horizon()
	if p.access.SharedUp != nil {
		until = now // its queue must get everyone's packets in order of time
	}
	if until < p.departureDue {
		return
	}
	for packet, ok := p.up.Receive(until); ok; packet, ok = p.up.Receive(until) {
		p.legs[packet.Tag&^isParcel].toRelay(packet)
	}
	p.departureDue = p.up.Next()
}

// gone frees the pipes of someone who needs no more steps, and reports that.
func (p *person) gone() bool {
	if !p.left || len(p.clients) > 0 || p.departureDue != link.Never {
		return false
	}
	p.down, p.up = nil, nil
	return true
}

func (p *person) step(now time.Duration) {
	if now >= p.leaveAt {
		p.leave()
	}
	for packet, ok := p.down.Receive(now); ok; packet, ok = p.down.Receive(now) {
		p.legs[packet.Tag&^isParcel].toClient(packet)
	}
	p.clientsDue = min(p.leaveAt, p.down.Next(), p.standin.Tick(now))
	p.woken.Store(false)
	for _, c := range p.clients {
		p.clientsDue = min(p.clientsDue, c.Poll(now))
	}
	p.clients = slices.DeleteFunc(p.clients, func(c *client.Client) bool { return c.Status() == client.Closed })
	p.departureDue = p.up.Next()
}

// fallSilent ends the person's part in the score, and leaves their client connected.
func (p *person) fallSilent() {
	if !p.left && p.down != nil {
		p.noteSilence()
	}
	p.left, p.presence.left = true, cmp.Or(p.presence.left, p.lesson.worker.now)
	p.standin.Leave(p.lesson.worker.now)
}

func (p *person) leave() {
	p.fallSilent()
	p.leaveAt = standin.Never
	for _, c := range p.clients {
		c.Leave()
	}
}

func (p *person) rebind() {
	for _, l := range p.legs {
		if !l.closed {
			p.lesson.worker.run.log.trouble(l.rebind())
		}
	}
}

func (p *person) connectAgain() {
	if len(p.clients) > 0 && !p.left {
		p.connect()
	}
}
