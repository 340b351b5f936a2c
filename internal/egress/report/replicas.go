package report

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// Invariant: a file that is not in the archive is on two disks, and leaves one only once relays that stay have it.

const (
	replicas = 2
	// Lost replicas are made again settleFor after a change of the living relays, which outlasts a restart, and else every repairEvery.
	watchEvery, settleFor, repairEvery = 10 * time.Second, time.Minute, time.Hour
	// batchFiles go in one call, which gets shareWithin.
	batchFiles, shareWithin = 32, 4 * time.Second
)

var errNoTaker = errors.New("no other relay takes reports")

// tendReplicas is for a relay that has a disk and no archive.
func (k *Keeper) tendReplicas(ctx context.Context) {
	var processes string
	var due, changedAt, movedAt time.Time
	for wait.Sleep(ctx, watchEvery) {
		if folders, _ := days(ctx, k.config.Disk); len(folders) == 0 {
			continue
		}
		if now := k.Cluster.Processes(ctx); now != processes {
			if processes, changedAt = now, time.Now(); due.IsZero() || time.Until(due) > settleFor {
				due = changedAt.Add(settleFor)
			}
		}
		switch unsettled := time.Since(changedAt) < settleFor; {
		case k.emptiesDisk():
			if time.Since(movedAt) > settleFor {
				_ = k.handOver(ctx) // the next try, or the relay's stop, deals with what is left
				movedAt = time.Now()
			}
		case time.Now().Before(due):
		case unsettled && time.Since(due) < settleFor && k.missesRelay(ctx): // one that is just restarting needs no copies
		default:
			pause := repairEvery
			if k.repair(ctx) != nil {
				pause = sweepEvery
			}
			if due = time.Now().Add(pause); unsettled {
				due = changedAt.Add(settleFor)
			}
		}
	}
}

func (k *Keeper) missesRelay(ctx context.Context) bool {
	_, dead, _ := k.Cluster.Living(ctx)
	return len(dead) > 0
}

func (k *Keeper) emptiesDisk() bool {
	return !k.writesDisk() || k.config.Leaves && k.Cluster.Draining()
}

// repair gives another relay each file that only this one has.
func (k *Keeper) repair(ctx context.Context) error {
	folders, err := days(ctx, k.config.Disk)
	return errors.Join(err, k.eachBatch(ctx, folders, func(s *sharing, names []string) error {
		_, err := s.share(ctx, names, k.config.Relay)
		return err
	}))
}

// handOver moves the disk's files to other relays. It returns nil once there are none.
func (k *Keeper) handOver(ctx context.Context) error {
	for {
		folders, err := days(ctx, k.config.Disk)
		if err != nil {
			return err
		}
		if found, moved, err := k.moveDays(ctx, folders); err != nil || found == 0 {
			return err
		} else if moved == 0 {
			return errNoTaker
		}
	}
}

func (k *Keeper) moveDays(ctx context.Context, folders []string) (found, moved int, err error) {
	err = k.eachBatch(ctx, folders, func(s *sharing, names []string) error {
		safe, err := s.share(ctx, names)
		for _, name := range safe {
			_, failed := k.config.Disk.Remove(ctx, name)
			err = errors.Join(err, failed)
			k.reshuffled.Store(true)
		}
		found, moved = found+len(names), moved+len(safe)
		return err
	})
	return found, moved, err
}

// eachBatch visits the disk's files of some days, the latest first.
func (k *Keeper) eachBatch(ctx context.Context, folders []string, visit func(*sharing, []string) error) error {
	if len(folders) == 0 {
		return nil
	}
	disk, folders := k.config.Disk, slices.Clone(folders)
	slices.Reverse(folders)
	s := k.newSharing(ctx, func(name string) ([]byte, error) { return disk.Read(ctx, name) })
	return eachShard(ctx, disk, folders, func(shard string) error {
		files, err := disk.Files(ctx, shard)
		for names := range slices.Chunk(namesOf(files), batchFiles) {
			if err == nil {
				err = visit(s, names)
			}
		}
		return err
	})
}

// shareUnshared gives another relay the parts whose copies were with an earlier partner.
func (k *Keeper) shareUnshared(ctx context.Context) {
	parts := map[string]*part{}
	k.mu.Lock()
	k.unshared = slices.DeleteFunc(k.unshared, k.isOld)
	for _, p := range k.unshared {
		parts[p.name()] = p
	}
	k.mu.Unlock()
	if len(parts) == 0 {
		return
	}
	s := k.newSharing(ctx, func(name string) ([]byte, error) { return parts[name].encode(), nil })
	for names := range slices.Chunk(slices.Sorted(maps.Keys(parts)), batchFiles) {
		safe, _ := s.share(ctx, names, k.config.Relay) // the rest wait for the next round
		k.mu.Lock()
		for _, name := range safe {
			k.unshared = slices.DeleteFunc(k.unshared, func(p *part) bool { return p == parts[name] })
		}
		k.mu.Unlock()
	}
}

// sharing is one round of giving files to other relays.
type sharing struct {
	cluster Cluster
	takers  []string // the best first, without those that have failed or declined
	zones   map[string]string
	load    func(name string) ([]byte, error)
}

func (k *Keeper) newSharing(ctx context.Context, load func(string) ([]byte, error)) *sharing {
	alive, _, _ := k.Cluster.Living(ctx)
	takers := k.Cluster.Partners()
	if len(alive) == 0 && len(takers) > 0 && k.config.Leaves { // a stall of this relay's own looks the same
		alive = []string{takers[0]}
	}
	return &sharing{k.Cluster, slices.DeleteFunc(takers, func(relay string) bool { return !slices.Contains(alive, relay) }), k.Cluster.Zones(), load}
}

// share returns the files that have all their replicas now, or are with all takers if those are too few. It counts those who are keeping them anyway.
func (s *sharing) share(ctx context.Context, names []string, keeping ...string) (safe []string, err error) {
	holders := map[string][]string{}
	for _, name := range names {
		holders[name] = slices.Clone(keeping)
	}
	// A file's author is the likeliest to have it.
	order := slices.DeleteFunc(slices.Clone(s.takers), func(relay string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return relayOf(name) == relay })
	})
	order = append(order, slices.DeleteFunc(slices.Clone(s.takers), func(relay string) bool { return slices.Contains(order, relay) })...)
	// Replicas go to different zones if they can, and else to different relays.
	for _, placeOf := range []func(string) string{func(relay string) string { return s.zones[relay] }, func(relay string) string { return relay }} {
		for _, request := range []func([]string) Request{func(names []string) Request { return Request{Offer: names} }, s.giving} {
			for _, relay := range order {
				lacking := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !addsReplica(relay, holders[name], placeOf) })
				if len(lacking) > 0 && slices.Contains(s.takers, relay) {
					for _, name := range s.ask(ctx, relay, request(lacking)) {
						holders[name] = append(holders[name], relay)
					}
				}
			}
		}
	}
	if len(s.takers) == 0 {
		return nil, errors.Join(ctx.Err(), errNoTaker)
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return len(holders[name]) < min(replicas, len(keeping)+len(s.takers)) }), nil
}

// addsReplica reports whether a file's holders are in too few places, and a relay is in another.
func addsReplica(relay string, holders []string, placeOf func(relay string) string) bool {
	places := map[string]bool{}
	for _, holder := range holders {
		places[placeOf(holder)] = true
	}
	return len(places) < replicas && !places[placeOf(relay)]
}

func (s *sharing) giving(names []string) Request {
	files := map[string][]byte{}
	for _, name := range names {
		if data, err := s.load(name); err == nil { // or else it is not counted as safe
			files[name] = data
		}
	}
	return Request{Offer: names, Give: files}
}

// ask returns the offered files that a relay has.
func (s *sharing) ask(ctx context.Context, relay string, r Request) []string {
	ctx, cancel := context.WithTimeout(ctx, shareWithin)
	defer cancel()
	reply, err := s.cluster.AskKeeper(ctx, relay, r)
	if err != nil || !reply.Takes {
		s.takers = slices.DeleteFunc(s.takers, func(taker string) bool { return taker == relay })
		return nil
	}
	return reply.Names
}

// take writes the given files that fit the disk's limit, and then says which of the offered ones the disk has.
func (k *Keeper) take(ctx context.Context, r Request) (Reply, error) {
	if k.emptiesDisk() || k.stopping.Load() {
		return Reply{}, nil
	} else if k.diskUsed.Load() > k.config.DiskBytes { // it may be removing the very files that it would vouch for
		return Reply{Takes: true}, nil
	}
	disk := k.config.Disk
	var writes errgroup.Group
	writes.SetLimit(atOnce)
	for name, data := range r.Give {
		if isPartName(name) && k.reserve(inBlocks(int64(len(data)))+blockBytes) {
			k.reshuffled.Store(true)
			writes.Go(func() error { return k.writeIn(ctx, disk, file{name, data}) })
		}
	}
	if err := writes.Wait(); err != nil {
		return Reply{}, err
	}
	reply := Reply{Takes: true}
	for _, name := range slices.DeleteFunc(r.Offer, func(name string) bool { return !isPartName(name) }) {
		files, err := k.toDisk.Files(ctx, path.Dir(name)+"/")
		if err != nil {
			return Reply{}, err
		}
		if isCovered(name, namesOf(files)) {
			reply.Names = append(reply.Names, name)
		}
	}
	return reply, nil
}

// reserve leaves a tenth of the limit for the relay's own lessons.
func (k *Keeper) reserve(size int64) bool {
	if !k.measured.Load() {
		return false
	}
	fits := k.diskUsed.Add(size) <= k.config.DiskBytes-k.config.DiskBytes/10
	if !fits {
		k.diskUsed.Add(-size)
	}
	return fits
}

// isCovered reports whether some parts of a room have all that another has. A relay and its partner divide the same entries in different ways.
func isCovered(name string, by []string) bool {
	wanted, _, _ := parseName(name)
	next := wanted.From
	for _, other := range slices.Sorted(slices.Values(by)) {
		if has, _, isPart := parseName(other); (isPart || other == name) && relayOf(other) == relayOf(name) && stampOf(other).Lesson == stampOf(name).Lesson && has.Overlaps(wanted) && !has.From.After(next) {
			if !has.Until.Before(wanted.Until) {
				return true
			}
			if end := has.Until.Add(quality.SampleEvery * 5 / 4); end.After(next) {
				next = end
			}
		}
	}
	return false
}
