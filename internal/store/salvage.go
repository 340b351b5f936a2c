package store

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/member"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Backup is what a store is rebuilt from.
type Backup struct {
	Rooms  []room.Room
	Origin *Origin
}

// Salvage returns the rooms on the disk of one stopped member, for when the quorum is lost for good.
// They may lack the last acknowledged changes. A room with a record under badKeys may be missing or out of date.
func Salvage(ctx context.Context, dir string) (_ Backup, badKeys []string, _ error) {
	found, badKeys, err := member.Salvage(ctx, memberDir(dir), &pb.TxnRequest{Success: []*pb.RequestOp{
		prefixOp(layout.Rooms), prefixOp(layout.Relays), getOp(layout.LeftOut), getOp(layout.Label),
	}})
	if err != nil {
		return Backup{}, nil, err
	}
	ignore := func(error) {} // badKeys has them
	rooms, unreadable := decodeAll(found.Responses[0].GetResponseRange().Kvs, decodeRoom, ignore)
	registry := found.Responses[1].GetResponseRange().Kvs
	var waits []Wait
	for _, kv := range found.Responses[2].GetResponseRange().Kvs {
		waits = decodeWaits(kv, ignore).open()
	}
	return Backup{
		Rooms:  slices.DeleteFunc(rooms, func(r room.Room) bool { return r.Closed }),
		Origin: new(originOf(source{label: labelIn(found)}.identity().name, found.Header.Revision, registry, waits)),
	}, sortedSet(badKeys, unreadable), nil
}
