package store

import (
	"context"
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// epochStep outruns a room's moves while a clock is behind. It is about the milliseconds that
// one call of a restore takes, so a long restore does not carry the epochs far past the clock.
const epochStep = 100

// NextEpoch returns an epoch for restored rooms: the one that is wanted, unless this store has given a higher one.
func (s *Store) NextEpoch(ctx context.Context, wanted uint64) (uint64, error) {
	var given struct {
		Epoch uint64 `json:"epoch"`
	}
	_, err := s.swap(ctx, []string{layout.Epoch}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if given.Epoch = 0; current[0] != nil {
			if err := unmarshal(current[0], func(data []byte) error { return json.Unmarshal(data, &given) }); err != nil {
				s.noteUnreadable(err) // and go by the clock, since a restore may be the cure
			}
		}
		given.Epoch = max(wanted, given.Epoch+epochStep)
		value, err := json.Marshal(given)
		return []*pb.RequestOp{putOp(layout.Epoch, value)}, err
	})
	return given.Epoch, err
}
