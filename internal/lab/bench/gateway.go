package bench

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/turn/turnclient"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/lab/witness"
)

// gateway stands in for a media port, and carries one leg's datagrams to the real one through TURN.
// The link loses packets beyond the end of TCP, so resends cross TURN too. Its goroutines lie between the node and the tap.
type gateway struct {
	conn *net.UDPConn
	path *turnclient.Path
}

const noWitness = "No witness watched TURN, so the checks include the load generator's own delays: "

// watchGateways has the kernel time what passes between the gateways and the run's own nodes.
func (r *run) watchGateways(ctx context.Context) {
	if !r.options.TURN || r.relays.own == nil {
		return
	}
	var ports []uint16
	for _, node := range r.relays.own.Nodes {
		ports = append(ports, netip.MustParseAddrPort(strings.TrimPrefix(node.URL, "http://")).Port())
	}
	var err error
	if r.witness, err = witness.WatchTURN(ctx, "lo", ports); err != nil {
		r.log.note(noWitness+"%v.", err)
	}
}

// retimeBudgets undoes the gateways' delays, which can carry a packet past a change of budget, or past those of another connection.
func (r *run) retimeBudgets(ctx context.Context) {
	if r.witness == nil {
		return
	}
	times, err := r.witness.Times(ctx)
	if err != nil {
		r.log.trouble(fmt.Errorf("the witness of TURN cannot testify: %w", err))
		return
	}
	r.eachWorker(func(w *worker) {
		for _, l := range w.lessons {
			if l.checker != nil {
				l.checker.Retime(func(mark uint64) []time.Duration { return times[witness.Mark(mark)] })
			}
		}
	})
}

func openGateway(relay netip.AddrPort, servers []protocol.ICEServer, attach *Attach) (*gateway, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	var leg atomic.Pointer[netip.AddrPort]
	path, err := turnclient.Open(turnclient.Config{
		Servers: servers, Peer: relay, Dial: new(net.Dialer).DialContext, TLS: attach.tls(),
		Receive: func(datagram []byte) { _, _ = conn.WriteToUDPAddrPort(datagram, *leg.Load()) },
		Failed:  func(error) {}, // to the client it is a silent relay, as it is to a browser
	})
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	go func() {
		buffer := make([]byte, udp.MaxDatagram)
		for {
			size, from, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			leg.Store(&from)
			path.Send(buffer[:size])
		}
	}()
	return &gateway{conn, path}, nil
}

func (g *gateway) addr() netip.AddrPort { return g.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

func (g *gateway) close() {
	g.path.Close()
	_ = g.conn.Close()
}

// Grow is called only on a leg through TURN, when its relay asks for a bond.
func (l *leg) Grow(servers []protocol.ICEServer) {
	l.person.lesson.worker.run.bonds.Add(1)
	l.gateway.path.Grow(servers)
}

// OfferedTURN makes the person a clienthooks.Tunneller.
func (p *person) OfferedTURN(servers []protocol.ICEServer) { p.turnServers = servers }
