package client

import (
	"bytes"
	"testing"

	"github.com/pion/rtp"

	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

func TestEveryParameterSetIsSent(t *testing.T) {
	c := &Client{config: Config{H264: true}, mail: mailbox.Mailbox{Wake: func() {}}}
	c.outgoing.open, c.outgoing.payloaders = true, map[Stream]rtp.Payloader{}
	units := [][]byte{{0x67, 1}, {0x68, 2}, {0x68, 3}, {0x65, 4}, {0x68, 5}, {0x41, 6}}
	for _, frame := range [][][]byte{units[:4], units[4:]} {
		c.WriteVideo(0, bytes.Join(append([][]byte{nil}, frame...), []byte{0, 0, 0, 1}))
	}
	for _, unit := range units {
		if !bytes.Contains(c.outgoing.payloads, unit) {
			t.Errorf("the unit %x is missing", unit)
		}
	}
}
