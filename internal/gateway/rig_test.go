package gateway_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestMain(m *testing.M) { harnesstest.Main(m) }

// patience is for a slow and busy machine. No test waits that long when it passes.
const patience = time.Minute

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// school is a cluster with a gateway, as real processes.
type school struct {
	*harness.Cluster
	*client.API
	gateway harness.Service
	url     string
}

func newSchool(t testing.TB, nodes int, args ...string) *school {
	s := &school{Cluster: harnesstest.Start(t, nodes, append([]string{"--shards=1"}, args...)...)}
	var err error
	s.API, err = client.NewAPI(client.APIConfig{URLs: s.URLs(), Key: s.Keys.APIKeys[0]})
	must(t, err)
	return s
}

// withGateway returns the same school with a new one.
func (s school) withGateway(t testing.TB, args ...string) *school {
	at, err := harness.ReservePort()
	must(t, err)
	s.url = "wss://" + at.String() + "/v1/audio"
	if !slices.Contains(args, "--tls-cert") {
		s.url, args = "ws://"+at.String()+"/v1/audio", append(args, "--plain-http")
	}
	s.gateway, err = s.StartGateway(t.Context(), at, args...)
	must(t, err)
	t.Cleanup(s.gateway.Stop)
	return &s
}

// newRoom has the tutor tom, the student ann, and the assistant aide.
func (s *school) newRoom(t testing.TB, id string) {
	_, err := s.PutRoom(t.Context(), id, client.RoomChange{Members: []client.Member{
		{ID: "tom", Role: client.Tutor}, {ID: "ann", Name: "Ann"}, {ID: "aide", Role: client.Assistant},
	}})
	must(t, err)
}

func (s *school) token(t testing.TB, room, member string) string {
	token, err := s.Token(t.Context(), room, member, 0)
	must(t, err)
	return token.Token
}

// sound is one binary frame.
type sound struct {
	Member, Source string
	Captured       int64
	arrived        time.Time
	samples        []int16
}

func (s sound) loud() bool { return slices.Max(s.samples) > 2000 }

// program knows only what docs/assistants.md says.
type program struct {
	t      testing.TB
	socket *websocket.Conn

	mu     sync.Mutex
	events []string
	sounds []sound
	ended  error
}

func (s *school) join(t testing.TB, room, member string) *program {
	p := dial(t, s.url, s.token(t, room, member), nil)
	p.told(`"type":"joined"`, `"member":"`+member+`"`, `"room":"`+room+`"`)
	return p
}

func dial(t testing.TB, url, token string, through *http.Client) *program {
	socket, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{ //nolint:bodyclose // the library does
		HTTPClient: through, HTTPHeader: http.Header{"Authorization": {"Bearer " + token}},
	})
	must(t, err)
	socket.SetReadLimit(1 << 20)
	t.Cleanup(func() { _ = socket.CloseNow() })
	p := &program{t: t, socket: socket}
	go p.read()
	return p
}

func (p *program) read() {
	for p.ended == nil {
		kind, frame, err := p.socket.Read(context.Background())
		p.mu.Lock()
		if p.ended = err; kind == websocket.MessageBinary {
			head, pcm, _ := bytes.Cut(frame, []byte("\n"))
			s := sound{arrived: time.Now(), samples: make([]int16, len(pcm)/2)}
			_, _ = binary.Decode(pcm, binary.LittleEndian, s.samples)
			if json.Unmarshal(head, &s) != nil || len(head)%2 == 0 {
				p.ended = fmt.Errorf("a frame begins with %q", head)
			}
			p.sounds = append(p.sounds, s)
		} else if err == nil {
			p.events = append(p.events, string(frame))
		}
		p.mu.Unlock()
	}
}

func (p *program) await(what string, holds func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(5 * time.Millisecond) {
		p.mu.Lock()
		done, ended, events := holds(), p.ended, slices.Clone(p.events)
		p.mu.Unlock()
		if done {
			return
		} else if ended != nil || time.Now().After(deadline) {
			p.t.Fatalf("waited in vain for %s, after %v: %v", what, events, ended)
		}
	}
}

// told waits for an event with all the parts, and forgets those up to it.
func (p *program) told(parts ...string) (event string) {
	p.t.Helper()
	p.await(fmt.Sprint(parts), func() bool {
		i := slices.IndexFunc(p.events, func(e string) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(e, part) })
		})
		if i >= 0 {
			event, p.events = p.events[i], p.events[i+1:]
		}
		return i >= 0
	})
	return event
}

// ends waits for an error, and for the close that repeats it.
func (p *program) ends(code, words string) {
	p.t.Helper()
	p.told(`"type":"error"`, `"code":"`+code+`"`, words)
	p.await("the close", func() bool { return p.ended != nil && strings.Contains(p.ended.Error(), code) })
}

// heard returns a member's loud frames that came after a time.
func (p *program) heard(member string, after time.Time) []sound {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.loudSince(member, after)
}

func (p *program) loudSince(member string, after time.Time) []sound {
	return slices.DeleteFunc(slices.Clone(p.sounds), func(s sound) bool { return s.Member != member || !s.arrived.After(after) || !s.loud() })
}

// hears waits for half a second more of a member.
func (p *program) hears(member string) (sounds []sound) {
	p.t.Helper()
	now := time.Now()
	p.await(member+"'s voice", func() bool { sounds = p.loudSince(member, now); return len(sounds) >= 25 })
	return sounds
}

// A write fails only once the gateway has closed the socket, which the reader sees.
func (p *program) say(pcm []byte) { _ = p.socket.Write(p.t.Context(), websocket.MessageBinary, pcm) }
func (p *program) send(text string) {
	_ = p.socket.Write(p.t.Context(), websocket.MessageText, []byte(text))
}

func tone(hz, seconds float64, rate int) (pcm []byte) {
	for i := range int(seconds * float64(rate)) {
		pcm = binary.LittleEndian.AppendUint16(pcm, uint16(int16(10_000*math.Sin(2*math.Pi*hz*float64(i)/float64(rate)))))
	}
	return pcm
}

// pitchOf counts rising zero crossings in frames of 20 ms, and gives the middle one's rate.
func pitchOf(sounds []sound) int {
	var pitches []int
	for _, s := range sounds {
		crossings := 0
		for i := 1; i < len(s.samples); i++ {
			if s.samples[i-1] < 0 && s.samples[i] >= 0 {
				crossings++
			}
		}
		pitches = append(pitches, 50*crossings)
	}
	slices.Sort(pitches)
	return pitches[len(pitches)/2]
}

func pcmOf(sounds []sound) *bytes.Buffer {
	pcm := new(bytes.Buffer)
	for _, s := range sounds {
		_ = binary.Write(pcm, binary.LittleEndian, s.samples) // a buffer takes it all
	}
	return pcm
}
