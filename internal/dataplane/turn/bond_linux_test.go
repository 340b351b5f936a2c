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

// grow asks for more connections as a stall would, and opens so many. It returns those that the bond keeps.
func (f *fixture) grow(t *testing.T, session string, opened int) (kept []net.PacketConn) {
	f.ports.bondsMu.Lock()
	b := f.ports.bonds[bondKey{f.passes.user(session), "udp4"}]
	f.ports.bondsMu.Unlock()
	b.mu.Lock()
	b.askForMore()
	b.mu.Unlock()
	if !b.leg.TakeBondRequest() {
		t.Fatal("the shard is not told")
	}
	allocations := make(chan net.PacketConn)
	for i := range opened {
		client := f.client(t, bonded(f.Credentials(session)), i%2 == 0)
		go func() {
			allocation, _ := client.Allocate()
			allocations <- allocation
		}()
	}
	for range opened {
		if allocation := <-allocations; allocation != nil {
			kept = append(kept, allocation)
		}
	}
	return kept
}

func (f *fixture) found(t *testing.T, session string) net.PacketConn {
	first := must(f.client(t, bonded(f.Credentials(session)), false).Allocate())
	f.check(t, first)
	return first
}

func TestABondLeavesRoomInAProxyThatLimitsConnections(t *testing.T) {
	t.Parallel()
	for passed, want := range map[int]int{headroom: 0, headroom + 4: 4, askedFor: bondSize - 1} {
		f := startWith(t, listenTCP(t), tunnel.NewHub())
		f.found(t, "ada")
		if f.asker(t, bonded(f.Credentials("ada"))).granted(stun.MethodAllocate, overUDP) {
			t.Error("a connection that nobody asked for is kept")
		}
		if kept := len(f.grow(t, "ada", passed)); kept != want {
			t.Errorf("of %d connections it keeps %d, want %d", passed, kept, want)
		}
		if f.asker(t, bonded(f.Credentials("ada"))).granted(stun.MethodAllocate, overUDP) {
			t.Error("a connection that waited in the proxy's line is kept")
		}
		await(t, "the end of the others", func() bool {
			f.conns.mu.Lock()
			defer f.conns.mu.Unlock()
			return len(f.conns.open) == 1+want
		})
	}
}

func TestABondIsOneAddressWhoseCheckedConnectionsTakeTurns(t *testing.T) {
	const checked = 4
	f := startWith(t, listenTCP(t), tunnel.NewHub())
	addresses, cameBy := map[netip.AddrPort]bool{}, make(chan int, 1)
	var address netip.AddrPort
	for i, allocation := range append([]net.PacketConn{f.found(t, "ada")}, f.grow(t, "ada", askedFor)[:checked]...) {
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
	f := startWith(t, listenTCP(t), tunnel.NewHub())
	ada := bonded(f.Credentials("ada"))
	f.found(t, "ada")
	f.found(t, "bob")
	if spares := len(f.grow(t, "ada", askedFor)) + len(f.grow(t, "bob", askedFor)); spares != f.config.SpareConnections {
		t.Fatalf("bonds hold %d spare connections, want %d", spares, f.config.SpareConnections)
	}
	f.found(t, "eve")
	f.Revoke("ada")
	f.Revoke("bob")
	await(t, "the bonds' end", func() bool { return f.Stats().Allocations == 1 && f.ports.spares.Load() == 0 })
	if f.asker(t, ada).granted(stun.MethodAllocate, overUDP) {
		t.Error("a session that has ended can open a bond")
	}
}

func TestTheShardIsToldOfAResetAndNotOfAClose(t *testing.T) {
	for linger, want := range map[int]bool{0: true, -1: false} {
		f := startWith(t, listenTCP(t), tunnel.NewHub())
		conn := must(net.Dial("tcp", f.config.TCPAddress)).(*net.TCPConn)
		leg := f.config.Tunnels.Leg(f.check(t, must(clientOver(t, conn, bonded(f.Credentials("ada"))).Allocate())))
		if _ = conn.SetLinger(linger); want {
			_ = conn.Close()
		} else {
			_ = conn.CloseWrite()
		}
		if await(t, "the leg's end", leg.Closed); leg.WasReset() != want {
			t.Errorf("it counts as reset: %v, want %v", leg.WasReset(), want)
		}
	}
}

func TestAPacketOnABondSaysHowLongTheOtherConnectionsHaveHeldTheirs(t *testing.T) {
	hub, shard := tunnel.NewHub(), closeAtEnd(t, must(net.ListenPacket("udp", "127.0.0.1:0")))
	b := &bond{outlet: &outlet{
		UDPConn: closeAtEnd(t, must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))),
		ports:   []MediaPort{{Advertised: addrPort(shard.LocalAddr()), Local: addrPort(shard.LocalAddr())}},
		all:     &mediaPorts{tunnels: hub},
	}}
	_, quick := acceptOne(t)
	client, stalled := acceptOne(t)
	for _, conn := range []*connection{quick, stalled} {
		joined := &member{relaySocket: &relaySocket{outlet: b.outlet}, bond: b}
		joined.client.Store(conn)
		b.members = append(b.members, joined)
	}
	othersHeldSince := func() time.Duration {
		time.Sleep(2 * sweepEvery)
		quick.arrival.At = udp.Now()
		must(b.members[0].WriteTo([]byte("media"), shard.LocalAddr()))
		packet := make([]byte, udp.MaxDatagram)
		n, _, _ := shard.ReadFrom(packet)
		_, arrival, _ := hub.Arrival(packet[:n])
		return arrival.At - arrival.Held.Others
	}
	must(client.Write([]byte("held")))
	stalled.awaitBytes()
	cameBy := udp.Now()
	if stalled.readerWaits.Store(true); othersHeldSince() > cameBy { // as it does behind a lost segment
		t.Error("what the kernel holds is dated after it came")
	}
	if must(stalled.Read(make([]byte, 10))); othersHeldSince() > cameBy {
		t.Error("what the reader holds is dated after it came")
	}
	if stalled.readerWaits.Store(true); othersHeldSince() < cameBy {
		t.Error("an empty connection ages the others' packets")
	}
}

func TestTheShardIsToldThatAConnectionsUnreadPacketsAreLost(t *testing.T) {
	f := startWith(t, listenTCP(t), tunnel.NewHub())
	conn := must(net.Dial("tcp", f.config.TCPAddress))
	leg := f.config.Tunnels.Leg(f.check(t, must(clientOver(t, conn, bonded(f.Credentials("ada"))).Allocate())))
	open := udp.Now()
	if leg.TakeDropped() != 0 {
		t.Error("it is told so of an open one")
	}
	_ = conn.Close()
	if await(t, "the leg's end", leg.Closed); leg.TakeDropped() < open || leg.TakeDropped() != 0 {
		t.Error("it is not told once")
	}
}
