package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

// proxied is a node whose clients signal through a proxy, while their media goes past it.
type proxied struct {
	*local
	silent    atomic.Bool // it passes nothing on, and closes nothing
	noChannel atomic.Bool // it takes the request for one out of each dial
	attached  sync.Map    // the tokens of dials that named a connection

	mu    sync.Mutex
	gates map[string]func() // by token: each ends that member's sockets, and refuses later ones
	open  map[string]context.Context
}

func (s *site) startProxied(name string) *proxied {
	p, listen := &proxied{gates: map[string]func(){}, open: map[string]context.Context{}}, freeAddress(s.t)
	relay := httputil.NewSingleHostReverseProxy(must(url.Parse("http://" + listen)))
	relay.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		join, _ := protocol.ParseJoin(r)
		if join.Connection != "" {
			p.attached.Store(join.Token, true)
		}
		if query := r.URL.Query(); p.noChannel.Load() {
			query.Del("socket")
			r.URL.RawQuery = query.Encode()
		}
		open, _ := p.gate(join.Token)
		relay.ServeHTTP(w, r.WithContext(open))
	}))
	s.t.Cleanup(server.Close)
	front := must(link.ListenTCP("127.0.0.1:0", server.Listener.Addr().String(), link.Path{
		Access: link.NewAccess(link.Config{}, link.Config{}, 1, 0),
		Cut:    func() (up, down bool) { return p.silent.Load(), p.silent.Load() },
	}))
	s.t.Cleanup(func() { _ = front.Close() })
	p.local = s.start(name, "--url", "http://"+front.Addr().String(), "--listen", listen)
	p.api.URL = "http://" + listen
	return p
}

func (p *proxied) gate(token string) (open context.Context, shut func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open[token] == nil {
		p.open[token], p.gates[token] = context.WithCancel(context.Background())
	}
	return p.open[token], p.gates[token]
}

func (p *proxied) hasAttached(tokens []string) bool {
	return !slices.ContainsFunc(tokens, func(token string) bool { _, has := p.attached.Load(token); return !has })
}

func (p *proxied) refuse(tokens ...string) {
	for _, token := range tokens {
		_, shut := p.gate(token)
		shut()
	}
}

// proxiedLesson has ann and bob in a room.
type proxiedLesson struct {
	t      *testing.T
	site   *site
	api    *api.Client
	nodes  map[string]*proxied
	urls   []string
	tokens []string
	ann    *client.Client
	before api.Room
	// annIsMuted is what bob has been told.
	annIsMuted atomic.Bool
}

// newProxiedLesson returns one whose first standby is warm.
func newProxiedLesson(t *testing.T) *proxiedLesson {
	l := newProxiedNodes(t, "first", "second", "third")
	l.join()
	l.before = awaitRoom(t, l.api, "maths", "both connect to the standby", func(r api.Room) bool {
		return r.Standby != "" && l.nodes[r.Standby].hasAttached(l.tokens)
	})
	return l
}

func newProxiedNodes(t *testing.T, names ...string) *proxiedLesson {
	l := &proxiedLesson{t: t, site: newSite(t), nodes: map[string]*proxied{}}
	for _, name := range names {
		l.nodes[name] = l.site.startProxied(name)
		l.urls = append(l.urls, l.nodes[name].url)
	}
	l.api = l.nodes["first"].api
	return l
}

func (l *proxiedLesson) join() {
	t, urls := l.t, l.urls
	tokens := makeRoom(t, l.api, "maths", "ann", "bob")
	l.tokens, l.ann = []string{tokens["ann"], tokens["bob"]}, joinWithMedia(t, urls, tokens["ann"])
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	t.Cleanup(must(client.Join(ctx, client.Config{URLs: urls, Token: tokens["bob"], Audio: true, OnPeople: func(people []client.Person) {
		l.annIsMuted.Store(slices.ContainsFunc(people, func(p client.Person) bool { return p.Member == "ann" && p.State.AudioMuted }))
	}})).Close)
}

// blamesAnOwner reports whether a standby has complained of signalling.
func (l *proxiedLesson) blamesAnOwner() bool {
	for _, n := range l.nodes {
		if !strings.Contains(must(metricsOf(l.t.Context(), n.api)), `{event="owner_unsignalled"} 0`) {
			return true
		}
	}
	return false
}

// expectNoMove covers every cause, of which a stall of the owner is one.
func (l *proxiedLesson) expectNoMove() {
	if r := must(l.api.Room(l.t.Context(), "maths")); r.Epoch > 1 {
		timed.Missed(l.t, "the lesson has moved: %+v", r)
	}
}

// expectNews has ann mute, and waits until bob knows.
func (l *proxiedLesson) expectNews() {
	l.ann.SetTrackState(client.TrackState{AudioMuted: true})
	eventually(l.t, "bob learns that ann has muted", func(context.Context) error {
		if !l.annIsMuted.Load() {
			return errors.New("he does not")
		}
		return nil
	})
}

func TestALessonLeavesARelayThatItsClientsCannotSignalWith(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*proxiedLesson, *proxied){
		"its proxy refuses": func(l *proxiedLesson, p *proxied) { p.refuse(l.tokens...) },
		"its proxy hangs":   func(_ *proxiedLesson, p *proxied) { p.silent.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newProxiedLesson(t)
			fault(l, l.nodes[l.before.Owner])
			awaitRoom(t, l.api, "maths", "move", func(r api.Room) bool { return r.Owner != l.before.Owner })
			l.expectNews()
		})
	}
}

func TestALessonWithoutSignallingMovesToAStandbyThatItsClientsHaveNotHeardOf(t *testing.T) {
	t.Parallel()
	l, later := newProxiedNodes(t, "first"), "http://"+freeAddress(t)
	l.urls = append(l.urls, later)
	l.join()
	l.nodes["first"].refuse(l.tokens...)
	l.site.start("second", "--url", later)
	awaitRoom(t, l.api, "maths", "move", func(r api.Room) bool { return r.Owner == "second" })
	l.expectNews()
}

func TestARelayThatItsClientsCannotSignalWithIsNoFirstStandby(t *testing.T) {
	t.Parallel()
	l := newProxiedLesson(t)
	l.nodes[l.before.Standby].refuse(l.tokens...)
	awaitRoom(t, l.api, "maths", "change its standby", func(r api.Room) bool {
		return r.Standby != "" && !slices.Contains([]string{r.Owner, r.Standby}, l.before.Standby)
	})
}

func TestNoRoomMovesForOneMembersSignallingOrForAllRelays(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	one, all := newProxiedLesson(t), newProxiedLesson(t)
	one.nodes[one.before.Owner].refuse(one.tokens[0])
	for _, n := range all.nodes {
		n.silent.Store(true)
	}
	time.Sleep(12 * time.Second) // a move takes 9 s
	for _, n := range all.nodes {
		n.silent.Store(false)
	}
	for _, l := range []*proxiedLesson{one, all} {
		l.expectNews()
		if l.blamesAnOwner() {
			t.Errorf("%+v became %+v", l.before, must(l.api.Room(t.Context(), "maths")))
		}
		l.expectNoMove()
	}
}

// startClosed starts a node whose media port is closed to clients, and whose URL they know.
func (l *proxiedLesson) startClosed(url string) *local {
	media := netip.MustParseAddrPort(freeAddress(l.t))
	g := newFirewall(l.t, media.String())
	closed := l.site.start("closed", "--url", url, "--turn=off", "--media-advertise", g.LocalAddr().String(), "--media-port", fmt.Sprint(media.Port()))
	select {
	case <-g.passed:
	case <-time.After(patience):
		l.t.Fatal("no node has tried the port")
	}
	return closed
}

// awaitEvents waits until a node has counted one of some events so often, and returns the counts.
func awaitEvents(t *testing.T, n *local, times int, events ...string) map[string]int {
	counts := map[string]int{}
	eventually(t, fmt.Sprint(times, " of ", events), func(ctx context.Context) error {
		metrics, err := metricsOf(ctx, n.api)
		for _, event := range events {
			_, rest, _ := strings.Cut(metrics, `{event="`+event+`"} `)
			var count int
			_, _ = fmt.Sscan(rest, &count)
			counts[event] = count
		}
		if err == nil && slices.Max(slices.Collect(maps.Values(counts))) < times {
			err = fmt.Errorf("the counts are %v", counts)
		}
		return err
	})
	return counts
}

func TestALessonWithoutSignallingStaysAwayFromAStandbyThatItsMediaHasMissed(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	l, later := newProxiedNodes(t, "first"), "http://"+freeAddress(t)
	l.urls = append(l.urls, later)
	closed := l.startClosed(later)
	eventually(t, "drain", func(ctx context.Context) error { return l.api.Drain(ctx, "closed", true) })
	l.nodes["first"].noChannel.Store(true) // or the members would have no cause to look for another relay
	l.join()
	eventually(t, "end of the drain", func(ctx context.Context) error { return l.api.Drain(ctx, "closed", false) })
	awaitEvents(t, closed, 4, "sessions_opened") // so each has tried in vain
	l.nodes["first"].refuse(l.tokens...)
	if counts := awaitEvents(t, closed, 4, "owner_unsignalled", "unsignalled_stays"); counts["owner_unsignalled"] > 0 {
		t.Errorf("the standby has asked for the room: %v", counts)
	}
	l.expectNoMove()
}

func TestALessonWithoutSignallingDoesNotTryAClosedStandby(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	l, later := newProxiedNodes(t, "first"), "http://"+freeAddress(t)
	l.urls = append(l.urls, later)
	l.nodes["first"].noChannel.Store(true) // or the members could try the standby beforehand
	l.join()
	l.nodes["first"].refuse(l.tokens...)
	closed := l.startClosed(later)
	if counts := awaitEvents(t, closed, 4, "owner_unsignalled", "unsignalled_stays"); counts["owner_unsignalled"] > 0 {
		t.Errorf("the standby has asked for a lesson whose media works: %v", counts)
	}
	l.expectNoMove()
}

func TestALessonWithOnlyItsChannelsStaysAwayFromAClosedStandby(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	l, later := newProxiedNodes(t, "first"), "http://"+freeAddress(t)
	l.urls = append(l.urls, later)
	l.join()
	l.nodes["first"].refuse(l.tokens...)
	closed := l.startClosed(later)
	awaitRoom(t, l.api, "maths", "get a standby", func(r api.Room) bool { return r.Standby != "" })
	time.Sleep(12 * time.Second) // a move takes 9 s
	if counts := awaitEvents(t, closed, 0, "owner_unsignalled"); counts["owner_unsignalled"] > 0 {
		t.Errorf("the standby has asked for a lesson whose media works: %v", counts)
	}
	l.expectNoMove()
	l.expectNews()
	awaitRoom(t, l.api, "maths", "be where it began", func(r api.Room) bool { return r.Owner == "first" })
}
