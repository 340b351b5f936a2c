package turn

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
)

// asker makes requests that pion's client would not.
type asker struct {
	conn    net.PacketConn
	signing []stun.Setter
}

var overUDP = stun.RawAttribute{Type: stun.AttrRequestedTransport, Value: []byte{17, 0, 0, 0}}

func (f *fixture) asker(t *testing.T, credentials protocol.ICEServer) *asker {
	a := &asker{conn: pion.NewSTUNConn(closeAtEnd(t, must(net.Dial("tcp", f.config.TCPAddress))))}
	var nonce stun.Nonce
	if challenge := a.exchange(stun.MethodAllocate, overUDP); challenge == nil || nonce.GetFrom(challenge) != nil {
		t.Fatal("no nonce came")
	}
	a.signing = []stun.Setter{
		stun.NewUsername(credentials.Username), stun.NewRealm(realm), nonce,
		stun.NewLongTermIntegrity(credentials.Username, realm, credentials.Credential),
	}
	return a
}

// exchange returns nil once the connection has ended.
func (a *asker) exchange(method stun.Method, attributes ...stun.Setter) *stun.Message {
	request := append(append([]stun.Setter{stun.TransactionID, stun.NewType(method, stun.ClassRequest)}, attributes...), a.signing...)
	_ = a.conn.SetDeadline(time.Now().Add(patience))
	_, _ = a.conn.WriteTo(stun.MustBuild(request...).Raw, nil)
	buffer, reply := make([]byte, 1500), new(stun.Message)
	if n, _, err := a.conn.ReadFrom(buffer); err != nil || stun.Decode(buffer[:n], reply) != nil {
		return nil
	}
	return reply
}

func (a *asker) granted(method stun.Method, attributes ...stun.Setter) bool {
	reply := a.exchange(method, attributes...)
	return reply != nil && reply.Type.Class == stun.ClassSuccessResponse
}

func (f *fixture) allocated(t *testing.T, session string) *asker {
	a := f.asker(t, f.Credentials(session))
	if !a.granted(stun.MethodAllocate, overUDP) {
		t.Fatal("no allocation for", session)
	}
	return a
}

// channel is a number and a port of its own on the media host.
type channel byte

func (c channel) AddTo(m *stun.Message) error {
	m.Add(stun.AttrChannelNumber, []byte{0x40, byte(c), 0, 0})
	return stun.XORMappedAddress{IP: net.IPv4(127, 0, 0, 1), Port: 1 + int(c)}.AddToAs(m, stun.AttrXORPeerAddress)
}

func TestAnAllocationsChannelsAreBounded(t *testing.T) {
	f := start(t)
	a, bound := f.allocated(t, "ada"), 0
	for bound < 100 && a.granted(stun.MethodChannelBind, channel(bound)) {
		bound++
	}
	if want := len(f.config.Media) + spareChannels; bound != want || f.Stats().RefusedConnections != 1 {
		t.Errorf("it bound %d channels, want %d: %+v", bound, want, f.Stats())
	}
}

func TestAConnectionsRequestsAreBounded(t *testing.T) {
	a, granted := start(t).allocated(t, "ada"), 0
	for granted < 10*requestBurst && a.granted(stun.MethodRefresh) {
		granted++
	}
	if granted < requestBurst-1 || granted == 10*requestBurst {
		t.Errorf("%d requests in a row were granted", granted)
	}
}

func TestAStrangersBytesAreBounded(t *testing.T) {
	a, answered := start(t).asker(t, protocol.ICEServer{}), 0
	a.signing = []stun.Setter{stun.RawAttribute{Type: stun.AttrSoftware, Value: make([]byte, 500)}}
	for answered < 1000 && a.granted(stun.MethodBinding) {
		answered++
	}
	if answered < 10 || answered > maxUnallocatedBytes/500 {
		t.Errorf("%d requests were answered", answered)
	}
}

func TestNoPortIsReserved(t *testing.T) {
	f := start(t)
	a := f.asker(t, f.Credentials("ada"))
	if a.granted(stun.MethodAllocate, overUDP, stun.RawAttribute{Type: stun.AttrEvenPort, Value: []byte{0x80}}) || !a.granted(stun.MethodAllocate, overUDP) {
		t.Error("EVEN-PORT was granted, or a plain allocation was not")
	}
}

func TestTheQuotaHoldsForRequestsThatComeTogether(t *testing.T) {
	f := start(t)
	f.Credentials("ada")
	var all sync.WaitGroup
	var granted atomic.Int64
	for range 3 * maxAllocationsPerUser { // each has passed pion's own question about the quota
		all.Go(func() {
			if socket, _, err := f.ports.AllocatePacketConn(pion.AllocateListenerConfig{Network: "udp4", UserID: f.passes.user("ada")}); err == nil {
				closeAtEnd(t, socket)
				granted.Add(1)
			}
		})
	}
	if all.Wait(); granted.Load() != maxAllocationsPerUser {
		t.Errorf("%d allocations were granted", granted.Load())
	}
}

func TestAllocationsAndCredentialsEndWithTheirSession(t *testing.T) {
	f := start(t)
	credentials, ada, bob := f.Credentials("ada"), f.allocated(t, "ada"), f.allocated(t, "bob")
	f.Revoke("ada")
	await(t, "the allocation's end", func() bool { return f.Stats().Allocations == 1 })
	if ada.granted(stun.MethodRefresh) || f.asker(t, credentials).granted(stun.MethodAllocate, overUDP) || !bob.granted(stun.MethodRefresh) {
		t.Error("the session that ended still has TURN, or the other has lost it")
	}
}

func TestStrangersOnAFullPortDisplaceOnlyEachOther(t *testing.T) {
	f := startOn(t, connlimit.New(listenTCP(t), 3))
	ada := f.allocated(t, "ada")
	for range 5 {
		f.asker(t, protocol.ICEServer{})
	}
	if f.allocated(t, "bob"); !ada.granted(stun.MethodRefresh) {
		t.Error("an allocation was displaced")
	}
}
