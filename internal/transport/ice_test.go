package transport

import (
	"bytes"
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
		check := NewCheck(client, relay)
		if ufrag, ok := responder.Parse(check); !ok || string(ufrag) != relay.Ufrag || Classify(check) != STUN {
			t.Fatalf("ufrag %q", ufrag)
		}
		if reply, verdict := responder.Reply(client, from); reply != nil || verdict != Unsigned {
			t.Error("a wrong password was answered")
		}
		reply, verdict := responder.Reply(relay, from)
		if !IsReply(reply, relay) || !bytes.Equal(reply[8:20], check[8:20]) || verdict != Nominated {
			t.Error("the reply does not answer the check")
		}
		if IsReply(reply, client) {
			t.Error("a reply with another's signature was accepted")
		}
		var m stun.Message
		var mapped stun.XORMappedAddress
		if stun.Decode(reply, &m) != nil || m.Check(stun.Fingerprint) != nil || mapped.GetFrom(&m) != nil || mapped.String() != from.String() {
			t.Errorf("mapped to %v", mapped)
		}
	}
}

func TestSignedCheckThatCannotBeObeyedGetsASignedError(t *testing.T) {
	relay := NewCredentials()
	integrity := stun.NewShortTermIntegrity(relay.Password)
	for attribute, want := range map[stun.AttrType]stun.ErrorCode{
		stun.AttrICEControlled: stun.CodeRoleConflict,
		0x7777:                 stun.CodeUnknownAttribute,
		0xc777:                 0, // may be ignored
	} {
		var responder Responder
		responder.Parse(stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(relay.Ufrag+":x"),
			stun.RawAttribute{Type: attribute, Value: make([]byte, 8)}, integrity, stun.Fingerprint).Raw)
		reply, verdict := responder.Reply(relay, addr(1))
		var m stun.Message
		if !decode(reply, &m) || integrity.Check(&m) != nil {
			t.Fatalf("%v: the reply is not signed", attribute)
		}
		var got stun.ErrorCodeAttribute
		var unknown stun.UnknownAttributes
		_, _ = got.GetFrom(&m), unknown.GetFrom(&m)
		if got.Code != want || (verdict == Refused) != (want != 0) || IsReply(reply, relay) != (want == 0) ||
			slices.Contains(unknown, attribute) != (want == stun.CodeUnknownAttribute) {
			t.Errorf("%v: verdict %d, error %v, unknown %v", attribute, verdict, got, unknown)
		}
	}
}

func TestOnlyWhatIsSignedAndHasTheRightFingerprintCounts(t *testing.T) {
	relay := NewCredentials()
	var responder Responder
	check := stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(relay.Ufrag+":x"),
		stun.NewShortTermIntegrity(relay.Password), stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.Fingerprint).Raw
	responder.Parse(check)
	if _, verdict := responder.Reply(relay, addr(1)); verdict != Accepted {
		t.Errorf("a nomination after the signature gave the verdict %d", verdict)
	}
	check[len(check)-1]++
	if _, ok := responder.Parse(check); ok {
		t.Error("a wrong fingerprint was accepted")
	}
	keepalive := stun.MustBuild(stun.NewType(stun.MethodBinding, stun.ClassIndication), stun.TransactionID, stun.Fingerprint).Raw
	if !IsKeepalive(keepalive) || IsKeepalive(check) {
		t.Error("a keepalive is not told from a check")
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

// FuzzSignedCheck gets past the fingerprint and the signature, which stop FuzzResponder.
func FuzzSignedCheck(f *testing.F) {
	relay := NewCredentials()
	f.Add(uint16(stun.AttrUseCandidate), uint16(0x7777), []byte{})
	f.Add(uint16(stun.AttrMessageIntegrity), uint16(stun.AttrUsername), []byte("a:b"))
	f.Fuzz(func(t *testing.T, first, second uint16, value []byte) {
		check, err := stun.Build(stun.BindingRequest, stun.NewUsername(relay.Ufrag+":x"),
			stun.RawAttribute{Type: stun.AttrType(first), Value: value}, stun.RawAttribute{Type: stun.AttrType(second), Value: value},
			stun.NewShortTermIntegrity(relay.Password), stun.Fingerprint)
		var responder Responder
		if err != nil {
			return
		} else if _, ok := responder.Parse(check.Raw); !ok {
			return
		}
		reply, verdict := responder.Reply(relay, addr(1))
		if IsReply(reply, relay) != (verdict == Accepted || verdict == Nominated) || len(reply) > 2*len(check.Raw) {
			t.Errorf("verdict %d came with the reply %x", verdict, reply)
		}
	})
}

func FuzzResponder(f *testing.F) {
	relay := Credentials{Ufrag: "relay", Password: "a password of 22 bytes"}
	f.Add(NewCheck(NewCredentials(), relay))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		var responder Responder
		Classify(datagram)
		IsReply(datagram, relay)
		IsKeepalive(datagram)
		if _, ok := responder.Parse(datagram); ok {
			if reply, _ := responder.Reply(relay, addr(1)); len(reply) > 2*len(datagram) {
				t.Error("the reply amplifies")
			}
		}
	})
}
