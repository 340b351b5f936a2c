package node

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// answerer answers each offer late, and drops its socket at some, as on a lossy link.
type answerer struct {
	t      *testing.T
	random *rand.Rand
	join   protocol.Join
	ice    transport.Credentials

	mu     sync.Mutex
	agreed map[string][]protocol.Track // by relay, from the last offer that it answered
}

func (a *answerer) run(ctx context.Context, url string) {
	const longestDelay, mostDrops = 80 * time.Millisecond, 2
	ctx, cancel := context.WithTimeout(ctx, 28*time.Second) // later, its session begins again for lack of media
	defer cancel()
	s, owner, began, drops := (*socket)(nil), "", time.Now(), 0
	redial := func() {
		time.Sleep(time.Duration(a.random.Int64N(int64(4 * longestDelay))))
		a.join.Age = time.Since(began)
		s = dial(a.t, url, a.join)
	}
	for redial(); ctx.Err() == nil; {
		var m protocol.Message
		switch err := wsjson.Read(ctx, s.conn, &m); {
		case ctx.Err() != nil:
		case err != nil:
			redial()
		case m.Type == protocol.TypeRoute:
			url = m.Route.Owner.URL
		case m.Type == protocol.TypeWelcome:
			owner, a.join.Connection = m.Relay, m.Connection
		case m.Type == protocol.TypeOffer && drops < mostDrops && a.random.IntN(8) == 0:
			drops++
			_ = s.conn.CloseNow()
		case m.Type == protocol.TypeOffer:
			time.Sleep(time.Duration(a.random.Int64N(int64(longestDelay))))
			answer := protocol.Message{Type: protocol.TypeAnswer, ID: m.ID, SDP: a.answer(owner, m.SDP, m.Tracks)}
			for _, part := range m.Standbys {
				answer.Standbys = append(answer.Standbys, protocol.StandbySDP{Relay: part.Relay, SDP: a.answer(part.Relay, part.SDP, part.Tracks)})
			}
			s.send(answer)
		}
	}
}

func (a *answerer) answer(relay, sdp string, tracks []protocol.Track) string {
	if sdp == "" {
		return ""
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.agreed[relay] = tracks
	offer := must(transport.ParseOffer(sdp))
	// Each connection keeps SSRCs of its own.
	var seed [32]byte
	copy(seed[:], offer.ICE.Ufrag+offer.ICE.Password)
	ssrcs := rand.New(rand.NewChaCha8(seed))
	answer := transport.Answer{ICE: a.ice, Fingerprint: "sha-256 CD", Sent: []track.Encoding{{SSRC: ssrcs.Uint32()}, {SSRC: ssrcs.Uint32(), RTX: ssrcs.Uint32()}}}
	return answer.Marshal(offer)
}

// lacks says what is missing, unless it has agreed to so many tracks with each of so many relays.
func (a *answerer) lacks(relays, tracks int) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.agreed) < relays || slices.ContainsFunc(slices.Collect(maps.Values(a.agreed)), func(got []protocol.Track) bool { return len(got) != tracks }) {
		return fmt.Errorf("it has agreed to %+v", a.agreed)
	}
	return nil
}

func TestNoOfferIsLostWhenPublishersArriveWhileOthersAreOutstanding(t *testing.T) {
	t.Parallel()
	// A standby that these clients never connect to is asked again and again, which would make up for a lost offer.
	t.Run("alone", func(t *testing.T) { joinAtOnce(t, 1, 5) })
	t.Run("with a standby", func(t *testing.T) { joinAtOnce(t, 2, 2) })
}

func joinAtOnce(t *testing.T, relays, lessons int) {
	t.Parallel()
	s := newSite(t)
	first := s.start("first")
	if relays > 1 {
		s.start("second")
	}
	class := []string{"ann", "bob", "cy", "di", "ed"}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var all []*answerer
	for i := range lessons {
		id := fmt.Sprint("lesson", i)
		tokens := makeRoom(t, first.api, id, class...)
		if relays > 1 {
			placeRoom(t, first.api, id, tokens["ann"])
		}
		for _, member := range class {
			a := &answerer{
				t: t, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), join: joinAs(tokens[member]),
				ice: transport.NewCredentials(), agreed: map[string][]protocol.Track{},
			}
			a.join.Standbys, a.join.Tracks = true, "microphone,camera"
			all = append(all, a)
			running.Go(func() { a.run(ctx, first.url) })
		}
	}
	for _, a := range all {
		eventually(t, "offers of every other member", func(context.Context) error { return a.lacks(relays, 2*(len(class)-1)) })
	}
}
