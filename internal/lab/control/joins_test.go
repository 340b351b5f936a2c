package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// visitFor is short, because a relay lets only so many clients wait for their media at once.
const visitFor = time.Second

// visit is a member's signalling without their media: a session to the owner, which opens those on the standbys.
type visit struct {
	join    protocol.Join
	client  *http.Client
	sockets []*websocket.Conn
	route   protocol.Route
}

// enter returns once the room's owner has welcomed the member.
func (v *visit) enter(ctx context.Context, url string) error {
	for {
		relay, err := v.dial(ctx, url)
		if err != nil || relay == v.route.Owner.ID {
			return err
		}
		url = v.route.Owner.URL
	}
}

// dial returns the relay that welcomed the member, or none if it sent them elsewhere.
func (v *visit) dial(ctx context.Context, url string) (relay string, err error) {
	//nolint:bodyclose // the connection owns it
	socket, _, err := websocket.Dial(ctx, v.join.URL(url), &websocket.DialOptions{Subprotocols: v.join.Subprotocols(), HTTPClient: v.client})
	if err != nil {
		return "", err
	}
	v.sockets = append(v.sockets, socket)
	for routed := false; relay == "" || !routed; {
		var m protocol.Message
		switch err := wsjson.Read(ctx, socket, &m); {
		case routed && (err != nil || m.Error != nil) && ctx.Err() == nil:
			return "", nil
		case err != nil:
			return "", err
		case m.Error != nil:
			return "", m.Error
		case m.Type == protocol.TypeRoute:
			v.route, routed = *m.Route, true
		case m.Type == protocol.TypeWelcome:
			relay = m.Relay
		}
	}
	return relay, nil
}

func (v *visit) leave(ctx context.Context) {
	for _, socket := range v.sockets {
		_ = wsjson.Write(ctx, socket, protocol.Message{Type: protocol.TypeLeave})
		_ = socket.CloseNow()
	}
}

// newVisit gives the member connections of their own, not those that are kept for the API.
func (c *target) newVisit(token api.Token) *visit {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls}}
	return &visit{join: protocol.Join{Token: token.Token, Client: rand.Text(), Standbys: true}, client: client}
}

// BenchmarkJoins takes two people through each room in turn. In a running cluster,
// BenchmarkFill must have made them. So the store also sees them leave, and the
// rooms give up their relays. Every tenth visit changes the budget of its running room.
func BenchmarkJoins(b *testing.B) {
	target, ctx := startTarget(b, *size, "--capacity", "1000000"), b.Context()
	if target.local != nil {
		createRooms(b, target)
	}
	defer target.watchTakeovers(b)()
	var tokens, changes timings
	var visits sync.WaitGroup
	atRate(b, "get a token and join", min(2**rooms, int(cmp.Or(*duration, time.Minute).Seconds())**rate), func(i int) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		id, node, began := lessonID(i/2), target.node(i), time.Now()
		token, err := node.Token(ctx, id, class(i / 2)[i%2].ID, 0)
		tokens.add(time.Since(began), err)
		v := target.newVisit(token)
		if err == nil {
			err = v.enter(ctx, token.URLs[0])
		}
		visits.Go(func() {
			defer cancel()
			defer v.leave(ctx)
			if err != nil {
				return
			}
			if began := time.Now(); i%10 == 0 {
				_, err := target.node(i/10).SetBudget(ctx, id, api.BudgetChange{BurstBytes: &i})
				changes.add(time.Since(began), err)
			}
			wait.Sleep(ctx, visitFor)
		})
		return err
	})
	visits.Wait()
	tokens.print(b, "get a token")
	changes.print(b, "change a running lesson's budget")
}

var takeoverSeries = regexp.MustCompile(`(?m)^brightrelay_cluster_events_total{event="takeovers_(\w+)"} (\S+)$`)

// takeovers sums up the nodes' counts, by cause.
func (c *target) takeovers(t testing.TB) map[string]float64 {
	counts := map[string]float64{}
	for _, node := range c.nodes {
		text, err := scrape(t.Context(), node)
		must(t, err)
		for _, series := range takeoverSeries.FindAllStringSubmatch(text, -1) {
			n, err := strconv.ParseFloat(series[2], 64)
			must(t, err)
			counts[series[1]] += n
		}
	}
	return counts
}

// watchTakeovers fails a benchmark in which a room changes hands, since it breaks no relay.
func (c *target) watchTakeovers(b *testing.B) (end func()) {
	if *first > 0 { // another generator does it
		return func() {}
	}
	before := c.takeovers(b)
	return func() {
		for cause, n := range c.takeovers(b) {
			if n != before[cause] {
				b.Errorf("%.0f rooms were taken over as %q", n-before[cause], cause)
			}
		}
	}
}

func TestATimetableUsesNoCapacity(t *testing.T) {
	s, ctx := startShell(t, 3), t.Context()
	for i := range 300 {
		must(t, s.insist(ctx, func(ctx context.Context, node *api.Client) error {
			_, err := node.PutRoom(ctx, lessonID(i), api.RoomChange{Members: class(0)})
			return err
		}))
	}
	token, err := s.nodes[0].Token(ctx, lessonID(7), class(0)[0].ID, 0)
	must(t, err)
	v := s.newVisit(token)
	defer v.leave(ctx)
	must(t, v.enter(ctx, token.URLs[0]))
	must(t, s.insist(ctx, func(ctx context.Context, node *api.Client) error {
		relays, err := node.Relays(ctx)
		reserved, members := 0, len(class(0))
		for _, relay := range relays {
			reserved += relay.Reserved
		}
		if err == nil && reserved != members*(members-1) {
			return notYet("the relays keep %d streams", reserved)
		}
		return err
	}))
}

// notYet is an error for which insist tries again.
func notYet(format string, args ...any) error {
	return &api.Error{Code: api.CodePending, Message: fmt.Sprintf(format, args...)}
}
