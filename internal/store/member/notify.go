package member

import (
	"reflect"
	"sync"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// notifier tells watches of writes in the background. A watch that has read a
// revision from the history meanwhile does not get it twice: etcd goes by each one's next revision.
type notifier struct {
	// writing is held from a write's start until it is queued. It comes before etcd's locks.
	writing sync.Mutex
	ended   workQueue[mvcc.TxnWrite]
}

func newNotifier() *notifier {
	return &notifier{ended: workQueue[mvcc.TxnWrite]{do: mvcc.TxnWrite.End}}
}

// Write takes etcd's transaction apart. Its End tells the watches, and ends the write that is its first field.
func (kv guardedKV) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	kv.notifier.writing.Lock()
	watched := kv.WatchableKV.Write(trace)
	field := reflect.ValueOf(watched).Elem().Field(0).Addr().Interface().(*mvcc.TxnWrite)
	plain := *field
	*field = endedWrite{plain}
	return splitWrite{plain, watched, kv.notifier}
}

type endedWrite struct{ mvcc.TxnWrite }

func (endedWrite) End() {}

type splitWrite struct {
	mvcc.TxnWrite
	watched  mvcc.TxnWrite
	notifier *notifier
}

func (w splitWrite) End() {
	defer w.notifier.writing.Unlock()
	w.TxnWrite.End()
	w.notifier.ended.add(w.watched)
}

// whileCaughtUp calls f while the watches have been told of every revision.
func (n *notifier) whileCaughtUp(f func()) {
	n.writing.Lock()
	defer n.writing.Unlock()
	n.ended.flush()
	f()
}

func (kv guardedKV) NewWatchStream() mvcc.WatchStream {
	return orderedProgress{kv.WatchableKV.NewWatchStream(), kv.notifier}
}

// orderedProgress keeps a progress notice behind the events that it covers. A client would skip any that it overtook.
type orderedProgress struct {
	mvcc.WatchStream
	notifier *notifier
}

func (s orderedProgress) RequestProgress(id mvcc.WatchID) {
	s.notifier.whileCaughtUp(func() { s.WatchStream.RequestProgress(id) })
}

func (s orderedProgress) RequestProgressAll() (sent bool) {
	s.notifier.whileCaughtUp(func() { sent = s.WatchStream.RequestProgressAll() })
	return sent
}
