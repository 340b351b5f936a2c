package cluster

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/wallclock"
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

func TestPingsAreAnsweredWhileThePlannerIsBusyButNotOnceItIsStuck(t *testing.T) {
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	engine, err := shard.Start(shard.Config{Shards: 1, Listen: loopback, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	listen := func() *net.UDPConn {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	c, peer := &Cluster{
		config: Config{Engine: engine, Heartbeats: listen(), Clock: wallclock.New(time.Now), Store: &store.Store{}},
		name:   "a", origin: time.Now().Add(-time.Hour), joined: make(chan struct{}), counters: map[string]uint64{},
	}, listen()
	c.planner = plan.New(c.now(), store.Relay{Name: "a"})
	close(c.joined)
	c.mu.Lock()
	defer c.mu.Unlock()
	go c.receiveHeartbeats(t.Context())

	answers := func(reportAt, within time.Duration) bool {
		c.report.Store(&datedReport{at: reportAt})
		// The pong and the question both need the planner.
		for _, h := range []heartbeat{{Report: &detect.Report{}}, {Sent: 1, About: []string{"c"}}} {
			h.From, h.To = "b", "a"
			_, _ = peer.WriteTo(c.sealer.seal(h), c.config.Heartbeats.LocalAddr())
		}
		_ = peer.SetReadDeadline(time.Now().Add(within))
		packet := make([]byte, 2000)
		n, _ := peer.Read(packet)
		pong, _ := c.sealer.open(packet[:n])
		return pong.Report != nil
	}
	if !answers(c.now()+time.Minute, 30*time.Second) {
		t.Error("the answer waits for the planner")
	}
	if answers(c.now()-2*stalePong, 100*time.Millisecond) {
		t.Error("a relay whose planner is stuck seems alive")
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
