package callstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// peer returns a client whose connections lead to serve, and a count of them.
func peer(t *testing.T, serve func(net.Conn)) (*Client, *atomic.Int64) {
	var dials atomic.Int64
	c := &Client{Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		dials.Add(1)
		go serve(far)
		return near, nil
	}}
	t.Cleanup(c.Close)
	return c, &dials
}

func echo(conn net.Conn) { Serve(conn, func(request []byte) []byte { return request }) }

func callWithin(c *Client, limit time.Duration, request string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	reply, err := c.Call(ctx, "peer", []byte(request))
	return string(reply), err
}

func TestACrowdSharesAConnectionAndEachGetsItsOwnReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := peer(t, func(conn net.Conn) {
			Serve(conn, func(request []byte) []byte {
				time.Sleep(time.Duration(len(request)%7) * time.Millisecond)
				return request
			})
		})
		var calls sync.WaitGroup
		for i := range 3 * Window {
			calls.Go(func() {
				request := fmt.Sprintf("%*d", 50*i, i)
				if reply, err := callWithin(c, time.Second, request); err != nil || reply != request {
					t.Errorf("call %d got %d bytes, and %v", i, len(reply), err)
				}
			})
		}
		if calls.Wait(); dials.Load() != 1 {
			t.Errorf("%d connections", dials.Load())
		}
	})
}

func TestASlowPeerIsSentNoMoreThanAWindowOfCallsThatWereGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int64
		recovered := make(chan struct{})
		c, dials := peer(t, func(conn net.Conn) {
			Serve(conn, func(request []byte) []byte { served.Add(1); <-recovered; return request })
		})
		for range 4 * Window {
			if _, err := callWithin(c, 10*time.Millisecond, "late"); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
		}
		close(recovered)
		if reply, err := callWithin(c, time.Millisecond, "next"); reply != "next" || served.Load() != Window+1 || dials.Load() != 1 {
			t.Errorf("got %q and %v, after %d calls were served on %d connections", reply, err, served.Load(), dials.Load())
		}
	})
}

func TestACutConnectionIsReplacedWithinThreeSeconds(t *testing.T) {
	for name, cut := range map[string]func(net.Conn){
		"it takes all":     func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) },
		"it takes nothing": func(net.Conn) {},
	} {
		synctest.Test(t, func(t *testing.T) {
			var healed atomic.Bool
			c, _ := peer(t, func(conn net.Conn) {
				if healed.Swap(true) {
					echo(conn)
				} else {
					cut(conn)
				}
			})
			if _, err := callWithin(c, 3*time.Second, "lost"); err == nil || errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s: %v", name, err)
			}
			if reply, err := callWithin(c, time.Millisecond, "next"); reply != "next" {
				t.Errorf("%s: got %q and %v", name, reply, err)
			}
		})
	}
}

func TestAConnectionOutlastsAQuietSpellButNotALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := peer(t, echo)
		for _, step := range []struct {
			quiet time.Duration
			dials int64
		}{{0, 1}, {idleFor - time.Second, 1}, {idleFor + 2*time.Second, 2}} {
			time.Sleep(step.quiet)
			if reply, err := callWithin(c, time.Millisecond, "hello"); reply != "hello" || dials.Load() != step.dials {
				t.Errorf("after %v: got %q and %v, on connection %d", step.quiet, reply, err, dials.Load())
			}
		}
	})
}

func TestWhatIsTooLargeFailsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := make([]byte, MaxBytes+1)
		c, _ := peer(t, func(conn net.Conn) { Serve(conn, func([]byte) []byte { return large }) })
		for _, request := range []string{string(large), "small"} {
			if _, err := callWithin(c, time.Second, request); err == nil || err.Error() != tooLarge(len(large)).Error() {
				t.Errorf("a request of %d bytes: %v", len(request), err)
			}
		}
	})
}
