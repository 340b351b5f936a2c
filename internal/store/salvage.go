package store

import (
	"context"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/member"
)

// Backup is what a store is rebuilt from.
type Backup struct {
	Rooms  []room.Room
	Origin *Origin // nil from a release that gave none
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
	registry, awaited := found.Responses[1].GetResponseRange().Kvs, decodeLeftOut(firstIn(found.Responses[2]), ignore)
	if slices.ContainsFunc(badKeys, mayNameRelays) { // such a record is missing, or has given way to the one before it
		awaited.Awaited = append(awaited.Awaited, UnknownRelays)
	}
	return Backup{
		Rooms:  slices.DeleteFunc(rooms, func(r room.Room) bool { return r.Closed }),
		Origin: new(originOf(source{label: labelIn(found)}.identity().name, found.Header.Revision, registry, awaited)),
	}, sortedSet(badKeys, unreadable), nil
}

func mayNameRelays(key string) bool {
	return key == layout.LeftOut || strings.HasPrefix(key, layout.Relays)
}
