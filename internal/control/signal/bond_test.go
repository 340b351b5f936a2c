package signal

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// fakeWebSocket is a Carrier whose pings get no answer.
type fakeWebSocket struct {
	sent    []protocol.Message
	arrives chan []byte
	closing sync.Once
}

func (w *fakeWebSocket) Send(m protocol.Message)  { w.sent = append(w.sent, m) }
func (*fakeWebSocket) SetReadLimit(int64)         {}
func (*fakeWebSocket) Ping(context.Context) error { return net.ErrClosed }
func (w *fakeWebSocket) Close(time.Duration)      { w.closing.Do(func() { close(w.arrives) }) }
func (w *fakeWebSocket) Read() ([]byte, error) {
	if data, open := <-w.arrives; open {
		return data, nil
	}
	return nil, net.ErrClosed
}

// bondRig is a bond that has begun on the channel, in virtual time.
type bondRig struct {
	*bond
	onChannel chan protocol.Envelope
	read      []string
}

func testBond(t *testing.T, test func(*testing.T, *bondRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &bondRig{onChannel: make(chan protocol.Envelope, 100)}
		r.bond, _ = (&Hub{bonds: map[bondKey]*bond{}}).bondOf(protocol.Join{Socket: 1}, true)
		r.addChannel(func(value []byte) { e, _ := protocol.ParseEnvelope(value); r.onChannel <- e }, 0)
		<-r.onChannel
		go func() {
			for data, err := r.Read(); err == nil; data, err = r.Read() {
				r.read = append(r.read, string(data))
			}
		}()
		test(t, r)
		r.end()
		time.Sleep(2 * rememberBondFor)
		if kept, _ := r.hub.bondOf(protocol.Join{Socket: 1}, false); kept != nil {
			t.Error("an ended bond is kept for good")
		}
	})
}

func (r *bondRig) arrives(number uint32, text string) {
	r.takeFromChannel(protocol.Envelope{Kind: protocol.KindMessage, Number: number, Body: []byte(text)})
	synctest.Wait()
}

func TestTheFirstCopyOfEachMessageIsRead(t *testing.T) {
	testBond(t, func(t *testing.T, r *bondRig) {
		webSocket := &fakeWebSocket{arrives: make(chan []byte)}
		r.Send(protocol.Message{Type: protocol.TypeWelcome})
		r.arrives(1, "one")
		r.addWebSocket(webSocket)
		r.arrives(3, "too early")
		for _, text := range []string{"a copy", "two", "three"} {
			webSocket.arrives <- []byte(text)
		}
		r.Send(protocol.Message{Type: protocol.TypeQuality})
		if synctest.Wait(); !slices.Equal(r.read, []string{"one", "two", "three"}) || len(webSocket.sent) != 2 || len(r.onChannel) != 1 {
			t.Errorf("read %q, and sent %v by WebSocket and %d by channel", r.read, webSocket.sent, len(r.onChannel))
		}
	})
}

func TestASocketLivesOnTheChannelAloneUntilAMessageIsLost(t *testing.T) {
	testBond(t, func(t *testing.T, r *bondRig) {
		r.Send(protocol.Message{Type: protocol.TypeWelcome})
		time.Sleep(time.Hour)
		if r.addWebSocket(&fakeWebSocket{arrives: make(chan []byte)}) {
			t.Error("a WebSocket joined that cannot be sent the first messages")
		}
		r.Send(protocol.Message{Type: protocol.TypeQuality})
		if r.arrives(1, "one"); r.ctx.Err() != nil || len(r.read) != 1 || len(r.onChannel) != 2 {
			t.Errorf("read %q, and sent %d: %v", r.read, len(r.onChannel), r.ctx.Err())
		}
		if r.arrives(3, "three"); r.ctx.Err() == nil || len(r.read) != 1 {
			t.Error("it went on after a gap")
		}
	})
}

func TestADeviceShowsOnTheChannelThatItIsThere(t *testing.T) {
	testBond(t, func(t *testing.T, r *bondRig) {
		for _, answers := range []bool{true, false} {
			if answers {
				go func() { r.takeFromChannel(<-r.onChannel) }()
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if got := r.pingAny(ctx); got != answers {
				t.Errorf("answered: %v, and the ping says %v", answers, got)
			}
			cancel()
		}
	})
}
