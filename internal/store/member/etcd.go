package member

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

const (
	// An election begins one to two timeouts after the leader dies, so calls are back within 2 s.
	// The timeout also outlasts a slow disk's sync, during which a leader sends no heartbeat.
	heartbeat       = 50 * time.Millisecond
	electionTimeout = 800 * time.Millisecond
	// The log is what makes a write durable. Each commit of the database syncs twice, and at
	// etcd's ten a second they would leave a slow disk no time for the log. The limit keeps
	// that pace at peak load, since readers copy whatever is not committed.
	commitInterval = 10 * time.Second
	commitKeys     = 2000
	// maxStreams is per connection, and so per node. A takeover and a burst of
	// joins, each hedged, must not queue behind calls that wait for a dead leader.
	maxStreams = 1 << 16
	// Compaction reads every key, and holds up writes during each batch. At etcd's
	// pace it takes most of their time; at this one, 300,000 rooms fit in a sweep interval.
	compactionBatch = 500
	compactionPause = 30 * time.Millisecond
	// catchUpEntries are kept for a member that was away: 20 s of peak writes, in about 60 MB, and within catchUpBytes.
	// One that has missed more is sent the whole database.
	catchUpEntries = 40_000
	// snapshotBytes of records are written between snapshots at most. etcd counts only entries, and those of a restore are large.
	snapshotBytes = 32 << 20
	// walFiles of 64 MB each are kept; recovery needs only those since the last snapshot.
	walFiles = 2
)

// snapshotBySize returns a function to call with each record's size, on the thread that applies writes.
// It bounds the log, which a starting member copies from the last snapshot on.
func snapshotBySize(etcd *etcdserver.EtcdServer) func(size int) {
	var written int
	return func(size int) {
		if written += size; written > snapshotBytes {
			written = 0
			etcd.ForceSnapshot()
		}
	}
}

func dataDir(dir string) string { return filepath.Join(dir, "etcd") }

func peerURLs(members map[string]string) (types.URLsMap, error) {
	urls := map[string]string{}
	for name, address := range members {
		urls[name] = "https://" + address
	}
	return types.NewURLsMapFromStringMap(urls, ",")
}

// etcdConfig takes etcd's defaults from its embed package. That package cannot run
// the member, because it binds ports of its own and only for as long as etcd runs.
func etcdConfig(name string, members map[string]string, dir string, log *zap.Logger) (config.ServerConfig, error) {
	urls, err := peerURLs(members)
	defaults := embed.NewConfig()
	catchUp := defaults.SnapshotCatchUpEntries
	if len(members) > 1 {
		catchUp = catchUpEntries
	}
	return config.ServerConfig{
		Name:                       name,
		DataDir:                    dataDir(dir),
		PeerURLs:                   urls[name],
		ClientURLs:                 urls[name],
		InitialPeerURLsMap:         urls,
		NewCluster:                 true, // read only if the directory is empty
		TickMs:                     uint(heartbeat.Milliseconds()),
		ElectionTicks:              int(electionTimeout / heartbeat),
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		QuotaBackendBytes:          -1, // see QuotaBytes
		BackendBatchInterval:       commitInterval,
		BackendBatchLimit:          commitKeys,
		CompactionBatchLimit:       compactionBatch,
		CompactionSleepInterval:    compactionPause,
		SnapshotCatchUpEntries:     catchUp,
		MaxWALFiles:                walFiles,
		MaxConcurrentStreams:       maxStreams,
		BackendFreelistType:        bolt.FreelistMapType,
		Logger:                     log,
		// For a warning that newZap drops, etcd would print each slow request as text. In an overload all are slow.
		WarningApplyDuration: math.MaxInt64, WarningUnaryRequestDuration: math.MaxInt64,

		SnapshotCount:       defaults.SnapshotCount,
		MaxSnapFiles:        defaults.MaxSnapFiles,
		MaxTxnOps:           defaults.MaxTxnOps,
		MaxRequestBytes:     defaults.MaxRequestBytes,
		MaxLearners:         defaults.MaxLearners,
		StrictReconfigCheck: defaults.StrictReconfigCheck,
		AuthToken:           defaults.AuthToken,
		BcryptCost:          defaults.BcryptCost,
		TokenTTL:            defaults.AuthTokenTTL,
		DowngradeCheckTime:  defaults.DowngradeCheckTime,
		V2Deprecation:       defaults.V2DeprecationEffective(),
		ServerFeatureGate:   defaults.ServerFeatureGate,
		Metrics:             defaults.Metrics,
	}, err
}

// newZap passes on etcd's errors. Its warnings are dropped: they come in floods
// while a peer is away, and quote requests, which hold people's names.
func newZap(log *slog.Logger) *zap.Logger { return zap.New(slogCore{zapcore.ErrorLevel, log}) }

type slogCore struct {
	zapcore.LevelEnabler
	log *slog.Logger
}

func (c slogCore) With([]zapcore.Field) zapcore.Core { return c }
func (c slogCore) Sync() error                       { return nil }

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	var attrs []slog.Attr
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok {
			if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) { // the caller has gone
				return nil
			}
			attrs = append(attrs, slog.Any("error", err))
		}
	}
	c.log.LogAttrs(context.Background(), slog.LevelError, "etcd: "+entry.Message, attrs...)
	return nil
}
