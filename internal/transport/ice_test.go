package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

func addr(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), port) }

func TestCheckIsAnsweredWithTheSendersAddress(t *testing.T) {
	client, relay := NewCredentials(), NewCredentials()
	var responder Responder
	for _, from := range []netip.AddrPort{addr(5), netip.MustParseAddrPort("127.0.0.1:9")} {
		id, check := NewCheck(client, relay)
		if ufrag, ok := responder.Parse(check); !ok || string(ufrag) != relay.Ufrag || Classify(check) != STUN {
			t.Fatalf("ufrag %q", ufrag)
		}
		if reply, _ := responder.Reply(client, from); reply != nil {
			t.Error("a wrong password was accepted")
		}
		reply, nominated := responder.Reply(relay, from)
		if got, ok := ParseReply(reply, relay); !ok || got != id || !nominated {
			t.Error("the reply does not answer the check")
		}
		if _, ok := ParseReply(reply, client); ok {
			t.Error("a reply with another's signature was accepted")
		}
		var m stun.Message
		var mapped stun.XORMappedAddress
		if stun.Decode(reply, &m) != nil || m.Check(stun.Fingerprint) != nil || mapped.GetFrom(&m) != nil || mapped.String() != from.String() {
			t.Errorf("mapped to %v", mapped)
		}
	}
}

func TestBeforeKeysThePathIsTheNominatedAddress(t *testing.T) {
	var p Path
	for _, step := range []struct {
		from, want uint16
		nominated  bool
	}{{1, 1, false}, {2, 1, false}, {2, 2, true}, {1, 2, false}} {
		if p.Checked(time.Second, addr(step.from), step.nominated); p.Current() != addr(step.want) {
			t.Errorf("%+v: path is %v", step, p.Current())
		}
	}
}

func TestWithKeysThePathMovesOnlyForACheckAndANewPacket(t *testing.T) {
	var p Path
	p.Checked(time.Second, addr(1), true)
	p.Secure()
	for port := range uint16(100) {
		p.Checked(time.Second, addr(100+port), true)
	}
	if p.Follow(time.Second, addr(2)); p.Current() != addr(1) || len(slices.Collect(p.Proved)) != maxProved {
		t.Fatalf("path is %v of %v", p.Current(), slices.Collect(p.Proved))
	}
	p.Checked(2*time.Second, addr(2), false)
	if !p.Follow(2*time.Second, addr(2)) || p.Current() != addr(2) {
		t.Errorf("path is %v", p.Current())
	}
}

func TestConsentExpires(t *testing.T) {
	var p Path
	p.Checked(time.Second, addr(1), true)
	p.Secure()
	p.Follow(10*time.Second, addr(1))
	p.Checked(20*time.Second, addr(2), false)
	if p.Expire(40*time.Second) || p.Current() != addr(1) {
		t.Error("expired early")
	}
	if p.Expire(41*time.Second) || p.Current().IsValid() {
		t.Error("a silent address must not be sent to, but the other keeps the session")
	}
	if !p.Expire(51 * time.Second) {
		t.Error("never expired")
	}
}

func FuzzResponder(f *testing.F) {
	relay := Credentials{Ufrag: "relay", Password: "a password of 22 bytes"}
	_, check := NewCheck(NewCredentials(), relay)
	f.Add(check)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		var responder Responder
		Classify(datagram)
		ParseReply(datagram, relay)
		if _, ok := responder.Parse(datagram); ok {
			if reply, _ := responder.Reply(relay, addr(1)); len(reply) > 2*len(datagram) {
				t.Error("the reply amplifies")
			}
		}
	})
}
