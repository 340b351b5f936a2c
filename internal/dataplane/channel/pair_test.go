package channel

import (
	"bytes"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/transport"
)

const ms = time.Millisecond

func newEnds() (relay, client *Channel) {
	a, b := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	return New(transport.TrafficSecrets{Send: a, Receive: b}, true), New(transport.TrafficSecrets{Send: b, Receive: a}, false)
}

type arrival struct {
	value []byte
	at    time.Duration
}

// end is a Channel with its way out, and a record of what it did.
type end struct {
	*Channel
	out       *link.Pipe
	got       [lanes][]arrival
	datagrams [][]byte
}

// pair is both ends on a link, in virtual time.
type pair struct {
	t             testing.TB
	now           time.Duration
	relay, client *end
	cut           bool
}

func builtin(name string) link.Config {
	down, _ := link.Resolve(scenario.BuiltinLinks()[name], 0, 0)
	down.Bps = 0
	return down
}

func newPair(t testing.TB, config link.Config, seed uint64) *pair {
	relay, client := newEnds()
	down, up := link.NewAccess(config, config, seed, 0).NewPipes()
	return &pair{t: t, relay: &end{Channel: relay, out: down}, client: &end{Channel: client, out: up}}
}

// openPair returns a pair that has opened over a clean link, and has nothing more to say.
func openPair(t testing.TB) *pair {
	p := newPair(t, builtin("clean"), 1)
	p.run(time.Second)
	p.relay.datagrams, p.client.datagrams = nil, nil
	return p
}

func (p *pair) run(d time.Duration) {
	p.t.Helper()
	for until := p.now + d; p.now < until; p.now += ms {
		p.step(p.relay, p.client)
		p.step(p.client, p.relay)
	}
}

func (p *pair) step(e, peer *end) {
	p.t.Helper()
	for packet, ok := peer.out.Receive(p.now); ok; packet, ok = peer.out.Receive(p.now) {
		drop := e.Receive(bytes.Clone(packet.Data), func(lane Lane, value []byte) {
			e.got[lane] = append(e.got[lane], arrival{bytes.Clone(value), p.now})
		})
		if e.Err() != nil || drop != None && drop != Replayed {
			p.t.Fatalf("at %v: drop %d, error %v", p.now, drop, e.Err())
		}
	}
	for _, datagram := range pollAll(p.t, e.Channel, p.now) {
		if e.datagrams = append(e.datagrams, datagram); !p.cut {
			e.out.Send(p.now, link.Packet{Data: datagram})
		}
	}
}

// pollAll also checks what holds for any Channel: it runs dry, keeps its size, and agrees with Due.
func pollAll(t testing.TB, c *Channel, now time.Duration) (all [][]byte) {
	t.Helper()
	for lane := range lanes {
		for c.Due(lane) <= now {
			datagram := c.Poll(now, lane, nil)
			if len(datagram) == 0 && c.Err() == nil || len(datagram) > MaxDatagram || len(all) > 100 {
				t.Fatalf("datagram %d has %d bytes", len(all), len(datagram))
			}
			all = append(all, datagram)
		}
		if len(c.Poll(now, lane, nil)) > 0 {
			t.Fatal("a datagram left before it was due")
		}
	}
	return all
}

// numbered is a value that shows its number in every byte.
func numbered(n, size int) []byte {
	value := be.AppendUint32(nil, uint32(n))
	for i := 4; i < size; i++ {
		value = append(value, byte(n+i/7))
	}
	return value
}

func numberOf(t testing.TB, value []byte) int {
	t.Helper()
	n := int(be.Uint32(value))
	if !bytes.Equal(value, numbered(n, len(value))) {
		t.Fatalf("value %d is damaged", n)
	}
	return n
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func ignore(Lane, []byte) {}

// bare is a frame with an empty receipt, and then any bytes.
func bare(head byte, more ...byte) []byte { return append([]byte{head, 0, 0, 0, 0, 0, 0, 0}, more...) }

// sealed is any content, as an authentic record from this end.
func sealed(from *Channel, content []byte) []byte {
	return from.sealer.seal(append(beginRecord(nil), content...), 0)
}

// framed is any frame, in a proper packet from this end.
func framed(from *Channel, frame []byte) []byte {
	packet := from.association.begin(nil)
	return sealed(from, from.association.endData(append(from.association.beginData(packet), frame...), len(packet)))
}
