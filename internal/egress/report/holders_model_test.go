package report

import (
	"bytes"
	"compress/gzip"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

var holderSeeds, firstHolderSeed = flag.Uint64("holder-seeds", 6, "for the model of holders"), flag.Uint64("first-holder-seed", 0, "of those")

// lockable keeps the reports of the room "locked" for as long as it is told to. While it refuses, it takes no room's file.
type lockable struct {
	archive.Archive
	locked, refuses *atomic.Bool
}

func (l lockable) Create(ctx context.Context, name string, data []byte) error {
	if l.refuses.Load() && slices.ContainsFunc(termRooms, func(id string) bool { return strings.Contains(name, "/"+id+"/") }) {
		return errDown
	}
	return l.Archive.Create(ctx, name, data)
}

func (l lockable) Remove(ctx context.Context, name string) (int, error) {
	if l.locked.Load() && strings.Contains(name, "/locked/") && !isBegun(name) {
		return 0, archive.ErrLocked
	}
	return l.Archive.Remove(ctx, name)
}

// term is three real Keepers, through erasures and faults.
type term struct {
	t                     *testing.T
	random                *rand.Rand
	judge                 *archivetest.Judge
	registry              *archivetest.Registry
	relays                []*relay
	down, locked, refuses atomic.Bool // the archive
	lesson                room.Millis
	backup                *archivetest.Backup
	isRebuilt             bool
	spread                room.Jobs
	unsafe                map[*relay][]func() // the tags that a crash may take
}

var termRooms, termChildren = []string{"maths", "art", "locked"}, []string{"ann", "ben"}

func TestErasuresOfReportsMatchAModelThroughFaults(t *testing.T) {
	kept := 0
	for seed := *firstHolderSeed; seed < *firstHolderSeed+*holderSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { kept += newTerm(t, seed).play() })
		})
	}
	if kept == 0 {
		t.Error("nothing was checked")
	}
}

func newTerm(t *testing.T, seed uint64) *term {
	m := &term{t: t, random: rand.New(rand.NewPCG(seed, 0)), judge: &archivetest.Judge{T: t, Costs: time.Minute}, unsafe: map[*relay][]func(){}}
	var shared archive.Archive
	if seed%3 > 0 {
		shared = lockable{flaky{directory(t), &m.down}, &m.locked, &m.refuses}
	}
	m.locked.Store(seed%3 == 2)
	m.relays = startInZones(t, shared, func(c *Config) { c.Draft = filepath.Join(t.TempDir(), "draft") }, "", "", "")
	m.registry = m.relays[0].registry()
	m.registry.SetPage(3)
	time.Sleep(2 * time.Second)
	m.lesson, m.backup = room.MillisOf(time.Now()), m.registry.Backup()
	return m
}

func (m *term) play() (kept int) {
	for range 40 {
		m.step()
		m.pass(time.Duration(1+m.random.IntN(8000)) * time.Millisecond)
	}
	m.down.Store(false)
	m.startAll()
	m.pass(3 * time.Minute)
	m.expectDoneButFor(func(j room.Job) bool { return j.Room == "locked" && m.locked.Load() })
	m.locked.Store(false)
	m.pass(3 * time.Minute)
	m.expectDoneButFor(func(room.Job) bool { return false })
	for _, tags := range m.unsafe {
		for _, safe := range tags {
			safe()
		}
	}
	return m.judge.Kept([]byte(stored(m.relays...)))
}

func pick[T any](random *rand.Rand, all []T) T { return all[random.IntN(len(all))] }

func (m *term) step() {
	switch r := pick(m.random, m.relays); m.random.IntN(17) {
	case 0, 1, 2, 3, 4:
		m.teach(r)
	case 5, 6, 7, 8:
		j := room.Job{Room: pick(m.random, termRooms), Member: pick(m.random, []string{"", "ann", "ben"}), Lesson: pick(m.random, []room.Millis{0, m.lesson})}
		m.judge.Asked(m.registry.Add(j, time.Now()))
		m.registry.KeepJobs(2)
	case 9:
		m.kill(r)
	case 10:
		if r.dead.Load() {
			r.restart(m.t)
		}
	case 11:
		m.down.Store(!m.down.Load())
	case 12:
		m.registry.Down.Store(true)
		m.teach(r)
		time.Sleep(5 * time.Second)
		m.registry.Down.Store(false)
	case 13:
		m.lesson = room.MillisOf(time.Now())
		if m.startAll(); !m.isRebuilt {
			m.backup = m.registry.Backup()
		}
	case 14:
		m.rebuild()
	case 15:
		if m.isRebuilt {
			m.registry.RestoreBackup(m.backup)
		}
	case 16:
		m.overtake(pick(m.random, termRooms))
	}
}

// overtake has a child's erasure fail, and a classmate's come before its retry.
func (m *term) overtake(id string) {
	for i, child := range termChildren {
		m.refuses.Store(i == 0)
		m.judge.Asked(m.registry.Add(room.Job{Room: id, Member: child}, time.Now()))
		m.pass(2 * time.Second)
	}
}

func (m *term) teach(r *relay) {
	for _, id := range termRooms {
		for _, child := range termChildren {
			if !r.dead.Load() {
				tag, safe := m.judge.Tag(id, m.lesson, child)
				r.Add(quality.Entry{Room: id, Lesson: int64(m.lesson), Person: quality.Person{ID: child}, Event: &quality.Event{Type: quality.Left, Reason: tag}})
				m.unsafe[r] = append(m.unsafe[r], safe)
			}
		}
	}
}

// kill may take whatever the relay has that is in no file yet.
func (m *term) kill(r *relay) {
	if synctest.Wait(); !r.dead.Load() {
		if !r.reliesOnPartner() {
			for _, safe := range m.unsafe[r] {
				safe()
			}
		}
		delete(m.unsafe, r)
		r.kill()
	}
}

// rebuild leaves some relays stopped.
func (m *term) rebuild() {
	for _, r := range m.relays {
		m.kill(r)
	}
	m.registry.Rebuild(m.backup)
	m.relays[m.random.IntN(len(m.relays))].restart(m.t)
	time.Sleep(3 * time.Second)
	m.registry.RestoreBackup(m.backup)
	m.isRebuilt = true
}

// startAll ends with the operator's step after a restore.
func (m *term) startAll() {
	for _, r := range m.relays {
		if r.dead.Load() {
			r.restart(m.t)
		}
	}
	time.Sleep(time.Second)
	must(0, m.registry.ForgetHolder(m.t.Context(), room.UnknownHolders.ID, ""))
}

// pass asks for the erasures' states as the API does, and judges every disk when some more are done.
func (m *term) pass(length time.Duration) {
	var judged room.Jobs
	for end, pause := time.Now().Add(length), 50*time.Millisecond; time.Now().Before(end); pause *= 2 {
		time.Sleep(min(pause, time.Until(end)))
		if done := m.done(); !slices.Equal(done, judged) {
			for _, r := range m.relays {
				m.judge.Gone(done, "the disk or the archive of "+r.name, []byte(stored(r)))
				m.judge.Gone(done, "the draft of "+r.name, drafted(r))
			}
			judged = done
		}
	}
}

func (m *term) done() (done room.Jobs) {
	i := slices.IndexFunc(m.relays, func(r *relay) bool { return !r.dead.Load() })
	if i < 0 {
		return nil
	}
	for _, j := range m.registry.Jobs() {
		if !slices.Contains(m.spread, j) && len(must(m.relays[i].Spread(m.t.Context(), j))) == 0 {
			m.spread = append(m.spread, j)
		}
	}
	synctest.Wait()
	return slices.DeleteFunc(m.registry.Jobs(), func(j room.Job) bool { return !slices.Contains(m.spread, j) || len(m.registry.Waiting(j)) > 0 })
}

func (m *term) expectDoneButFor(isStuck func(room.Job) bool) {
	done := m.done()
	for _, j := range m.registry.Jobs() {
		if !slices.Contains(done, j) && !isStuck(j) {
			m.t.Fatalf("%+v waits for %+v", j, m.registry.Waiting(j))
		}
	}
}

func drafted(r *relay) (text []byte) {
	data, _ := os.ReadFile(r.config.Draft)
	for _, f := range framesOf(data, ownKey(data)) {
		for _, file := range slices.Concat(f.Sealed, f.Open) {
			text = append(text, must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(file)))))...)
		}
		for _, e := range f.Entries {
			text = append(text, e.Event.Reason...)
		}
	}
	return text
}
