package store_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// refusing fails a write that holds one of some headers. Raft's messages may come on a connection that a probe has opened.
type refusing struct {
	to      io.Writer
	headers [][]byte
}

func (r refusing) Write(data []byte) (int, error) {
	if slices.ContainsFunc(r.headers, func(header []byte) bool { return bytes.Contains(data, header) }) {
		return 0, io.ErrClosedPipe
	}
	return r.to.Write(data)
}

// deafTo returns an address that leads to a member, for all but the raft messages of some others.
func deafTo(t *testing.T, c *storetest.Cluster, home string, others ...int) string {
	var senders [][]byte
	for _, other := range others {
		senders = append(senders, []byte("X-Peerurls: https://"+c.Members[fmt.Sprint("n", other)]+"\r\n"))
	}
	security := c.Keys.ServerTLS()
	security.NextProtos = []string{"h2", "http/1.1"}
	carry := func(near *tls.Conn) {
		defer near.Close()
		if near.Handshake() != nil {
			return
		}
		onward := c.Keys.ClientTLS()
		if protocol := near.ConnectionState().NegotiatedProtocol; protocol != "" {
			onward.NextProtos = []string{protocol}
		}
		if far, err := tls.Dial("tcp", home, onward); err == nil {
			go func() { _, _ = io.Copy(refusing{far, senders}, near); far.Close() }()
			_, _ = io.Copy(near, far)
		}
	}
	listener := listen(t)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go carry(tls.Server(conn, security))
		}
	}()
	return listener.Addr().String()
}

func TestAMemberStartsBetweenTwoThatCannotReachEachOther(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		afterLeader int
		emptied     bool
	}{
		"the leader": {},
		// The change is then on one disk, and the cut-off member would vote for an empty one.
		"a follower with an empty disk": {afterLeader: 1, emptied: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, routes := routedCluster(t)
			var leader int
			eventually(t, "a leader", func() bool {
				leader = slices.IndexFunc(cluster.Stores, func(s *store.Store) bool { return s.Stats().Leading })
				return leader >= 0
			})
			middle := (leader + c.afterLeader) % 3
			a, b := (middle+1)%3, (middle+2)%3
			routes[a].divert(deafTo(t, cluster, routes[a].home, b))
			routes[b].divert(deafTo(t, cluster, routes[b].home, a))
			saved := put(t, cluster.Stores[middle], "saved", "", "")

			cluster.Stop(middle)
			if c.emptied {
				must(t, os.RemoveAll(cluster.Dir(middle)))
			}
			refusesToAnswer(t, cluster.Stores[a], "saved")
			cluster.Start(middle)
			storetest.AwaitReady(t, cluster.Stores[middle])
			for _, s := range cluster.Stores {
				if got := get(t, s, "saved"); got.Revision != saved.Revision {
					t.Errorf("got %+v, want %+v", got, saved)
				}
			}
			put(t, cluster.Stores[a], "later", "", "")
		})
	}
}

// It is not parallel, since five members and their failing calls are busy.
func TestAMemberStartsBesideThreeOfFiveThatCannotReachEachOther(t *testing.T) {
	cluster, routes := routedClusterOf(t, 5)
	const restarted, absent, a, b, c = 0, 1, 2, 3, 4
	saved := put(t, cluster.Stores[a], "saved", "", "")
	stop(cluster, restarted, absent)
	must(t, os.RemoveAll(cluster.Dir(restarted)))
	for _, i := range []int{a, b, c} {
		routes[i].divert(deafTo(t, cluster, routes[i].home, a, b, c))
	}
	eventually(t, "no leader", func() bool {
		return !slices.ContainsFunc(cluster.Stores[a:], func(s *store.Store) bool { return s.Stats().HasLeader })
	})

	cluster.Start(restarted)
	storetest.AwaitReady(t, cluster.Stores[restarted])
	if got := get(t, cluster.Stores[restarted], "saved"); got.Revision != saved.Revision {
		t.Errorf("got %+v, want %+v", got, saved)
	}
}
