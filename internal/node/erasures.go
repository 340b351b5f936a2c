package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const surveyEvery, dropJobsEvery = 15 * time.Second, 10 * time.Minute

// watchErasures keeps their gauges, and bounds the store's list.
func (n *node) watchErasures(ctx context.Context) {
	gauge := func(name, help string) prometheus.Gauge {
		g := prometheus.NewGauge(prometheus.GaugeOpts{Name: "brightrelay_" + name, Help: help})
		n.metrics.Register(g)
		return g
	}
	holding := gauge("erasure_holders", "Disks and archives that must confirm each erasure.")
	pending := gauge("erasures_pending", "Erasures in the whole cluster that wait for a holder, up to 500.")
	oldest := gauge("erasure_oldest_pending_seconds", "How long ago the oldest of those was asked for.")

	survey := func() (ok bool) {
		holders, jobs, err := n.pendingJobs(ctx)
		if err == nil {
			n.cluster.Holdings().Listed(holders)
			holding.Set(float64(len(holders)))
			pending.Set(float64(len(jobs)))
			if oldest.Set(0); len(jobs) > 0 {
				oldest.Set(max(0, n.clock.Now().Sub(jobs[0].Asked.Time()).Seconds()))
			}
		}
		return err == nil
	}

	since := n.clock.Now()
	for !survey() && wait.Sleep(ctx, 100*time.Millisecond) { // a recording must not be announced before a dead recorder's spool is known
	}
	for !n.clock.Settled() && wait.Sleep(ctx, 20*time.Millisecond) { // by then the node knows the cluster's version
	}
	n.settledAt.Store(new(time.Now()))
	noted, droppedAt := false, time.Now()
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		if pause = surveyEvery; !noted && n.store.Version() < room.Erasing.Since {
			since = n.clock.Now().Add(pause) // the raise notes its own time, unless its node dies
		} else if !noted {
			_, err := n.store.RaiseCounter(ctx, room.JobCounter{Since: room.MillisOf(since)})
			if noted = err == nil; !noted {
				pause = time.Second
			}
		}
		survey()
		if time.Since(droppedAt) > dropJobsEvery && n.cluster.Sweeps(ctx) && n.store.DropJobs(ctx, store.KeptJobs) == nil {
			droppedAt = time.Now()
		}
	}
}

func (n *node) pendingJobs(ctx context.Context) (holders []room.Holder, jobs room.Jobs, err error) {
	if holders, err = n.store.Holders(ctx); err != nil || len(holders) == 0 {
		return nil, nil, err
	}
	passed := room.MaxJobNumber
	for _, h := range holders {
		passed = min(passed, h.Cursor)
	}
	work, err := n.store.JobsAfter(ctx, passed)
	return holders, slices.DeleteFunc(work.Jobs, func(j room.Job) bool {
		return !slices.ContainsFunc(holders, func(h room.Holder) bool { return h.Owes(j) })
	}), err
}

func (n *node) servesSince() time.Time { return *cmp.Or(n.settledAt.Load(), new(time.Time)) }
