package cluster

import (
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
)

func TestHeartbeatsNeedTheClustersSecret(t *testing.T) {
	ours := sealer{[]byte("ours")}
	packet := ours.seal(heartbeat{From: "a", To: "b"})
	if h, ok := ours.open(packet); !ok || h.From != "a" {
		t.Fatalf("open = %+v, %v", h, ok)
	}
	if _, ok := (sealer{[]byte("theirs")}).open(packet); ok {
		t.Error("opened with another secret")
	}
	for i := range packet {
		altered := slices.Clone(packet)
		altered[i] ^= 1
		if _, ok := ours.open(altered); ok {
			t.Errorf("opened with byte %d altered", i)
		}
	}
}

func FuzzHeartbeat(f *testing.F) {
	s := sealer{[]byte("secret")}
	f.Add([]byte(`{"v":1,"from":"a","about":["c"],"report":{"stall":5},"testimony":{"heard_ago":{"c":1},"silent":["c"]}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, ok := s.open(body); ok {
			t.Fatal("opened without a tag")
		}
		if h, ok := s.open(append(s.tag(body), body...)); ok && h.Report != nil {
			d := detect.New()
			d.Judge(time.Hour, h.From)
			d.Testify(time.Hour, h.About)
			d.Pong(time.Hour, h.From, *h.Report, h.Testimony)
		}
	})
}

// Both peers' answers lay in the socket while this node was paused.
func TestLatePongsDoNotSetARightClockBack(t *testing.T) {
	keys, err := pki.Generate(filepath.Join(t.TempDir(), "keys"))
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		clock := wallclock.New(time.Now)
		c := New(Config{Self: store.Relay{Name: "paused"}, Keys: keys, Store: &store.Store{}, Clock: clock})
		pong := heartbeat{Run: c.origin.UnixNano(), Sent: c.now(), Clock: time.Now()}
		time.Sleep(stalePong - time.Millisecond)
		for _, pong.From = range []string{"a", "b"} {
			c.onPong(pong)
		}
		if behind := time.Since(clock.Now()); behind != 0 || !clock.Corroborated() {
			t.Errorf("it is %v behind", behind)
		}
	})
}
