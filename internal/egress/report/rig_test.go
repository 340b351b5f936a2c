package report

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var errDown = errors.New("down")

// flaky takes no files while it is down.
type flaky struct {
	archive.Archive
	down *atomic.Bool
}

func (f flaky) Create(ctx context.Context, name string, data []byte) error {
	if f.down.Load() {
		return errDown
	}
	return f.Archive.Create(ctx, name, data)
}

// relay is one of a test's keepers, and its view of the others.
type relay struct {
	*Keeper
	others []*relay
	dead   atomic.Bool
	stop   func()

	name, zone                    string
	running                       atomic.Pointer[Keeper] // as the others reach it
	unlisted, draining, unchecked atomic.Bool
}

func (r *relay) registry() *archivetest.Registry { return r.Registry.(*archivetest.Registry) }

// startRelays runs a, b and c, each of which copies to the next.
func startRelays(t *testing.T, shared archive.Archive, change func(*Config)) (a, b, c *relay) {
	relays := startInZones(t, shared, change, "", "", "")
	return relays[0], relays[1], relays[2]
}

// startInZones runs a relay for each zone that is given, and names them from "a" on.
func startInZones(t *testing.T, shared archive.Archive, change func(*Config), zones ...string) (relays []*relay) {
	for _, zone := range zones {
		relays = append(relays, &relay{zone: zone})
	}
	erasures := &archivetest.Registry{}
	for i, r := range relays {
		name := string(rune('a' + i))
		r.others = slices.Concat(relays[i+1:], relays[:i])
		config := Config{Relay: name, Disk: flaky{directory(t), &r.dead}, DiskBytes: 1e9, Keep: 2 * day, Now: time.Now, Log: slog.New(slog.DiscardHandler)}
		if shared != nil {
			config.Archive = flaky{shared, &r.dead}
		}
		if change != nil {
			change(&config)
		}
		r.install(config, erasures)
	}
	for _, r := range relays {
		r.run(t)
	}
	return relays
}

func (r *relay) install(config Config, erasures Registry) {
	config.Place = func() string {
		place, _ := archive.Locate(context.Background(), config.Archive)
		return place.ID
	}
	if r.Keeper = NewKeeper(config); r.name == "" {
		r.name = config.Relay
	}
	r.Cluster, r.Registry = r, erasures
	r.running.Store(r.Keeper)
}

func (r *relay) run(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })
	r.stop = func() { cancel(); running.Wait() }
	t.Cleanup(func() { r.stop(); synctest.Wait() }) // a write that was left behind must land before its folder goes
}

// restart gives a killed relay a new process, on the same disk.
func (r *relay) restart(t *testing.T, changes ...func(*Config)) {
	config := r.config
	for _, change := range changes {
		change(&config)
	}
	r.install(config, r.Registry)
	r.dead.Store(false)
	r.unlisted.Store(false)
	r.run(t)
}

func directory(t testing.TB) archive.Archive {
	dir := t.TempDir()
	must(0, os.Chmod(dir, 0o700))
	return must(archive.Open(dir))
}

func (r *relay) kill() { r.dead.Store(true); r.stop() }

func (r *relay) Partners() (names []string) {
	for _, other := range r.others {
		names = append(names, other.name)
	}
	return names
}

func (r *relay) Zones() map[string]string {
	zones := map[string]string{r.name: r.zone}
	for _, other := range r.others {
		zones[other.name] = other.zone
	}
	return zones
}

func (r *relay) Living(context.Context) (alive, dead []string, err error) {
	for _, other := range r.others {
		if !other.dead.Load() {
			alive = append(alive, other.name)
		} else if !other.unlisted.Load() {
			dead = append(dead, other.name)
		}
	}
	return alive, dead, nil
}

func (r *relay) AskKeeper(ctx context.Context, name string, request Request) (Reply, error) {
	other := r.others[slices.Index(r.Partners(), name)]
	if r.dead.Load() || other.dead.Load() {
		return Reply{}, errDown
	}
	reply, err := other.running.Load().Answer(ctx, overTheWire(request))
	return overTheWire(reply), err
}

func overTheWire[T any](sent T) (got T) {
	must(0, json.Unmarshal(must(json.Marshal(sent)), &got))
	return got
}

func (r *relay) Sweeps(context.Context) bool { return r.config.Relay == "c" }

func (r *relay) Draining() bool { return r.draining.Load() }

func (r *relay) KnowsTime() bool { return !r.unchecked.Load() }

func (*relay) ProvenTime(time.Duration) time.Time { return time.Now() }

func (r *relay) Processes(context.Context) (living string) {
	for _, other := range r.others {
		if !other.dead.Load() {
			living += other.running.Load().process
		}
	}
	return living
}

var ann = quality.Person{ID: "ann", Name: "<b>Ann", Role: "student"}

func (r *relay) note(e quality.Event) { r.Add(quality.Entry{Room: "maths", Person: ann, Event: &e}) }

// teach adds Ann's samples, each with one resend. Every seventh has a freeze.
func (r *relay) teach(length time.Duration) {
	for i := range int(length / quality.SampleEvery) {
		time.Sleep(quality.SampleEvery)
		s := quality.Sample{DurationMS: 2000, MediaBps: 1e6, Resends: 1, Transport: "udp"}
		if i%7 == 6 {
			s.Loss, s.Freezes, s.FrozenMS = 0.2, 1, 300
		}
		r.Add(quality.Entry{Room: "maths", Person: ann, Sample: &s, MaxAgeMS: 400})
	}
}

func (r *relay) latest() quality.Report {
	return must(r.Report(context.Background(), "maths", quality.Period{}))
}

func countParts(a archive.Archive) int {
	files := must(a.Files(context.Background(), root))
	return len(slices.DeleteFunc(files, func(f archive.File) bool { _, _, ok := parseName(f.Name); return !ok }))
}
