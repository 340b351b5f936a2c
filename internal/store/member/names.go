package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// All nodes have one certificate, and an address can change hands. So each request names
// its addressee, and each answer names its sender and the members that the sender has.
const (
	// AddresseeHeader is also a key in the metadata of a client's call.
	AddresseeHeader = "brightrelay-to"
	senderHeader    = "Brightrelay-Member"
	rosterHeader    = "Brightrelay-Members"
	// raftSenderHeader lists the URLs of the member that makes one of etcd's own requests.
	raftSenderHeader = "X-PeerURLs"
)

var errOtherRoster = errors.New("it has other --store-members")

// roster is the same on every member of a store.
func (m *server) roster() string {
	var entries []string
	for _, name := range m.names() {
		entries = append(entries, name+"="+m.config.Members[name])
	}
	return strings.Join(entries, ",")
}

// signed names this member in each answer, and refuses a request that is meant for another.
func (m *server) signed(next http.Handler) http.Handler {
	roster := m.roster()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(senderHeader, m.config.Name)
		w.Header().Set(rosterHeader, roster)
		if to := r.Header.Get(AddresseeHeader); to != "" && to != m.config.Name {
			http.Error(w, "this is another member", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (m *server) checkSender(asked string, answer http.Header) error {
	switch sender, roster := answer.Get(senderHeader), answer.Get(rosterHeader); {
	case sender != asked:
		return fmt.Errorf("its address %s leads to %s", m.config.Members[asked], cmp.Or(sender, "no member"))
	case roster != m.roster():
		return fmt.Errorf("%w: %s", errOtherRoster, roster)
	}
	return nil
}

// refuseMisdirected is signed for clients.
func (m *server) refuseMisdirected(ctx context.Context, info *tap.Info) (context.Context, error) {
	if to := info.Header.Get(AddresseeHeader); len(to) > 0 && to[0] != m.config.Name {
		return nil, grpcstatus.Errorf(codes.Unavailable, "the address of %s leads to %s", to[0], m.config.Name)
	}
	return ctx, nil
}

// noteCaller takes one of raft's requests. A store of one has no peers, so the caller counts it as a member of a larger store.
func (m *server) noteCaller(r *http.Request) {
	if address, ok := strings.CutPrefix(r.Header.Get(raftSenderHeader), "https://"); ok && len(m.config.Members) == 1 {
		offer(m.callers, address)
	}
}

// awaitLargerStore returns once a store of one finds that it stands in the place of a member of a store that has a leader.
// One that holds rooms stays, since that store may be left over from before a rebuild.
func (m *server) awaitLargerStore(ctx context.Context, etcd *running) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case address := <-m.callers:
			if m.serves(ctx, address) && HoldsNoRoom(ctx, etcd.Range) {
				return dismissalError(fmt.Sprintf("this node would run a store of its own, but the running store of %s counts it as a member: "+
					"give it the same --store-members as the other nodes", address))
			}
		}
	}
}

// HoldsNoRoom reports whether a store is known to have nothing that would be lost with it.
func HoldsNoRoom(ctx context.Context, read func(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error)) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	found, err := read(ctx, &pb.RangeRequest{Key: []byte(layout.Rooms), RangeEnd: []byte(strings.TrimSuffix(layout.Rooms, "/") + "0"), CountOnly: true})
	return err == nil && found.Count == 0
}

func (m *server) serves(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	answer, err := m.send(ctx, http.MethodGet, address, "", readPath)
	return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
}
