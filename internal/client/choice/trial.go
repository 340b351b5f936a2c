package choice

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// A path test gets patience, and so many round trips more. It repeats itself every repeatEvery.
	patience, roundTrips, repeatEvery = 350 * time.Millisecond, 4, 25 * time.Millisecond
	// An answer that is later than twice the first, and this, may have sat out an outage.
	answerSlack = 100 * time.Millisecond
	// connectWithin keeps an outage from putting a trial deep into TCP's back-off.
	connectWithin = 3 * time.Second
)

// Try finds out whether UDP reaches any of some media ports and comes back. Its control is TCP to the node at a URL.
func Try(ctx context.Context, url string, security *tls.Config, ports []netip.AddrPort) Verdict {
	tcp := &http.Transport{TLSClientConfig: security}
	defer tcp.CloseIdleConnections()
	answers := func(within time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		// Every release serves this file.
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http"+strings.TrimPrefix(strings.TrimPrefix(url, "ws"), "http")+"/sdk/index.js", http.NoBody)
		if err != nil {
			return false
		}
		response, err := tcp.RoundTrip(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	if !answers(connectWithin) {
		return Outage
	}
	began := time.Now()
	if !answers(connectWithin) {
		return Outage
	}
	switch rtt := time.Since(began); {
	case passesPathTest(ctx, ports, patience+roundTrips*rtt):
		return Open
	case answers(2*rtt + answerSlack):
		return Blocked
	}
	return Outage
}

// passesPathTest needs a round trip of DTLS, since some firewalls pass STUN and nothing else.
func passesPathTest(ctx context.Context, ports []netip.AddrPort, within time.Duration) bool {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return false
	}
	defer conn.Close()
	own, buffer := transport.NewCredentials(), make([]byte, wire.MaxDatagram)
	// It counts repeats and not time, so that a pause of this process fails no test.
	for i := time.Duration(0); i < within && ctx.Err() == nil; i += repeatEvery {
		for _, port := range ports {
			for _, datagram := range [][]byte{transport.NewCheck(own, transport.PathTest), transport.PathTestHello} {
				_, _ = conn.WriteToUDPAddrPort(datagram, port) // UDP may lose
			}
		}
		for err = conn.SetReadDeadline(time.Now().Add(repeatEvery)); err == nil; {
			var size int
			var from netip.AddrPort
			size, from, err = conn.ReadFromUDPAddrPort(buffer)
			if err == nil && transport.Classify(buffer[:size]) == transport.DTLS && slices.Contains(ports, netip.AddrPortFrom(from.Addr().Unmap(), from.Port())) {
				return true
			}
		}
	}
	return false
}
