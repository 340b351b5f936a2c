package udp

import (
	"bytes"
	"testing"
)

func TestLentPacketsStayWholeUntilTheyAreReturned(t *testing.T) {
	isolated(t, func(n *network) {
		c, out, in := n.call(families[0], "::"), NewOutbox(), NewInbox()
		relay := c.relayConn
		relay.Lend()
		media := func(i byte) []byte { return append([]byte{0x80}, bytes.Repeat([]byte{i}, 999)...) }
		for range 3 {
			const sent = 200 // more than the ring holds
			drops := relay.KernelDrops()
			var got []Packet
			for i := range sent {
				out.Add(media(byte(i)), c.relayAddr, 0)
				c.clientConn.Send(out)
				n.eventually("the packet was received or counted", func() bool {
					got = append(got, relay.Receive(in)...)
					return len(got)+int(relay.KernelDrops()-drops) == i+1
				})
			}
			for i, p := range got {
				if !bytes.Equal(p.Data, media(byte(i))) {
					t.Fatalf("packet %d was overwritten", i)
				}
			}
			if len(got) < sent/3 || len(got) == sent || !relay.Overdrawn() {
				t.Errorf("%d packets were lent, and overdrawn is %v", len(got), relay.Overdrawn())
			}
			if relay.Return(relay.Loan()); relay.Overdrawn() {
				t.Error("it is still overdrawn")
			}
		}
	})
}
