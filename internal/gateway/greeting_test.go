package gateway_test

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
)

// deaf is a network on which no media gets through yet.
type deaf struct{ net.Dialer }

func (d *deaf) Open(netip.AddrPort, *client.Flow) (client.Path, error) { return d, nil }
func (*deaf) Send([]byte)                                              {}
func (*deaf) Close()                                                   {}

func greetTooSoon(t *testing.T, s *school, room string) {
	aide := s.join(t, room, "aide")
	ann, err := client.New(client.Config{URLs: s.URLs(), Token: s.token(t, room, "ann")}, &deaf{})
	must(t, err)
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
	defer stop()
	for ctx.Err() == nil {
		ann.Poll(client.Now())
		time.Sleep(10 * time.Millisecond)
	}
	for ann.Leave(); ann.Status() != client.Closed; time.Sleep(10 * time.Millisecond) {
		ann.Poll(client.Now())
	}
	aide.mu.Lock()
	events := strings.Join(aide.events, "\n")
	if aide.mu.Unlock(); strings.Contains(events, `"member":"ann"`) {
		t.Error("she is listed, and cannot hear:", events)
	}
}
