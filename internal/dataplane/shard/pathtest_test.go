package shard

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/transport"
)

func TestAPathTestIsAnsweredWithoutASession(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	tester := r.socket()
	hello := append([]byte{22, 254, 253}, make([]byte, 200)...)
	var replies [][]byte
	expect := func(count int) {
		r.until("a reply", func() bool {
			for _, p := range tester.Receive(r.inbox) {
				replies = append(replies, append([]byte(nil), p.Data...))
			}
			return len(replies) >= count
		})
	}

	a.sendFrom(tester, hello) // from an address that has sent no check, and so gets nothing
	a.sendFrom(tester, transport.NewCheck(a.answer.ICE, transport.PathTest))
	expect(1)
	a.sendFrom(tester, hello[:14]) // shorter than an alert
	a.sendFrom(tester, hello)
	expect(2)
	r.hears(b, a)
	expect(2)
	if len(replies) != 2 || transport.Classify(replies[0]) != transport.STUN || string(replies[1]) != "\x15\xfe\xfd\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x02\x28" {
		t.Errorf("the replies are %x", replies)
	}
}
