package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// mostBehind is how far behind a program may fall in reading. A ping waits behind what it has not read, and so measures that.
	mostBehind, pingEvery = 10 * time.Second, 2 * time.Second
	// mostNews is about mostBehind of a full room's packets.
	mostNews = 8192
	// mostText holds the largest message, with every byte escaped.
	mostText = 256 << 10
	// A program may send bytesPerSecond after a burst that holds mostUnspoken at any rate. A frame counts as leastFrameCost or more.
	bytesPerSecond, burstBytes, leastFrameCost = 1 << 20, 16 << 20, 1 << 10
)

var (
	errLeft    = &failure{Code: "left"}
	errTooSlow = &failure{Code: codeTooSlow, Message: "the program is 10 s behind in reading its socket"}
)

// program is one WebSocket's stay in a lesson. Reading, speaking and telling each have a goroutine,
// so one that reads slowly can still speak, and `clear` waits for nothing.
type program struct {
	socket  *websocket.Conn
	rate    int
	lesson  *client.Client
	mouth   *mouth
	metrics *metrics
	end     context.CancelCauseFunc
	news    chan any // a heard, a roster, a message or an event

	// answered is closed at its first frame or pong, and joined once it has its lesson.
	answered, joined chan struct{}
	answers          sync.Once
	// A pong shows that it has read the messages which were written before that ping.
	messagesWritten, messagesRead atomic.Uint64
	pingNow                       chan struct{}

	// halfSample belongs to the goroutine that reads. A synthesizer's stream is cut at any byte.
	halfSample []byte

	// These belong to the goroutine that tells.
	ears   map[speaker]*ear
	frame  []byte
	listed []client.Person
}

func (g *Gateway) serveProgram(w http.ResponseWriter, r *http.Request) {
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true}) // any Origin, since no cookie stands in for the token
	if err != nil {
		return // it has answered
	}
	p := &program{socket: socket, metrics: g.metrics}
	// A refusal comes on the socket too, since many libraries hide the body of a failed handshake.
	ended := failureOf(p.run(g, r))
	g.metrics.ends.WithLabelValues(ended.Code).Inc()
	if p.lesson != nil {
		room, member := p.lesson.Identity()
		g.config.Log.Info("left", "room", room, "member", member, "code", ended.Code)
	} else if !ended.Final && ended != errLeft {
		g.config.Log.Warn("join failed", "error", ended)
	}
	p.close(ended)
}

// run returns why the stay has ended.
func (p *program) run(g *Gateway, r *http.Request) (err error) {
	if p.rate, err = rateOf(r.URL.Query()); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(g.running)
	defer end(nil)
	p.end, p.news, p.mouth, p.ears = end, make(chan any, mostNews), newMouth(p.rate), map[speaker]*ear{}
	p.answered, p.joined, p.pingNow = make(chan struct{}), make(chan struct{}), make(chan struct{}, 1)
	go func() { end(p.read(ctx)) }()
	go func() {
		if p.socket.Ping(context.Background()) == nil {
			p.noteAnswer()
		}
	}()
	// A request can outlive its caller, as in a paused gateway's queue. Its join would replace that member's live stay.
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(mostBehind):
		return errTooSlow
	case <-p.answered:
	}
	var leave func()
	if p.lesson, leave, err = g.join(clienthooks.WithReader(ctx, p.messagesRead.Load), r, p.clientConfig()); err != nil {
		return err
	}
	defer leave()
	room, member := p.lesson.Identity()
	g.config.Log.Info("joined", "room", room, "member", member)
	p.tell(event{"type": "joined", "room": room, "member": member, "rate": p.rate})
	close(p.joined)

	go func() { end(p.mouth.run(ctx, p.lesson, p.metrics, func() { p.note(event{"type": "spoken"}) })) }()
	go p.tellNews(ctx)
	go p.ping(ctx) // no sooner, since a pong may wait behind a frame that waits for the join
	select {
	case <-ctx.Done():
		if failureOf(context.Cause(ctx)) == errLeft {
			wait.Sleep(g.running, p.mouth.lastWordsIn())
		}
		return context.Cause(ctx)
	case <-p.lesson.Done():
		return cmp.Or[error](p.lesson.Err(), errLeft)
	}
}

func (p *program) clientConfig() client.Config {
	reconnecting := false
	return client.Config{
		Publish: []client.Source{client.Microphone}, MoreSources: true, NoVideo: true, AudioWait: repairWait,
		OnAudioBitrate: p.mouth.setBitrate,
		OnPeople:       func(roster []client.Person) { p.note(roster) },
		OnLesson:       func(state client.LessonState) { p.note(lessonEvent(state)) },
		OnMessage:      func(m client.Message) { p.note(m) },
		OnFrame: func(f *client.Frame) {
			if f.Codec == client.Opus {
				p.note(heard{speaker{f.Member, f.Stream.Track}, f.Timestamp, f.Captured, time.Now(), bytes.Clone(f.Data)})
			}
		},
		OnStatus: func(status client.Status) {
			if status == client.Reconnecting {
				p.metrics.reconnects.Inc()
			}
			if status == client.Reconnecting || status == client.Connected && reconnecting {
				p.note(event{"type": "status", "status": status.String()})
			}
			reconnecting = status == client.Reconnecting
		},
	}
}

// note queues something for the program, and never waits.
func (p *program) note(news any) {
	select {
	case p.news <- news:
	default:
		p.end(errTooSlow)
	}
}

func (p *program) tellNews(ctx context.Context) {
	silenceDue := time.NewTimer(time.Hour)
	for {
		select {
		case <-ctx.Done():
			return
		case <-silenceDue.C:
		case news := <-p.news:
			switch news := news.(type) {
			case heard:
				p.earFor(news.speaker).hear(news)
			case []client.Person:
				p.followRoster(news)
			case client.Message:
				if p.tell(messageEvent(news)) {
					p.messagesWritten.Add(1)
					mailbox.Ring(p.pingNow)()
				}
			case event:
				p.tell(news)
			}
		}
		if len(p.news) > 0 { // it may hold a pause's end
			continue
		}
		now, sleep := time.Now(), time.Hour
		for _, ear := range p.ears {
			if next := ear.fill(now); !next.IsZero() {
				sleep = min(sleep, next.Sub(now))
			}
		}
		silenceDue.Reset(sleep)
	}
}

func (p *program) earFor(from speaker) *ear {
	if p.ears[from] == nil {
		p.ears[from] = newEar(p.rate, func(captured time.Time, samples []int16, concealed bool) {
			seconds := timeOf(len(samples), p.rate).Seconds()
			if p.metrics.heard.Add(seconds); concealed {
				p.metrics.concealed.Add(seconds)
			}
			p.frame = appendSound(p.frame[:0], from, captured, samples)
			p.write(websocket.MessageBinary, p.frame)
		})
	}
	return p.ears[from]
}

// followRoster lets the program speak again as soon as it may. A person's microphone would stay off, but no room is overheard here.
func (p *program) followRoster(roster []client.Person) {
	_, self := p.lesson.Identity()
	indexOf := func(member string) int {
		return slices.IndexFunc(roster, func(other client.Person) bool { return other.Member == member })
	}
	maps.DeleteFunc(p.ears, func(from speaker, _ *ear) bool { return indexOf(from.member) < 0 })
	var dropped time.Duration
	if i := indexOf(self); i >= 0 {
		barred := roster[i].Waiting || roster[i].Denied.Has(client.Microphone)
		if dropped = p.mouth.setMuted(barred); !barred {
			p.lesson.SetTrackState(client.TrackState{VideoMuted: true})
		}
	}
	// A greeting must not begin before it can be heard. One who connects again stays listed.
	p.listed = slices.DeleteFunc(slices.Clone(roster), func(other client.Person) bool {
		return other.Connecting && !slices.ContainsFunc(p.listed, func(known client.Person) bool { return known.Member == other.Member })
	})
	if p.tell(peopleEvent(p.listed)); dropped > 0 {
		p.tell(clearedEvent(dropped))
	}
}

func (p *program) tell(e event) (written bool) {
	text, _ := json.Marshal(e) // it has only plain values
	return p.write(websocket.MessageText, text)
}

// write may wait until ping gives the program up, which closes the socket.
func (p *program) write(kind websocket.MessageType, frame []byte) (written bool) {
	if written = p.socket.Write(context.Background(), kind, frame) == nil; !written {
		p.end(errLeft)
	}
	return written
}

func (p *program) ping(ctx context.Context) {
	for ctx.Err() == nil {
		written, overdue := p.messagesWritten.Load(), time.AfterFunc(mostBehind, func() { p.end(errTooSlow) })
		if p.socket.Ping(context.Background()) == nil { // a broken socket ends the reading too
			p.messagesRead.Store(written)
		}
		overdue.Stop()
		select {
		case <-ctx.Done():
		case <-p.pingNow:
		case <-time.After(pingEvery):
		}
	}
}

func (p *program) noteAnswer() { p.answers.Do(func() { close(p.answered) }) }

// read takes the program's frames until one is wrong, or the socket closes.
func (p *program) read(ctx context.Context) error {
	p.socket.SetReadLimit(-1) // the library's own refusal would not say why
	allowance := rate.NewLimiter(bytesPerSecond, burstBytes)
	for {
		kind, reader, err := p.socket.Reader(context.WithoutCancel(ctx)) // its end would close the socket before the last event
		if err != nil {
			return errLeft
		}
		p.noteAnswer()
		select {
		case <-ctx.Done():
		case <-p.joined:
		}
		limit, take := mostText, p.obey
		if kind == websocket.MessageBinary {
			limit, take = sampleBytes*samplesIn(mostUnspoken, p.rate), p.speak
		}
		frame, err := io.ReadAll(io.LimitReader(reader, int64(limit)+1))
		switch {
		case err != nil || ctx.Err() != nil:
			return errLeft
		case len(frame) > limit:
			return final(codeBadFrame, "a frame has at most 256 KiB of text, or 120 s of sound")
		case !allowance.AllowN(time.Now(), max(len(frame), leastFrameCost)):
			return final(codeTooFast, "a program may send 1 MiB or 1,024 frames a second, after a burst of 16 times that")
		}
		if err := take(ctx, frame); err != nil {
			return err
		}
	}
}

func (p *program) speak(_ context.Context, pcm []byte) error {
	if err := checkSound(pcm); err != nil {
		return err
	}
	if p.halfSample != nil {
		pcm, p.halfSample = append(p.halfSample, pcm...), nil
	}
	if whole := len(pcm) - len(pcm)%sampleBytes; whole < len(pcm) {
		pcm, p.halfSample = pcm[:whole], bytes.Clone(pcm[whole:])
	}
	if !p.mouth.write(pcm) {
		return final(codeBacklog, `at most 120 s of sound may wait to be spoken: send the rest after "spoken"`)
	}
	return nil
}

func (p *program) obey(ctx context.Context, text []byte) error {
	c, err := parseCommand(text)
	switch {
	case err != nil:
		return err
	case c.Type == "clear":
		p.halfSample = nil
		p.note(clearedEvent(p.mouth.clear()))
	default:
		go p.awaitOutcome(ctx, c.ID, p.lesson.Send(c.message()))
	}
	return nil
}

// awaitOutcome tells of every failure, and of the success of a message that has an ID.
func (p *program) awaitOutcome(ctx context.Context, id json.RawMessage, delivery *client.Delivery) {
	if err := delivery.Wait(ctx); err != nil && !errors.Is(err, context.Canceled) {
		p.note(event{"type": "sent", "id": id, "error": failureOf(err)})
	} else if err == nil && id != nil {
		p.note(event{"type": "sent", "id": id})
	}
}

// close says why, to a program that still reads.
func (p *program) close(ended *failure) {
	const within, mostReason = 2 * time.Second, 123
	giveUp := time.AfterFunc(within, func() { _ = p.socket.CloseNow() })
	defer giveUp.Stop()
	defer func() { _ = p.socket.CloseNow() }()
	if ended == errLeft {
		return
	}
	status, reason := websocket.StatusTryAgainLater, ended.Error()
	if ended.Final {
		status = websocket.StatusPolicyViolation
	}
	text, _ := json.Marshal(event{"type": "error", "code": ended.Code, "message": ended.Message, "final": ended.Final})
	if p.socket.Write(context.Background(), websocket.MessageText, text) == nil {
		_ = p.socket.Close(status, strings.ToValidUTF8(reason[:min(len(reason), mostReason)], ""))
	}
}
