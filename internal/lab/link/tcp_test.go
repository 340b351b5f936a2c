package link

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

// connected returns a connection with a 40 ms round trip, at 1 s.
func connected() *TCP {
	c := NewTCP(0, NewAccess(Config{Delay: 20 * ms}, Config{Delay: 20 * ms}, 1, 0))
	c.Advance(time.Second)
	return c
}

// firstRead plays the connection until the stream has something to read.
func firstRead(t *testing.T, c *TCP, s *Stream) (at time.Duration, data string) {
	t.Helper()
	for at = c.Next(); at != Never; at = c.Next() {
		c.Advance(at)
		if data, _ := s.Read(); len(data) > 0 {
			return at, string(data)
		}
	}
	t.Fatal("nothing arrived")
	return 0, ""
}

func expectRead(t *testing.T, c *TCP, s *Stream, wantAt time.Duration, want string) {
	t.Helper()
	if at, data := firstRead(t, c, s); at != wantAt || data != want {
		t.Errorf("read %q at %v, want %q at %v", data, at, want, wantAt)
	}
}

func TestFirstBytesWaitForTheHandshake(t *testing.T) {
	access := NewAccess(Config{Delay: 20 * ms}, Config{Delay: 20 * ms}, 1, 0)
	c := NewTCP(0, access)
	c.Up.Write(0, []byte("hello"))
	expectRead(t, c, c.Up, 60*ms, "hello")

	c = NewTCP(time.Second, access)
	c.Up.Cut = true
	c.Up.Write(time.Second, []byte("hello"))
	c.Up.Cut = false
	expectRead(t, c, c.Up, 2060*ms, "hello") // a lost SYN costs a second
}

func TestALoneLostSegmentWaitsForTheTimer(t *testing.T) {
	c := connected()
	c.Down.Cut = true
	c.Down.Write(time.Second, []byte("route"))
	c.Down.Cut = false
	expectRead(t, c, c.Down, time.Second+40*ms+minRTO+20*ms, "route")
}

func TestLaterSegmentsWaitForALostOneAndSpeedItsRepair(t *testing.T) {
	c := connected()
	c.Down.Cut = true
	c.Down.Write(time.Second, []byte("a"))
	c.Down.Cut = false
	c.Down.Write(time.Second+25*ms, []byte("b"))
	expectRead(t, c, c.Down, time.Second+25*ms+40*ms+20*ms, "ab")
}

func TestTheTimerBacksOffThroughASilentCut(t *testing.T) {
	c := connected()
	c.Up.Cut = true
	c.Up.Write(time.Second, []byte("ping"))
	c.Advance(4 * time.Second)
	if _, finished := c.Up.Read(); finished {
		t.Error("the cut was not silent")
	}
	c.Up.Cut = false
	// Resends leave after 1 (the probe), 2, 4, 8 and 16 timeouts of 240 ms.
	expectRead(t, c, c.Up, time.Second+16*240*ms+20*ms, "ping")
}

func TestEveryByteArrivesOnceAndInOrderOnABadLink(t *testing.T) {
	config := Config{Bps: 1e6, Queue: 50 * ms, Loss: 0.15, Burst: 40 * ms, Delay: 35 * ms, Jitter: 10 * ms, Reorder: 0.1, Duplicate: 0.1}
	for seed := range uint64(20) {
		random := rand.NewChaCha8([32]byte{byte(seed)})
		c := NewTCP(0, NewAccess(config, config, seed, 0))
		sent := make([]byte, 100_000)
		_, _ = random.Read(sent)
		for _, s := range []*Stream{c.Up, c.Down} {
			s.Write(0, sent)
			s.Finish(0)
		}
		c.Advance(time.Hour)
		for _, s := range []*Stream{c.Up, c.Down} {
			if got, finished := s.Read(); !finished || !bytes.Equal(got, sent) || c.Next() != Never {
				t.Fatalf("seed %d: %d bytes, finished %v, next %v", seed, len(got), finished, c.Next())
			}
		}
	}
}
