package node

import (
	"net/netip"
	"strings"
	"testing"
)

func TestAPublicNameWithAPrivateAddressIsRefusedWithTheCure(t *testing.T) {
	for _, test := range []struct{ host, addresses, refusal string }{
		{"relay.example.com", "10.9.0.1", "--media-advertise 10.9.0.1"},
		{"relay.example.com", "100.64.3.4", "--media-advertise 100.64.3.4"},
		{"relay.example.com", "fd00::1", "--media-advertise fd00::1"},
		{"relay.example.com", "2001:db8::1 172.31.0.5", "--media-advertise 172.31.0.5"},
		{"relay.internal.example.com", "192.168.1.2", "public address"},
		{"relay1", "127.0.1.1", "loopback"},
		{"relay.example.com", "203.0.113.7", ""},
		{"relay.example.com", "2001:db8::1", ""},
		{"relay.example.com", "fd00::1 203.0.113.7", ""},
		{"10.9.0.1", "10.9.0.1", ""},
		{"localhost", "127.0.0.1", ""},
		{"relay1", "10.9.0.1", ""},
		{"ip-10-9-0-1.ec2.Internal.", "10.9.0.1", ""},
	} {
		var addresses []netip.AddrPort
		for address := range strings.FieldsSeq(test.addresses) {
			addresses = append(addresses, netip.AddrPortFrom(netip.MustParseAddr(address), 0))
		}
		err := checkResolved(test.host, addresses)
		if (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%s at %s: got %v, want %q", test.host, test.addresses, err, test.refusal)
		}
	}
}
