package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// The cluster's version is the highest in which any entry of the registry is written. So nodes learn it
// from the watch that they have anyway, and an older program cannot read its relay's entry to register.
// Entries come and go, so each write or deletion of one also notes its version under layout.Versions.

func noteVersionOp(v compat.Version) *pb.RequestOp {
	v = max(v, compat.Oldest)
	return putOp(fmt.Sprint(layout.Versions, v), fmt.Appendf(nil, `{"v":%d}`, v))
}

// raiseAtOnce entries fit a transaction.
const raiseAtOnce = 100

// Support is the newest version that one process has. It names the process, since a
// program from before cluster versions that is started in its place writes the field back.
type Support struct {
	Version compat.Version `json:"version"`
	Started time.Time      `json:"started"`
}

// NewestVersion is the highest version that the relay's latest process has.
func (r Relay) NewestVersion() compat.Version {
	if r.Supports.Started.Equal(r.Started) {
		return max(compat.Oldest, r.Version, r.Supports.Version)
	}
	return max(compat.Oldest, r.Version)
}

// Version is the cluster's, as far as this node has read the registry. It never falls.
func (s *Store) Version() compat.Version {
	return max(compat.Floor, compat.Version(s.version.Load()))
}

// Require returns a compat.Error unless the cluster's version has the feature. It asks the store only before it refuses.
func (s *Store) Require(ctx context.Context, feature compat.Feature) error {
	if s.Version() < feature.Since {
		if _, err := s.Relays(ctx); err != nil {
			return err
		}
	}
	return feature.Check(s.Version())
}

// VersionToJoin is the version in which a starting node registers: the newest, if the cluster is new.
// It returns a compat.Error if the cluster has risen above this program.
func (s *Store) VersionToJoin(ctx context.Context) (compat.Version, error) {
	registry, err := s.readPrefix(ctx, layout.Relays)
	if err != nil {
		return 0, err
	}
	notes, err := s.readPrefix(ctx, layout.Versions) // second, since an entry may go meanwhile
	if err != nil {
		return 0, err
	}
	evidence := slices.Concat(registry.Kvs, notes.Kvs)
	if len(evidence) == 0 {
		rooms, err := s.read(ctx, &pb.RangeRequest{Key: []byte(layout.Rooms), RangeEnd: prefixEnd(layout.Rooms), Limit: 1})
		if err != nil || len(rooms.Kvs) == 0 {
			return compat.Newest, err
		}
		return compat.Floor, nil // release 0.5 left no note when its last relay went
	}
	for _, kv := range evidence {
		if _, err := s.noteRelay(kv); errors.As(err, new(compat.Error)) {
			return 0, err
		}
	}
	return s.Version(), nil
}

// RaiseVersion returns a compat.Error unless every registered relay has the version, whether it runs or not.
func (s *Store) RaiseVersion(ctx context.Context, to compat.Version) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for {
		registry, err := s.readPrefix(ctx, layout.Relays)
		if err != nil {
			return err
		}
		raising, err := s.planRaise(registry, to)
		if err != nil || len(raising.Success) == 0 {
			return err
		}
		raising.Success = append(raising.Success, noteVersionOp(to))
		if _, err := s.transact(ctx, raising); err != nil { // the next read shows whether it won
			return err
		}
	}
}

// CheckRaise returns the error with which RaiseVersion would now refuse.
func (s *Store) CheckRaise(ctx context.Context, to compat.Version) error {
	registry, err := s.readPrefix(ctx, layout.Relays)
	if err == nil {
		_, err = s.planRaise(registry, to)
	}
	return err
}

// planRaise rewrites the entries that are still to rise, unless a node has registered since they were read.
func (s *Store) planRaise(registry *pb.RangeResponse, to compat.Version) (*pb.TxnRequest, error) {
	noNewEntry := unwrittenSince(layout.Relays, registry.Header.Revision)
	noNewEntry.RangeEnd = prefixEnd(layout.Relays)
	raising := &pb.TxnRequest{Compare: []*pb.Compare{noNewEntry}}
	var older []string
	for _, kv := range registry.Kvs {
		switch entry, err := s.noteRelay(kv); {
		case err != nil || entry.NewestVersion() < to:
			older = append(older, strings.TrimPrefix(string(kv.Key), layout.Relays))
		case entry.Version < to && len(raising.Success) < raiseAtOnce:
			entry.Version = to
			value, err := encodeRelay(entry, kv)
			if err != nil {
				return nil, err
			}
			raising.Compare = append(raising.Compare, modified(string(kv.Key), pb.Compare_EQUAL, kv.ModRevision)) // it may be deleted
			raising.Success = append(raising.Success, putOp(string(kv.Key), value))
		}
	}
	switch now := s.Version(); {
	case to < now:
		return nil, compat.Error(fmt.Sprintf("the cluster has version %d, which cannot be lowered", now))
	case to > now && len(older) > 0:
		return nil, compat.Error(fmt.Sprintf("these relays last ran a program without cluster version %d: %s. "+
			"Start each with a newer one, or forget it if it is gone for good", to, strings.Join(older, ", ")))
	}
	return raising, nil
}

// noteRelay is decodeRelay for an entry of this store, which shows the cluster's version.
func (s *Store) noteRelay(kv *mvccpb.KeyValue) (Relay, error) {
	entry, err := decodeRelay(kv)
	raise(&s.version, int64(entry.Version))
	return entry, err
}
