package negotiate

import (
	"net/netip"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

var class = []string{"ann", "bob", "cat"}

type rig struct {
	*testing.T
	room     Room
	lastSSRC uint32
}

// client is the far end of a Party.
type client struct {
	*Party
	t       *testing.T
	message protocol.Message
	offer   *transport.Offer
	answer  transport.Answer
}

func (r *rig) join(config Config) *client {
	config.Transport = transport.Offer{
		ICE: transport.NewCredentials(), Fingerprint: "sha-256 AB", Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:9")},
	}
	c := &client{Party: r.room.Join(config), t: r.T, answer: transport.Answer{ICE: transport.NewCredentials(), Fingerprint: "sha-256 CD"}}
	for _, source := range config.Layout.Sources() {
		r.lastSSRC += 10
		e := track.Encoding{SSRC: r.lastSSRC}
		if source.Video() {
			e.RTX = e.SSRC + 1
		}
		c.answer.Sent = append(c.answer.Sent, e)
	}
	return c
}

// enter joins, and answers a first offer for the class.
func (r *rig) enter(member string, layout track.Layout) *client {
	c := r.join(Config{Member: member, Layout: layout})
	c.agree(class)
	return c
}

func (c *client) take(members []string) {
	c.t.Helper()
	c.message = c.Offer(members)
	var err error
	if c.offer, err = transport.ParseOffer(c.message.SDP); err != nil {
		c.t.Fatal(err)
	}
	c.offer.Publish = c.last.Publish // A browser's answer keeps these beside any that is listed first.
}

func (c *client) reply() error {
	_, err := c.Answer(c.answer.Marshal(c.offer))
	return err
}

func (c *client) try(members []string) error {
	c.take(members)
	return c.reply()
}

func (c *client) agree(members []string) {
	c.t.Helper()
	if err := c.try(members); err != nil {
		c.t.Fatal(err)
	}
}

// gets returns the size at which an m-line of a publisher's is sent to the client, or "" if it is not agreed.
func (c *client) gets(from *client, mid int, asked ...protocol.View) track.Size {
	for _, v := range c.Views(asked) {
		if v.SSRC == from.answer.Sent[mid].SSRC {
			return v.Size
		}
	}
	return ""
}
