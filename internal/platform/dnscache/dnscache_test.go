package dnscache

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"
)

const host = "relay1.example.com."

// slowServer answers for host only when it is given an address to answer with, or a zero one to fail.
type slowServer chan netip.Addr

func (s slowServer) lookup(ctx context.Context, _, name string) ([]netip.Addr, error) {
	if name != host {
		return nil, &net.DNSError{IsNotFound: true}
	}
	select {
	case address := <-s:
		if address.IsValid() {
			return []netip.Addr{address}, nil
		}
	case <-ctx.Done():
	}
	return nil, &net.DNSError{IsTemporary: true}
}

func TestALookupOutlivesItsDialAndServesLaterOnes(t *testing.T) {
	server := make(slowServer)
	resolver := newResolver(server.lookup)
	dial, giveUp := context.WithTimeout(t.Context(), time.Second)
	defer giveUp()
	if found, err := resolver.LookupNetIP(dial, "ip4", host); err == nil {
		t.Fatalf("found %v before any answer", found)
	}
	await := func(want string) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; {
			found, err := resolver.LookupNetIP(t.Context(), "ip4", host)
			if err != nil || time.Now().After(deadline) {
				t.Fatalf("found %v, %v, and not %s", found, err, want)
			}
			if found[0].Unmap().String() == want {
				return
			}
		}
	}
	for _, address := range []string{"192.0.2.1", "192.0.2.2"} { // the name then moves
		go func() { server <- netip.MustParseAddr(address) }()
		await(address)
		await(address) // the server is silent
	}
	server <- netip.Addr{}
	await("192.0.2.2")
}

func TestANameThatDoesNotExistIsNotFound(t *testing.T) {
	_, err := newResolver(make(slowServer).lookup).LookupNetIP(t.Context(), "ip", "other.example.com.")
	if failure, ok := errors.AsType[*net.DNSError](err); !ok || !failure.IsNotFound {
		t.Errorf("got %v", err)
	}
}
