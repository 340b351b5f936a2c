package shard

import (
	"testing"

	"github.com/pion/stun/v4"

	"github.com/brightbay/brightrelay/internal/transport"
)

// A probe in the wrong role would make a bonded browser take control, and send by one connection for good.
func TestOnlyAClientOnTURNMayLeaveControlToTheRelay(t *testing.T) {
	r := newRig(t, 1)
	_, b := r.pair(r.room(false))
	r.clients = nil
	check := stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(b.session.ice.Ufrag+":x"),
		stun.RawAttribute{Type: stun.AttrICEControlled, Value: make([]byte, 8)}, stun.NewShortTermIntegrity(b.session.ice.Password), stun.Fingerprint).Raw
	controls := func() bool {
		var probe stun.Message
		r.engine.shards[0].call(func() { probe.Raw = b.session.role.NewProbe(b.session.ice, b.answer.ICE, transport.CheckID{}) })
		return probe.Decode() == nil && probe.Contains(stun.AttrICEControlling)
	}
	r.until("refusals", func() bool { b.send(check); return r.counted(DroppedMalformed) > 5 })
	if controls() {
		t.Error("the relay took control of a path by UDP")
	}
	r.engine.Tunnels().Open(b.conn.Addr(), b.conn.Addr(), func() {})
	r.until("the relay's control", func() bool { b.send(check); return controls() })
}
