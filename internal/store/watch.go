package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/member"
)

const (
	rewatchPause = 100 * time.Millisecond
	// progressInterval keeps a quiet watch's revision ahead of compaction, so
	// that it can resume after a break without reading everything again.
	progressInterval = sweepInterval / 3
	// mostReplayed is about a second of the peak's revisions. To resume a watch, etcd reads every key's history
	// since then, and applies no write meanwhile. See journal/resuming-a-watch.md.
	mostReplayed = 2000
	// progressWithin is how long a stream that is to resume waits for the others to say how far they are.
	progressWithin = time.Second
)

var errFarBehind = errors.New("the watch is too far behind to resume")

// Batch is one step of a watch: all that happened up to Revision.
type Batch[T any] struct {
	// Reset says that Put is the whole set, and replaces what the watcher holds.
	// The first batch is a Reset, and so is the first after a long break.
	Reset    bool
	Put      []T
	Gone     []string // IDs that left the set; none of them is in Put
	Revision int64
}

// watch follows a prefix on a majority of the members at once. A paused member is
// silent and nothing more, but any majority includes one that is in the quorum.
func watch[T any](ctx context.Context, s *Store, prefix string, decode decoder[T], apply func(Batch[T])) {
	watchAfter(ctx, s, s.readPrefix, prefix, decode, apply)
}

// watchAfter is watch with another way to read the whole set.
func watchAfter[T any](ctx context.Context, s *Store, read func(context.Context, string) (*pb.RangeResponse, error), prefix string, decode decoder[T], apply func(Batch[T])) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, rewatchPause) {
		snapshot, err := read(ctx, prefix)
		if err != nil {
			continue
		}
		s.counters.resets.Add(1)
		w := &watcher[T]{store: s, prefix: prefix, decode: decode, apply: apply, progressWanted: make(chan struct{})}
		events := make([]*mvccpb.Event, len(snapshot.Kvs))
		for i, kv := range snapshot.Kvs {
			events[i] = &mvccpb.Event{Kv: kv}
		}
		w.deliver(Batch[T]{Reset: true, Revision: snapshot.Header.Revision}, events)
		w.follow(ctx)
	}
}

type watcher[T any] struct {
	store  *Store
	prefix string
	decode decoder[T]
	apply  func(Batch[T])
	seen   atomic.Int64 // everything up to this revision has been applied

	progressWanted chan struct{} // any stream that can ask for progress takes it
}

// follow returns when ctx ends, or when the history that is needed is long, dropped or damaged.
func (w *watcher[T]) follow(ctx context.Context) {
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan *pb.WatchResponse)
	endpoints, first := w.store.endpoints, int(w.store.preferred.Load())
	// A stream that fails goes on to a member that has none, since this node may reach only that one.
	unwatched := make(chan *endpoint, len(endpoints))
	for i := range endpoints {
		unwatched <- endpoints[(first+i)%len(endpoints)]
	}
	for i := range len(endpoints)/2 + 1 {
		ctx := ctx
		if i > 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, member.SpareHeader, "1")
		}
		streams.Go(func() {
			for open := w.stream; ctx.Err() == nil; wait.Sleep(ctx, rewatchPause) {
				e := <-unwatched
				if errors.Is(open(ctx, e, responses), errFarBehind) {
					cancel()
				}
				unwatched <- e
				open = w.resume
			}
		})
	}
	for {
		select {
		case <-ctx.Done():
			return
		case response := <-responses:
			if response.CompactRevision > w.seen.Load()+1 || slices.ContainsFunc(response.Events, isBad) {
				return
			}
			w.receive(response)
		}
	}
}

func isBad(event *mvccpb.Event) bool { return verify(event.Kv) != nil }

// resume is stream after a break. A quiet watch only seems far behind, which a stream that still works can show.
func (w *watcher[T]) resume(ctx context.Context, e *endpoint, responses chan<- *pb.WatchResponse) error {
	revision, err := w.store.revisionAt(ctx, w.store.kvOf(e))
	if err != nil {
		return err
	}
	for giveUp := time.Now().Add(progressWithin); revision-w.seen.Load() > mostReplayed; wait.Sleep(ctx, rewatchPause) {
		if time.Now().After(giveUp) {
			return errFarBehind
		}
		select {
		case w.progressWanted <- struct{}{}:
		default: // no stream can report progress
			return errFarBehind
		}
	}
	return w.stream(ctx, e, responses)
}

// stream passes on one member's responses, which have no gaps, until it fails.
func (w *watcher[T]) stream(ctx context.Context, e *endpoint, responses chan<- *pb.WatchResponse) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(e.conn).Watch(
		metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
	if err != nil {
		return err
	}
	err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(w.prefix), RangeEnd: prefixEnd(w.prefix), StartRevision: w.seen.Load() + 1,
	}}})
	if err != nil {
		return err
	}
	// A stream that outlasts this check is on the member that passed it. Any other store would resume at the same revision.
	if err := w.store.checkEndpoint(ctx, w.store.kvOf(e)); err != nil {
		return err
	}
	if e.name != "" { // older external etcds may report progress ahead of their events
		go w.askForProgress(ctx, stream)
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case responses <- response:
		case <-ctx.Done():
		}
		if response.Canceled {
			return errors.New(response.CancelReason)
		}
	}
}

func (w *watcher[T]) askForProgress(ctx context.Context, stream pb.Watch_WatchClient) {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.progressWanted:
		case <-time.After(progressInterval):
		}
		if stream.Send(request) != nil {
			return
		}
	}
}

// receive applies what no other stream has brought yet.
func (w *watcher[T]) receive(response *pb.WatchResponse) {
	if response.Created || response.Canceled {
		return
	}
	seen, events := w.seen.Load(), response.Events
	if len(events) == 0 {
		w.seen.Store(max(seen, response.Header.Revision))
		return
	}
	for len(events) > 0 && events[0].Kv.ModRevision <= seen {
		events = events[1:]
	}
	if len(events) > 0 {
		w.deliver(Batch[T]{Revision: events[len(events)-1].Kv.ModRevision}, events)
	}
}

// deliver applies the last event of each key, and every notice. A record that cannot be read is
// gone, so that a relay never goes on serving the one before it.
func (w *watcher[T]) deliver(batch Batch[T], events []*mvccpb.Event) {
	last := make(map[string]*mvccpb.Event, len(events))
	for _, event := range events {
		last[string(event.Kv.Key)] = event
	}
	for _, event := range events {
		if last[string(event.Kv.Key)] != event && !layout.IsNotice(event.Kv.Key) {
			continue
		}
		if event.Type == mvccpb.Event_PUT {
			value, err := w.decode(event.Kv)
			if err == nil {
				batch.Put = append(batch.Put, value)
				continue
			}
			w.store.noteUnreadable(err)
		}
		batch.Gone = append(batch.Gone, string(event.Kv.Key[len(w.prefix):]))
	}
	w.apply(batch)
	w.seen.Store(batch.Revision)
}
