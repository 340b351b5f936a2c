package node

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// patience is for what must happen. It is far above the usual time, for a busy machine.
const patience = 45 * time.Second

func TestMain(m *testing.M) {
	// Each test runs a cluster, whose nodes take each other for dead if they must wait for a core.
	must(0, flag.Set("test.parallel", fmt.Sprint(max(2, runtime.GOMAXPROCS(0)/3))))
	harnesstest.Main(m)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t *testing.T, what string, try func(context.Context) error) {
	t.Helper()
	var before error // the last try often says only that time ran out
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithDeadline(t.Context(), deadline)
		err := try(ctx)
		cancel()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s: %v (the try before: %v)", what, err, before)
		}
		before = err
	}
}

// parse reads settings as `serve` does.
func parse(args ...string) (Settings, error) {
	var cli struct {
		Serve struct {
			Settings `envprefix:"BRIGHTRELAY_"`
		} `cmd:""`
	}
	_, err := must(kong.New(&cli)).Parse(append([]string{"serve"}, args...))
	return cli.Serve.Settings, err
}

func freeAddress(t *testing.T) string {
	address, err := harness.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	return address.String()
}

// local is a node in the test's own process, where the race detector sees it.
type local struct {
	url  string
	api  *api.Client
	done chan struct{}
	err  error // set before done is closed
	stop func()
}

// site starts local nodes that share keys, and a store that the first one embeds.
type site struct {
	t      *testing.T
	keys   *pki.Keys
	store  string
	http   *http.Client
	clock  func() time.Time // of the next node
	lookUp resolver         // likewise
	// deregisters has a node leave the list when it stops, as a real one does. Otherwise a stop stands for a crash.
	deregisters bool
}

func newSite(t *testing.T) *site {
	keys := must(pki.Generate(filepath.Join(t.TempDir(), "keys"), "127.0.0.1"))
	return &site{t: t, keys: keys, store: "first=" + freeAddress(t), http: http.DefaultClient, clock: time.Now, lookUp: net.DefaultResolver.LookupNetIP}
}

// launch does not wait for the node to be ready.
func (s *site) launch(name string, args ...string) *local {
	settings := must(parse(append([]string{
		"--name", name, "--url", "http://" + freeAddress(s.t), "--keys", s.keys.Dir, "--data-dir", s.t.TempDir(),
		"--peer-listen", freeAddress(s.t), "--store-members", s.store, "--media-port", "0", "--shards", "1", "--log-level", "error",
	}, args...)...))
	settings.staysListed = !s.deregisters
	ctx, cancel := context.WithCancel(context.Background())
	n := &local{url: settings.URL, done: make(chan struct{})}
	n.api = &api.Client{URL: n.url, Key: s.keys.APIKeys[0], HTTP: s.http}
	n.stop = sync.OnceFunc(func() { cancel(); <-n.done })
	clock, lookUp := s.clock, s.lookUp
	go func() {
		defer close(n.done)
		n.err = run(ctx, settings, clock, lookUp)
	}()
	s.t.Cleanup(n.stop)
	return n
}

func (s *site) start(name string, args ...string) *local {
	s.t.Helper()
	n := s.launch(name, args...)
	eventually(s.t, name+" is not ready", func(context.Context) error {
		select {
		case <-n.done:
			s.t.Fatalf("%s ended: %v", name, n.err)
		default:
		}
		return expectStatus(s.http, n.url+"/readyz", http.StatusOK)
	})
	return n
}

func expectStatus(client *http.Client, url string, status int) error {
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != status {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return nil
}

// makeRoom returns the tokens of a new room's members, by ID.
func makeRoom(t *testing.T, client *api.Client, id string, members ...string) map[string]string {
	t.Helper()
	var change api.RoomChange
	for _, member := range members {
		change.Members = append(change.Members, api.Member{ID: member, Name: "<b>" + member})
	}
	tokens := map[string]string{}
	eventually(t, "make a room", func(ctx context.Context) error {
		_, err := client.PutRoom(ctx, id, change)
		for _, member := range members {
			token, tokenErr := client.Token(ctx, id, member, 0)
			tokens[member], err = token.Token, errors.Join(err, tokenErr)
		}
		return err
	})
	return tokens
}

// placeRoom has a member dial until the room has a standby, and leaves nobody in it.
func placeRoom(t *testing.T, client *api.Client, id, token string) api.Room {
	t.Helper()
	return placeRoomAs(t, client, id, joinAs(token))
}

func placeRoomAs(t *testing.T, client *api.Client, id string, join protocol.Join) (r api.Room) {
	t.Helper()
	eventually(t, "place the room", func(ctx context.Context) (err error) {
		s := dial(t, client.URL, join)
		s.next(protocol.TypeRoute)
		_ = s.conn.CloseNow()
		if r, err = client.Room(ctx, id); err == nil && r.Standby == "" {
			err = fmt.Errorf("the room is %+v", r)
		}
		return err
	})
	return r
}

// awaitRoom returns a room once it passes the test.
func awaitRoom(t *testing.T, client *api.Client, id, what string, test func(api.Room) bool) (r api.Room) {
	t.Helper()
	eventually(t, what, func(ctx context.Context) (err error) {
		if r, err = client.Room(ctx, id); err == nil && !test(r) {
			err = fmt.Errorf("the room is %+v", r)
		}
		return err
	})
	return r
}

// socket speaks the protocol by hand, with no media, so a test decides what a client leaves unsaid.
type socket struct {
	t     *testing.T
	conn  *websocket.Conn
	inbox chan protocol.Message // unless nil, an attendee reads conn into it
}

func joinAs(token string) protocol.Join { return protocol.Join{Token: token, Client: rand.Text()} }

func dial(t *testing.T, url string, join protocol.Join) *socket {
	t.Helper()
	return dialWith(t, http.DefaultClient, url, join)
}

func dialWith(t *testing.T, client *http.Client, url string, join protocol.Join) *socket {
	t.Helper()
	//nolint:bodyclose // the connection owns it
	conn, _, err := websocket.Dial(t.Context(), join.URL(url), &websocket.DialOptions{
		Subprotocols: join.Subprotocols(), HTTPHeader: http.Header{"Origin": {"https://school.example"}},
		CompressionMode: protocol.Compression, HTTPClient: client,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.CloseNow() })
	return &socket{t: t, conn: conn}
}

// enter dials until the relay keeps the session.
func enter(t *testing.T, url string, join protocol.Join) (s *socket) {
	t.Helper()
	eventually(t, "join", func(context.Context) error {
		s = dial(t, url, join)
		if m := s.next(protocol.TypeWelcome); m.Error != nil {
			return m.Error
		}
		return nil
	})
	return s
}

func (s *socket) send(m protocol.Message) { _ = wsjson.Write(s.t.Context(), s.conn, m) }

func (s *socket) read(ctx context.Context) (m protocol.Message, err error) {
	if s.inbox == nil {
		err = wsjson.Read(ctx, s.conn, &m)
		return m, err
	}
	select {
	case m, open := <-s.inbox:
		if !open {
			return m, net.ErrClosed
		}
		return m, nil
	case <-ctx.Done():
		return m, ctx.Err()
	}
}

// next returns the next message of a type, or the error that comes before it.
func (s *socket) next(want ...protocol.Type) protocol.Message {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	for {
		m, err := s.read(ctx)
		if err != nil {
			s.t.Fatalf("no %s message: %v", want, err)
		}
		if slices.Contains(want, m.Type) || m.Type == protocol.TypeError {
			return m
		}
	}
}

func (s *socket) expect(want protocol.Type) protocol.Message {
	s.t.Helper()
	m := s.next(want)
	if m.Type != want {
		s.t.Fatalf("got %v, want a %s message", m.Error, want)
	}
	return m
}

func (s *socket) expectEnd(code protocol.Code) {
	s.t.Helper()
	if got := s.next(protocol.TypeError).Error; got.Code != code {
		s.t.Fatalf("ended with %v, want %s", got, code)
	}
}

func (s *socket) expectAlive() {
	s.t.Helper()
	s.send(protocol.Message{Type: protocol.TypePing, ID: 1})
	s.expect(protocol.TypePong)
}

// expectNoEpochAbove checks the routes that have come so far.
func (s *socket) expectNoEpochAbove(epoch uint64) {
	s.t.Helper()
	s.send(protocol.Message{Type: protocol.TypePing, ID: 1})
	for m := (protocol.Message{}); m.Type != protocol.TypePong; {
		if m = s.next(protocol.TypePong, protocol.TypeRoute); m.Error != nil || m.Route != nil && m.Route.Epoch > epoch {
			s.t.Fatalf("at epoch %d, got %+v %+v", epoch, m.Error, m.Route)
		}
	}
}

// awaitEpoch returns the first route above an epoch.
func (s *socket) awaitEpoch(above uint64) protocol.Route {
	s.t.Helper()
	for {
		if route := s.expect(protocol.TypeRoute).Route; route.Epoch > above {
			return *route
		}
	}
}
