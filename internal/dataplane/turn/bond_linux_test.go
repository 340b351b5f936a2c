package turn

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

func bonded(server protocol.ICEServer) protocol.ICEServer {
	return protocol.ICEServer{Username: server.Bond.Username, Credential: server.Bond.Credential}
}

// check sends one by an allocation, answers it as a shard would, and returns where the shard saw it come from.
func (f *fixture) check(t *testing.T, allocation net.PacketConn) netip.AddrPort {
	relay, packet := transport.NewCredentials(), make([]byte, udp.MaxDatagram)
	must(allocation.WriteTo(transport.NewCheck(transport.NewCredentials(), relay), f.advertised.LocalAddr()))
	n, from, _ := f.media.ReadFrom(packet)
	request, _, _ := f.config.Tunnels.Arrival(packet[:n])
	var responder transport.Responder
	responder.Parse(request)
	reply, _ := responder.Reply(relay, addrPort(from))
	must(f.media.WriteTo(reply, from))
	expect(t, allocation, string(reply))
	return addrPort(from)
}

func TestABondIsOneAddressWhoseCheckedConnectionsTakeTurns(t *testing.T) {
	const checked = 4
	f := startWith(t, listenTCP(t), tunnel.NewHub())
	credentials, addresses, cameBy := bonded(f.Credentials("ada")), map[netip.AddrPort]bool{}, make(chan int, 1)
	var address netip.AddrPort
	for i := range checked + 1 {
		allocation := must(f.client(t, credentials, i%2 == 0).Allocate())
		if i < checked {
			address = f.check(t, allocation)
		} else {
			must(allocation.WriteTo([]byte("no check"), f.advertised.LocalAddr()))
		}
		addresses[address] = true
		go func() {
			packet := make([]byte, udp.MaxDatagram)
			for n, _, err := allocation.ReadFrom(packet); err == nil; n, _, err = allocation.ReadFrom(packet) {
				if n > len(steering) {
					cameBy <- i
				}
			}
		}()
	}
	leg, used := f.config.Tunnels.Leg(address), map[int]int{}
	leg.NoteStall()
	await(t, "several turns of each connection", func() bool {
		stamped, unsent := leg.Stamp([]byte("media"), tunnel.Limits{SendBy: udp.Now() + patience, GoneBy: udp.Now() + 2*patience})
		must(f.media.WriteTo(stamped, net.UDPAddrFromAddrPort(address)))
		select {
		case i := <-cameBy:
			used[i]++
		case <-time.After(patience):
			t.Fatal("a packet did not come")
		}
		if unsent > 0 {
			t.Fatalf("%d bytes count as unsent", unsent)
		}
		return min(used[0], used[1], used[2], used[3]) > 3
	})
	if len(addresses) != 1 || used[checked] > 0 || !leg.Spread() {
		t.Errorf("the shard saw %v, packets came by %v, and spread is %v", addresses, used, leg.Spread())
	}
	leg.Cut()
	await(t, "the end of every connection", func() bool { return f.Stats().Allocations == 0 && leg.Closed() })
}

func TestSessionsDoNotShareABond(t *testing.T) {
	f := startWith(t, listenTCP(t), tunnel.NewHub())
	ada, bob := f.Credentials("ada"), f.Credentials("bob")
	if f.check(t, must(f.client(t, bonded(ada), false).Allocate())) == f.check(t, must(f.client(t, bonded(bob), false).Allocate())) {
		t.Error("they have one address")
	}
	if f.asker(t, protocol.ICEServer{Username: ada.Bond.Username, Credential: bob.Bond.Credential}).granted(stun.MethodAllocate, overUDP) {
		t.Error("one's password opens the other's bond")
	}
}

func TestBondsKeepNobodyOutAndEndWithTheirSession(t *testing.T) {
	f := start(t)
	ada, bob := bonded(f.Credentials("ada")), bonded(f.Credentials("bob"))
	for i := range maxAllocationsPerUser {
		if got := f.asker(t, ada).granted(stun.MethodAllocate, overUDP); got != (i <= f.config.SpareConnections) {
			t.Fatalf("allocation %d: granted is %v", i, got)
		}
	}
	if !f.asker(t, bob).granted(stun.MethodAllocate, overUDP) || f.Credentials("eve").Bond != nil {
		t.Error("with no spare connections left, a first one is refused, or a bond is offered")
	}
	f.Revoke("ada")
	await(t, "the bond's end", func() bool { return f.Stats().Allocations == 1 && f.Credentials("eve").Bond != nil })
	if f.asker(t, ada).granted(stun.MethodAllocate, overUDP) {
		t.Error("a session that has ended can open a bond")
	}
}
