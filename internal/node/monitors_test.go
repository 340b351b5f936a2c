package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

type connFrom struct {
	net.Conn
	address string
}

func (c connFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.address))
}

func (connFrom) LocalAddr() net.Addr { return connFrom{address: "198.51.100.9:7440"}.RemoteAddr() }

func TestAMonitorPassesACrowdWithinItsAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w watchers
		wait := w.skip(func(context.Context) error { return errors.New("a crowd is ahead") })
		ask := func(kind *monitors, host string) {
			kind.note(func(http.ResponseWriter, *http.Request) {})(httptest.NewRecorder(), &http.Request{RemoteAddr: host + ":1"})
		}
		expect := func(host string, want int) {
			t.Helper()
			passed := 0
			for range 100 {
				if wait(t.Context(), connFrom{address: host + ":2"}) == nil {
					passed++
				}
			}
			if passed != want {
				t.Errorf("%d waits of %s were skipped, and not %d", passed, host, want)
			}
		}
		for i := range 2 * mostMonitors {
			ask(&w.probes, fmt.Sprint("192.0.2.", i))
		}
		ask(&w.scrapers, "198.51.100.1")
		expect("192.0.2.0", monitorBurst)
		expect(fmt.Sprint("192.0.2.", mostMonitors), 0)
		expect("198.51.100.1", monitorBurst)
		expect("198.51.100.9", monitorBurst) // its own machine, which has never asked
		time.Sleep(time.Second)
		expect("198.51.100.1", monitorWaitsPerSecond)
		time.Sleep(monitorKept)
		ask(&w.probes, "203.0.113.1")
		expect("203.0.113.1", monitorBurst)
	})
}
