package client

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/transport"
)

// recordedPath keeps what is sent on it.
type recordedPath struct{ sent [][]byte }

func (p *recordedPath) Send(datagram []byte) { p.sent = append(p.sent, datagram) }
func (*recordedPath) Close()                 {}

type recordedNetwork struct{ offline }

func (recordedNetwork) Open(netip.AddrPort, *Flow) (Path, error) { return new(recordedPath), nil }

func TestOnlyTheChosenAddressIsNominatedAndAgainUntilTheHandshakeEnds(t *testing.T) {
	c := &Client{network: recordedNetwork{}, now: Now()}
	media, from := newConnection(c, "owner", "1"), netip.MustParseAddrPort("192.0.2.9:9")
	media.relayICE = transport.NewCredentials()
	if err := media.openFlows(make([]netip.AddrPort, 2)); err != nil {
		t.Fatal(err)
	}
	var relay transport.Responder
	answer := func(path *recordedPath) (reply []byte, nominations int) {
		for _, check := range path.sent {
			relay.Parse(check)
			var verdict transport.Verdict
			if reply, verdict = relay.Reply(media.relayICE, from); verdict == transport.Nominated {
				nominations++
			}
		}
		return reply, nominations
	}
	chosen, other := media.flows[0], media.flows[1].path.(*recordedPath)
	media.tick(c.now)
	reply, _ := answer(chosen.path.(*recordedPath))
	chosen.Receive(c.now, reply)
	media.tick(c.now + 2*connectingCheck)
	_, nominations := answer(chosen.path.(*recordedPath))
	if _, wrong := answer(other); nominations != 2 || wrong != 0 || len(other.sent) == 0 {
		t.Errorf("the chosen address was nominated %d times, and the other %d", nominations, wrong)
	}
}

// A socket that is bound to one of the machine's addresses goes dead with it.
func TestAPathIsTiedToNoAddressOfTheMachine(t *testing.T) {
	relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	path, err := new(systemNetwork).Open(relay.LocalAddr().(*net.UDPAddr).AddrPort(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer path.Close()
	path.Send([]byte("hello"))
	_ = relay.SetDeadline(time.Now().Add(time.Minute))
	if _, err := relay.Read(make([]byte, 10)); err != nil {
		t.Fatal(err)
	}
	if local := path.(systemPath).conn.LocalAddr().(*net.UDPAddr); !local.IP.IsUnspecified() {
		t.Errorf("it is bound to %v", local)
	}
}
