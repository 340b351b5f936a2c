package turn

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
)

const patience = 20 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func closeAtEnd[T io.Closer](t *testing.T, closer T) T {
	t.Cleanup(func() { _ = closer.Close() })
	return closer
}

func listenUDP(t *testing.T) net.PacketConn {
	conn := closeAtEnd(t, must(net.ListenPacket("udp4", "127.0.0.1:0")))
	_ = conn.SetDeadline(time.Now().Add(patience))
	return conn
}

func listenTCP(t *testing.T) net.Listener {
	return closeAtEnd(t, must(net.Listen("tcp4", "127.0.0.1:0")))
}

// fixture is a Server whose one media port is advertised as another socket of
// the test's, as behind a NAT.
type fixture struct {
	*Server
	config            Config
	media, advertised net.PacketConn
	roots             *x509.CertPool
}

func start(t *testing.T) *fixture { return startOn(t, listenTCP(t)) }

// startOn advertises the media port under the aliases too, and those first.
func startOn(t *testing.T, tcp net.Listener, aliases ...string) *fixture {
	return startWith(t, tcp, nil, aliases...)
}

func startWith(t *testing.T, tcp net.Listener, tunnels *tunnel.Hub, aliases ...string) *fixture {
	https := httptest.NewTLSServer(nil) // for its certificate
	https.Close()
	f := &fixture{media: listenUDP(t), advertised: listenUDP(t), roots: x509.NewCertPool()}
	f.roots.AddCert(https.Certificate())
	f.config = Config{
		TCP: tcp, TLS: listenTCP(t), Tunnels: tunnels, SpareConnections: bondSize,
		TLSConfig: &tls.Config{Certificates: https.TLS.Certificates},
	}
	for _, address := range append(aliases, f.advertised.LocalAddr().String()) {
		f.config.Media = append(f.config.Media, MediaPort{Advertised: netip.MustParseAddrPort(address), Local: addrPort(f.media.LocalAddr())})
	}
	f.config.TCPAddress, f.config.TLSAddress = f.config.TCP.Addr().String(), f.config.TLS.Addr().String()
	f.Server = closeAtEnd(t, must(Start(f.config)))
	return f
}

func (f *fixture) client(t *testing.T, credentials protocol.ICEServer, secure bool) *pion.Client {
	var conn net.Conn
	if secure {
		conn = must(tls.Dial("tcp4", f.config.TLSAddress, &tls.Config{RootCAs: f.roots}))
	} else {
		conn = must(net.Dial("tcp", f.config.TCPAddress))
	}
	return clientOver(t, conn, credentials)
}

func clientOver(t *testing.T, conn net.Conn, credentials protocol.ICEServer) *pion.Client {
	client := must(pion.NewClient(&pion.ClientConfig{
		TURNServerAddr: closeAtEnd(t, conn).RemoteAddr().String(),
		Conn:           pion.NewSTUNConn(conn),
		Username:       credentials.Username,
		Password:       credentials.Credential,
		// This one is not named in the request, as a browser names none.
		RequestedAddressFamily: pion.RequestedAddressFamilyIPv4,
		RTO:                    time.Second,
		LoggerFactory:          &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled},
	}))
	t.Cleanup(client.Close)
	if err := client.Listen(); err != nil {
		t.Fatal(err)
	}
	return client
}

func expect(t *testing.T, conn net.PacketConn, want string) net.Addr {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	packet := make([]byte, 1500)
	n, from, err := conn.ReadFrom(packet)
	if err != nil || string(packet[:n]) != want {
		t.Fatalf("read %q, %v; want %q", packet[:n], err, want)
	}
	return from
}

func TestForwardsBothWaysOverTCPAndTLS(t *testing.T) {
	for name, secure := range map[string]bool{"tcp": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			relay := must(f.client(t, f.Credentials("ada"), secure).Allocate())
			must(relay.WriteTo([]byte("to the relay"), f.advertised.LocalAddr()))
			must(f.media.WriteTo([]byte("to the client"), expect(t, f.media, "to the relay")))
			if from := expect(t, relay, "to the client"); from.String() != f.advertised.LocalAddr().String() {
				t.Errorf("the answer came from %v, not the advertised address", from)
			}
		})
	}
}

func TestTheTLSPortTakesPlainTURNOnlyIfItIsAdvertisedByAddress(t *testing.T) {
	config := start(t).config
	for address, takes := range map[string]bool{"127.0.0.1:5349": true, "[::1]:5349": true, "localhost:5349": false} {
		config.TCP, config.TLS, config.TLSAddress = nil, listenTCP(t), address
		closeAtEnd(t, must(Start(config)))
		conn := closeAtEnd(t, must(net.Dial("tcp", config.TLS.Addr().String())))
		_ = conn.SetDeadline(time.Now().Add(patience))
		must(conn.Write(stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw))
		reply := make([]byte, 1500)
		if n, err := conn.Read(reply); stun.IsMessage(reply[:n]) != takes {
			t.Errorf("at %s the reply is %x, %v", address, reply[:n], err)
		}
	}
}

func TestClientThatComesOverIPv6ReachesIPv4Media(t *testing.T) {
	listener, err := net.Listen("tcp6", "[::1]:0")
	if err != nil {
		t.Skip("no IPv6:", err)
	}
	f := startOn(t, listener)
	relay := must(f.client(t, f.Credentials("ada"), false).Allocate())
	if _, err := relay.WriteTo([]byte("to the relay"), f.advertised.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	expect(t, f.media, "to the relay")
}

func TestRepliesReachTheClientOfANodeThatListsIPv6First(t *testing.T) {
	f := startOn(t, listenTCP(t), "[2001:db8::1]:7450")
	relay := must(f.client(t, f.Credentials("ada"), false).Allocate())
	must(relay.WriteTo([]byte("to the relay"), f.advertised.LocalAddr()))
	must(f.media.WriteTo([]byte("to the client"), expect(t, f.media, "to the relay")))
	expect(t, relay, "to the client")
}

func TestAllocationHasTheFamilyAndPortAskedForOrFails(t *testing.T) {
	f := start(t)
	f.Credentials("ada")
	ports, user := f.ports, f.passes.user("ada")
	if conn, addr, err := ports.AllocatePacketConn(pion.AllocateListenerConfig{UserID: user, Network: "udp6"}); err == nil {
		t.Errorf("asked for IPv6, and got %v", addr)
		_ = conn.Close()
	}
	taken := int(addrPort(listenUDP(t).LocalAddr()).Port())
	if conn, addr, err := ports.AllocatePacketConn(pion.AllocateListenerConfig{UserID: user, Network: "udp4", RequestedPort: taken}); err == nil {
		t.Errorf("asked for port %d, and got %v", taken, addr)
		_ = conn.Close()
	}
}

func TestExchangesNothingWithAnotherPortOfTheSameHost(t *testing.T) {
	f, other := start(t), listenUDP(t)
	relay := must(f.client(t, f.Credentials("ada"), false).Allocate())
	must(relay.WriteTo([]byte("not for media"), other.LocalAddr()))
	must(relay.WriteTo([]byte("for the relay"), f.advertised.LocalAddr()))
	allocation := expect(t, f.media, "for the relay")

	// Loopback keeps order, so anything forwarded would be read before these markers.
	must(f.media.WriteTo([]byte("marker"), other.LocalAddr()))
	expect(t, other, "marker")
	must(other.WriteTo([]byte("from a stranger"), allocation))
	must(f.media.WriteTo([]byte("from the relay"), allocation))
	expect(t, relay, "from the relay")
	if refused := f.Stats().RefusedPackets; refused != 2 {
		t.Errorf("counted %d refused packets, want 2", refused)
	}
}

func TestPermitsOnlyTheAdvertisedHost(t *testing.T) {
	var ports mediaPorts
	ports.ports.Store(&[]MediaPort{{Advertised: netip.MustParseAddrPort("192.0.2.1:5000")}})
	if !ports.permits(nil, net.ParseIP("192.0.2.1")) || ports.permits(nil, net.ParseIP("192.0.2.2")) {
		t.Error("permissions do not follow the advertised host")
	}
}

func TestRefusesTCPAllocations(t *testing.T) {
	f := start(t)
	if _, err := f.client(t, f.Credentials("ada"), false).AllocateTCP(); err == nil {
		t.Error("got a TCP allocation")
	}
}

func TestRefusesWrongCredentials(t *testing.T) {
	f := start(t)
	for name, credentials := range map[string]protocol.ICEServer{
		"expired":        f.credentialsUntil("ada", time.Now().Add(-time.Minute)),
		"another node's": start(t).Credentials("ada"),
		"malformed":      {Username: "ada", Credential: "ada"},
	} {
		if _, err := f.client(t, credentials, false).Allocate(); err == nil {
			t.Errorf("%s credentials got an allocation", name)
		}
	}
}

func TestAnAllocationOutlivesItsCredentials(t *testing.T) {
	f := start(t)
	expired := f.credentialsUntil("ada", time.Now().Add(-time.Hour))
	for _, method := range []stun.Method{stun.MethodRefresh, stun.MethodCreatePermission, stun.MethodChannelBind} {
		if _, _, ok := f.passes.authenticate(&pion.RequestAttributes{Username: expired.Username, Method: method}); !ok {
			t.Errorf("%v is refused in mid-lesson", method)
		}
	}
}

func TestCredentialsHideTheUser(t *testing.T) {
	if username := start(t).Credentials("Lovelace").Username; strings.Contains(username, "Lovelace") {
		t.Errorf("the user name %q would cross the network in the clear", username)
	}
}

func TestOneUsersQuotaLeavesOthersAlone(t *testing.T) {
	f := start(t)
	for range maxAllocationsPerUser {
		must(f.client(t, f.Credentials("ada"), false).Allocate())
	}
	if _, err := f.client(t, f.Credentials("ada"), false).Allocate(); err == nil {
		t.Error("got an allocation past the quota")
	}
	must(f.client(t, f.Credentials("bob"), false).Allocate())
}

func TestClosesConnectionsThatAreIdle(t *testing.T) {
	listener := must(newConnections(time.Millisecond, 0)).watch(listenTCP(t))
	go func() { _, _ = listener.Accept() }()
	conn := closeAtEnd(t, must(net.Dial("tcp4", listener.Addr().String())))
	_ = conn.SetDeadline(time.Now().Add(patience))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read gave %v, want the connection closed", err)
	}
}
