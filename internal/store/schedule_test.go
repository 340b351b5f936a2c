package store

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func TestACallThroughAnElectionWaitsForNoMemberThatSeemsDead(t *testing.T) {
	const election = 40 * time.Millisecond
	for name, c := range map[string]struct {
		suspects []string
		within   time.Duration
	}{
		"the silent one": {[]string{"silent"}, election + refusalPause},
		"all":            {[]string{"silent", "a", "b"}, resendAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, silent := &Store{}, &grpc.ClientConn{}
			s.endpoints = []*endpoint{{name: "silent", conn: silent}, {name: "a", conn: &grpc.ClientConn{}}, {name: "b", conn: &grpc.ClientConn{}}}
			for _, suspect := range c.suspects {
				s.Suspect(suspect)
			}
			began := time.Now()
			_, err := hedged(t.Context(), s, func(ctx context.Context, kv pb.KVClient) (none struct{}, _ error) {
				if reflect.ValueOf(kv).Elem().Equal(reflect.ValueOf(pb.NewKVClient(silent)).Elem()) {
					<-ctx.Done()
					return none, ctx.Err()
				}
				if time.Since(began) < election {
					return none, errors.New("no leader")
				}
				return none, nil
			})
			if took := time.Since(began); err != nil || took > c.within {
				t.Errorf("with %s suspected, it took %v: %v", name, took, err)
			}
		})
	}
}
