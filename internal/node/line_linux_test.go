package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

func awaitMetric(t *testing.T, c *harness.Cluster, n *harness.Node, sample string) {
	t.Helper()
	eventually(t, "read the metrics", func(ctx context.Context) error {
		request := must(http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/metrics", nil))
		request.Header.Set("Authorization", "Bearer "+c.Keys.APIKeys[0])
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), "\nbrightrelay_"+sample+"\n") {
			return fmt.Errorf("they lack %s", sample)
		}
		return nil
	})
}

func TestADialWaitsInLineWhileTheStoreStandsStillAndLeavesItWithItsClient(t *testing.T) {
	t.Parallel()
	c := harnesstest.Start(t, 1, "--shards", "1")
	n := c.Nodes[0]
	tokens := makeRoom(t, n.API(), "maths", "ann", "bob")
	member := n.StorePID()
	must(0, syscall.Kill(member, syscall.SIGSTOP))
	ann, bob := dial(t, n.URL, joinAs(tokens["ann"])), dial(t, n.URL, joinAs(tokens["bob"]))
	ann.expect(protocol.TypeQueued)
	bob.expect(protocol.TypeQueued)
	_ = bob.conn.CloseNow()
	awaitMetric(t, c, n, `signal_events_total{event="gave_up_waiting"} 1`)
	awaitMetric(t, c, n, "dials_waiting 1")
	ann.expect(protocol.TypeQueued)
	must(0, syscall.Kill(member, syscall.SIGCONT))
	ann.expect(protocol.TypeWelcome)
	awaitMetric(t, c, n, `signal_events_total{event="refused_unavailable"} 0`)
}

func TestACrowdIsNotTurnedAwayByAStoreThatStandsStillForLong(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	c := harnesstest.Start(t, 1, "--shards", "1")
	n := c.Nodes[0]
	var tokens []string
	for i := range 10 {
		pair := makeRoom(t, n.API(), fmt.Sprint("room", i), "ann", "bob")
		tokens = append(tokens, pair["ann"], pair["bob"])
	}
	member := n.StorePID()
	must(0, syscall.Kill(member, syscall.SIGSTOP))
	var sockets []*socket
	for _, token := range tokens {
		sockets = append(sockets, dial(t, n.URL, joinAs(token)))
	}
	for range 7 { // a few dials would be told so three times, and then refused
		for _, s := range sockets {
			if m := s.next(protocol.TypeQueued); m.Error != nil { // as they are if the crowd takes seconds to reach the line
				timed.Missed(t, "a dial got %v", m.Error)
				must(0, syscall.Kill(member, syscall.SIGCONT))
				return
			}
		}
	}
	last := sockets[len(sockets)-1]
	must(0, syscall.Kill(member, syscall.SIGCONT))
	last.expect(protocol.TypeWelcome)
	awaitMetric(t, c, n, `signal_events_total{event="refused_unavailable"} 0`)
}

func TestANodeThatIsCutOffHoldsNoClient(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	c := harnesstest.Start(t, 3, "--shards", "1")
	tokens := makeRoom(t, c.Nodes[0].API(), "maths", "ann", "bob")
	n := c.Nodes[2]
	n.Isolate()
	cutAt := time.Now()
	early := dial(t, n.URL, joinAs(tokens["ann"]))
	early.expectEnd(protocol.CodeUnavailable)
	if took := time.Since(cutAt); took > 10*time.Second {
		timed.Missed(t, "a dial that came with the cut was held for %v", took)
	}
	if m := dial(t, n.URL, joinAs(tokens["bob"])).next(protocol.TypeQueued); m.Type == protocol.TypeQueued {
		t.Error("a later dial is told to wait")
	}
}
