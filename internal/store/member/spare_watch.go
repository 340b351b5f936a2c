package member

import (
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// SpareHeader marks a watch whose events the node also gets from another member.
const SpareHeader = "brightrelay-spare"

// spareEvery is well within the time that a change waits for a relay's watch.
const spareEvery = 100 * time.Millisecond

// spareStream sends one message in each spareEvery at most, with all the events since the last.
// A succession's notice goes at once, since the other member may be in the zone that is lost.
type spareStream struct {
	grpc.ServerStream

	mu     sync.Mutex
	held   *pb.WatchResponse
	sentAt time.Time
	err    error // of a message that was held
}

func gatherSpares(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if metadata.ValueFromIncomingContext(stream.Context(), SpareHeader) == nil {
		return handle(service, stream)
	}
	spare := &spareStream{ServerStream: stream}
	defer func() {
		spare.mu.Lock()
		defer spare.mu.Unlock()
		spare.held = nil // the node resumes after the last event that it has
	}()
	return handle(service, spare)
}

func (s *spareStream) SendMsg(message any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	response, _ := message.(*pb.WatchResponse)
	if len(response.GetEvents()) == 0 || s.held != nil && s.held.WatchId != response.WatchId {
		if s.flush(); s.err != nil {
			return s.err
		}
		return s.ServerStream.SendMsg(message)
	}
	isFirst := s.held == nil
	if isFirst {
		s.held = response
	} else {
		s.held.Header, s.held.Events = response.Header, append(s.held.Events, response.Events...)
	}
	if rest := spareEvery - time.Since(s.sentAt); rest <= 0 || slices.ContainsFunc(response.Events, isNotice) {
		s.flush()
	} else if isFirst {
		time.AfterFunc(rest, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.flush()
		})
	}
	return s.err
}

func (s *spareStream) flush() {
	if s.held != nil && s.err == nil {
		s.err, s.sentAt = s.ServerStream.SendMsg(s.held), time.Now()
	}
	s.held = nil
}

func isNotice(event *mvccpb.Event) bool { return layout.IsNotice(event.Kv.Key) }
