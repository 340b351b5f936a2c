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
	// Lost replicas are made again once the living relays have been the same for settleFor, which outlasts a restart, and else every repairEvery.
	watchEvery, settleFor, repairEvery = 10 * time.Second, time.Minute, time.Hour
	// batchFiles go in one call, which gets shareWithin.
	batchFiles, shareWithin = 32, 4 * time.Second
)

var errNoTaker = errors.New("no other relay takes reports")

// tendReplicas is for a relay that has a disk and no archive.
func (k *Keeper) tendReplicas(ctx context.Context) {
	var processes string
	var due, movedAt time.Time
	for wait.Sleep(ctx, watchEvery) {
		if folders, _ := days(ctx, k.config.Disk); len(folders) == 0 {
			continue
		}
		switch now := k.Cluster.Processes(ctx); {
		case k.emptiesDisk():
			if time.Since(movedAt) > settleFor {
				_ = k.handOver(ctx) // the next try, or the relay's stop, deals with what is left
				movedAt = time.Now()
			}
		case now != processes:
			processes, due = now, time.Now().Add(settleFor)
		case !time.Now().Before(due):
			pause := repairEvery
			if k.repair(ctx) != nil {
				pause = sweepEvery
			}
			due = time.Now().Add(pause)
		}
	}
}

func (k *Keeper) emptiesDisk() bool {
	return !k.writesDisk() || k.config.Leaves && k.Cluster.Draining()
}

// repair gives another relay each file that only this one has.
func (k *Keeper) repair(ctx context.Context) error {
	return k.eachBatch(ctx, func(s *sharing, names []string) error {
		_, err := s.share(ctx, names, replicas-1)
		return err
	})
}

// handOver moves the disk's files to other relays. It returns nil once there are none.
func (k *Keeper) handOver(ctx context.Context) error {
	for {
		found, moved := 0, 0
		err := k.eachBatch(ctx, func(s *sharing, names []string) error {
			safe, err := s.share(ctx, names, replicas)
			for _, name := range safe {
				_, failed := k.config.Disk.Remove(ctx, name)
				err = errors.Join(err, failed)
				k.reshuffled.Store(true)
			}
			found, moved = found+len(names), moved+len(safe)
			return err
		})
		if err != nil || found == 0 {
			return err
		} else if moved == 0 {
			return errNoTaker
		}
	}
}

// eachBatch visits the disk's files, the latest day first.
func (k *Keeper) eachBatch(ctx context.Context, visit func(*sharing, []string) error) error {
	disk := k.config.Disk
	folders, err := days(ctx, disk)
	if err != nil || len(folders) == 0 {
		return err
	}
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
		safe, _ := s.share(ctx, names, replicas-1) // the rest wait for the next round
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
	load    func(name string) ([]byte, error)
}

func (k *Keeper) newSharing(ctx context.Context, load func(string) ([]byte, error)) *sharing {
	alive, _, _ := k.Cluster.Living(ctx)
	takers := k.Cluster.Partners()
	if len(alive) == 0 && len(takers) > 0 && k.config.Leaves { // a stall of this relay's own looks the same
		alive = []string{takers[0]}
	}
	return &sharing{k.Cluster, slices.DeleteFunc(takers, func(relay string) bool { return !slices.Contains(alive, relay) }), load}
}

// share returns the files that so many other relays have now, or all takers if those are fewer.
func (s *sharing) share(ctx context.Context, names []string, copies int) (safe []string, err error) {
	holders := map[string][]string{}
	// A file's author is the likeliest to have it.
	order := slices.DeleteFunc(slices.Clone(s.takers), func(relay string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return relayOf(name) == relay })
	})
	order = append(order, slices.DeleteFunc(slices.Clone(s.takers), func(relay string) bool { return slices.Contains(order, relay) })...)
	for _, request := range []func([]string) Request{func(names []string) Request { return Request{Offer: names} }, s.giving} {
		for _, relay := range order {
			lacking := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
				return len(holders[name]) >= copies || slices.Contains(holders[name], relay)
			})
			if len(lacking) > 0 && slices.Contains(s.takers, relay) {
				for _, name := range s.ask(ctx, relay, request(lacking)) {
					holders[name] = append(holders[name], relay)
				}
			}
		}
	}
	if len(s.takers) == 0 {
		return nil, errors.Join(ctx.Err(), errNoTaker)
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return len(holders[name]) < min(copies, len(s.takers)) }), nil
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
	}
	disk := k.config.Disk
	var writes errgroup.Group
	writes.SetLimit(atOnce)
	for name, data := range r.Give {
		if size := int64(len(data)) + blockBytes; isPartName(name) && k.diskUsed.Load()+size <= k.config.DiskBytes {
			k.diskUsed.Add(size)
			k.reshuffled.Store(true)
			writes.Go(func() error { return k.writeIn(ctx, disk, file{name, data}) })
		}
	}
	if err := writes.Wait(); err != nil {
		return Reply{}, err
	}
	return k.look(ctx, disk, func() (Reply, error) {
		reply := Reply{Takes: true}
		for _, name := range slices.DeleteFunc(r.Offer, func(name string) bool { return !isPartName(name) }) {
			files, err := disk.Files(ctx, path.Dir(name)+"/")
			if err != nil {
				return Reply{}, err
			}
			if isCovered(name, namesOf(files)) {
				reply.Names = append(reply.Names, name)
			}
		}
		return reply, nil
	})
}

// isCovered reports whether some parts of a room have all that another has. A relay and its partner divide the same entries in different ways.
func isCovered(name string, by []string) bool {
	wanted, _, _ := parseName(name)
	next := wanted.From
	for _, other := range slices.Sorted(slices.Values(by)) {
		if has, _, _ := parseName(other); relayOf(other) == relayOf(name) && has.Overlaps(wanted) && !has.From.After(next) {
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
