package message

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

const step = 10 * time.Millisecond

// pipe is one direction of a connection.
type pipe struct{ values [][]byte }

type up struct{ *pipe }

func (u up) Send(value []byte) bool { u.pipe.Send(value); return true }

func (p *pipe) Send(value []byte) { p.values = append(p.values, value) }

func (p *pipe) Cancel(prefix []byte) {
	for i, value := range p.values {
		if bytes.HasPrefix(value, prefix) {
			p.values[i] = value[:len(value)-1]
		}
	}
}

func (p *pipe) take(most int) (values [][]byte) {
	n := min(most, len(p.values))
	values, p.values = p.values[:n], p.values[n:]
	return values
}

type member struct {
	Endpoint
	id         string
	up, down   *pipe
	ups, downs int // how many values its link carries in a step
	got        map[string][]int
	outcomes   map[int]*Error
	sent       int
}

// class is a relay and its clients, in virtual time.
type class struct {
	t       *testing.T
	now     time.Duration
	x       *Exchange
	members []*member
	apart   bool // nothing may reach member 1
}

func (*class) Refusal(string) Code          { return "" }
func (c *class) MayReach(_, to string) bool { return !c.apart || to != "m1" }

func newClass(t *testing.T, size int) *class {
	c := &class{t: t, x: &Exchange{}}
	for i := range size {
		m := &member{id: fmt.Sprint("m", i), ups: 1000, downs: 1000, got: map[string][]int{}, outcomes: map[int]*Error{}}
		m.OnMessage = func(from string, content Content) {
			n, _ := strconv.Atoi(content.Topic)
			m.got[from] = append(m.got[from], n)
		}
		c.members = append(c.members, m)
	}
	c.failOver()
	return c
}

func (c *class) failOver() {
	c.x = &Exchange{Epoch: c.x.Epoch + 1, Rules: c, Count: func(Code) {}}
	for _, m := range c.members {
		m.up, m.down = &pipe{}, &pipe{}
	}
	c.update()
}

func (c *class) update() {
	var parties []Party
	for _, m := range c.members {
		parties = append(parties, Party{Member: m.id, Client: m.id, Link: m.down})
	}
	c.x.Update(time.Time{}.Add(c.now), parties)
}

func (c *class) send(m *member, size int, to ...string) int {
	m.sent++
	n := m.sent
	m.Send(c.now, to, Content{Topic: strconv.Itoa(n), Data: make([]byte, size)}, func(err *Error) { m.outcomes[n] = err })
	return n
}

func (c *class) run(d time.Duration) {
	for until := c.now + d; c.now < until; c.now += step {
		if c.now%time.Second == 0 {
			c.update()
		}
		for _, m := range c.members {
			for _, value := range m.down.take(m.downs) {
				m.Receive(c.now, up{m.up}, 0, value)
			}
			m.Flush(c.now, up{m.up})
			for _, value := range m.up.take(m.ups) {
				if err := c.x.Receive(time.Time{}.Add(c.now), m.id, value); err != nil {
					c.t.Fatal(err)
				}
			}
		}
	}
}

func TestEachMessageArrivesOnceAndInOrderOrItsSenderIsTold(t *testing.T) {
	for seed := range uint64(100) {
		c, random, barring := newClass(t, 3), rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		owed := map[[2]*member][]int{}
		for range 1000 {
			m, other := c.members[random.IntN(3)], c.members[random.IntN(3)]
			switch draw := random.IntN(100); {
			case draw < 2:
				c.failOver()
			case draw < 5:
				m.up, m.down = &pipe{}, &pipe{}
				c.update()
			case draw < 15:
				m.ups, m.downs = random.IntN(3)*10, random.IntN(3)*10
			case draw < 20:
				c.apart = barring && !c.apart
				c.update()
			case m != other:
				owed[[2]*member{m, other}] = append(owed[[2]*member{m, other}], c.send(m, random.IntN(4000), other.id))
			case !barring:
				n := c.send(m, random.IntN(4000))
				for _, each := range slices.DeleteFunc(slices.Clone(c.members), func(each *member) bool { return each == m }) {
					owed[[2]*member{m, each}] = append(owed[[2]*member{m, each}], n)
				}
			}
			c.run(step)
		}
		for _, m := range c.members {
			m.ups, m.downs = 1000, 1000
		}
		c.run(2 * time.Second)
		for pair, sent := range owed {
			from, got := pair[0], pair[1].got[pair[0].id]
			missing := func(n int) bool { return !slices.Contains(got, n) }
			excused := func(n int) bool { return barring && missing(n) && from.outcomes[n] != nil }
			if !slices.Equal(got, slices.DeleteFunc(sent, excused)) || len(from.outcomes) != from.sent {
				t.Fatalf("seed %d: %s got %v from %s, and is owed %v", seed, pair[1].id, got, from.id, sent)
			}
			if !barring && slices.ContainsFunc(got, func(n int) bool { return from.outcomes[n] != nil }) {
				t.Fatalf("seed %d: one of %s's messages failed: %v", seed, from.id, from.outcomes)
			}
		}
	}
}

func TestAMissIsNotForgottenInAFailoverWhileAnotherRecipientIsAwaited(t *testing.T) {
	for _, queued := range []bool{false, true} {
		c := newClass(t, 3)
		sender, barred, slow := c.members[0], c.members[1], c.members[2]
		c.apart, barred.downs, slow.downs = !queued, 0, 0
		first := c.send(sender, 1, barred.id, slow.id)
		c.run(step)
		c.apart = true
		c.update()
		c.apart, barred.downs = false, 1000
		second := c.send(sender, 1, barred.id)
		c.run(time.Second)
		c.failOver()
		slow.downs = 1000
		c.run(time.Second)
		if got := barred.got[sender.id]; !slices.Contains(got, second) || sender.outcomes[first] == nil && !slices.Contains(got, first) {
			t.Errorf("they got %v, and the sender was told %v", got, sender.outcomes)
		}
	}
}

func TestOneWhoFloodsDelaysAnotherSenderByAWindowAtMost(t *testing.T) {
	c := newClass(t, 3)
	slow := c.members[2]
	slow.downs = 0
	for range 60 {
		c.send(c.members[0], MaxData)
	}
	c.run(time.Second)
	for range 100 {
		c.send(c.members[1], 20)
	}
	for slow.downs = 1; len(slow.got["m1"]) < 100 && c.now < Lifetime; {
		c.run(step)
	}
	if flood := len(slow.got["m0"]); flood == 0 || flood > 3 {
		t.Errorf("%d of the flood came first", flood)
	}
}

func TestARecipientWhoNeverConfirmsHoldsUpNobodyElse(t *testing.T) {
	c := newClass(t, 3)
	sender, deaf := c.members[0], c.members[2]
	deaf.ups = 0
	for range 7000 {
		c.send(sender, 100)
		c.run(step)
	}
	if got := len(c.members[1].got["m0"]); got != 7000 || len(deaf.got["m0"]) > window/100 || len(c.x.mailboxes[0].posts) > 3100 {
		t.Errorf("they got %d and %d, and the relay holds %d", got, len(deaf.got["m0"]), len(c.x.mailboxes[0].posts))
	}
	if err := sender.outcomes[3999]; err == nil || err.Code != CodeTimeout {
		t.Errorf("the sender was told %v", err)
	}
}

func TestLimitsAreRefusedAtOnceAndCostNoOtherMessage(t *testing.T) {
	c := newClass(t, 2)
	m := c.members[0]
	refused := map[int]Code{c.send(m, MaxData+1): CodeTooLarge, c.send(m, 1, make([]string, MaxRecipients+1)...): CodeInvalid}
	for range MaxPendingBytes / MaxData {
		c.send(m, MaxData)
	}
	refused[c.send(m, 1)] = CodeBacklog
	for n, code := range refused {
		if err := m.outcomes[n]; err == nil || err.Code != code {
			t.Errorf("want %s, and got %v", code, err)
		}
	}
	if c.run(5 * time.Second); len(c.members[1].got["m0"]) != MaxPendingBytes/MaxData {
		t.Errorf("got %v", c.members[1].got)
	}
}

func TestARelayHoldsNoMoreForASenderWhoIgnoresTheLimits(t *testing.T) {
	c := newClass(t, 2)
	for seq := range uint64(200) {
		_ = c.x.Receive(time.Time{}, "m0", writer{kindPost}.number(seq+1).number(0).list(nil).content(Content{Data: make([]byte, MaxData)}))
	}
	if held := c.x.mailboxes[0].postBytes; held != MaxPendingBytes {
		t.Errorf("it holds %d bytes", held)
	}
}

func TestAFormerOwnerDeliversNothing(t *testing.T) {
	c := newClass(t, 2)
	m := c.members[1]
	m.downs = 0
	c.send(c.members[0], 1)
	c.run(step)
	if m.Receive(0, up{m.up}, c.x.Epoch+1, m.down.values[0]); len(m.got) > 0 {
		t.Error("a message of an earlier epoch was delivered")
	}
}

func FuzzValues(f *testing.F) {
	f.Add([]byte(writer{kindPost}.number(1).number(0).list([]string{"m1", "m0", "m1"}).content(Content{Topic: "t", Data: []byte("x")})))
	f.Add([]byte(writer{kindReceipt}.number(1).number(9)))
	f.Add([]byte(deliveryFrom("m1", 0).number(1).number(1).number(7).number(1).content(Content{})))
	f.Fuzz(func(t *testing.T, value []byte) {
		c := newClass(t, 3)
		n := c.send(c.members[1], 1, "m2")
		_ = c.x.Receive(time.Time{}, "m0", value)
		c.members[0].Receive(0, up{&pipe{}}, 0, value)
		c.run(time.Second)
		if err, settled := c.members[1].outcomes[n]; err != nil || !settled || len(c.members[2].got["m1"]) != 1 {
			t.Errorf("another member's message had the outcome %v", err)
		}
	})
}
