package recording

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

var holderSeeds, firstHolderSeed = flag.Uint64("holder-seeds", 4, "for the model of holders"), flag.Uint64("first-holder-seed", 0, "of those")

// term is real Services in several rooms, through erasures and faults. The world's relays offer them no lesson, so it gives them those itself.
type term struct {
	*world
	random      *rand.Rand
	judge       *archivetest.Judge
	hosts       []*termHost
	images      []string
	locked      atomic.Bool // the files of the room "locked"
	losesAnswer atomic.Bool // to the next change of a holder
	lessons     map[string]room.Millis
	backup      *archivetest.Backup
	isRebuilt   bool
}

// termHost is a disk, and the recorder that last ran on it.
type termHost struct {
	*machine
	term    *term
	service *Service
	ctx     context.Context
}

var termRooms = []string{"maths", "art", "locked"}

func TestErasuresOfRecordingsMatchAModelThroughFaults(t *testing.T) {
	kept := 0
	for seed := *firstHolderSeed; seed < *firstHolderSeed+*holderSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				m := &term{world: w, random: rand.New(rand.NewPCG(seed, 0)), judge: &archivetest.Judge{T: t, Costs: 10 * time.Second}, lessons: map[string]room.Millis{}}
				m.locked.Store(seed%2 == 1)
				kept += m.play()
			})
		})
	}
	if kept == 0 {
		t.Error("nothing was checked")
	}
}

func (m *term) play() (kept int) {
	m.registry.SetPage(3)
	m.backup = m.registry.Backup()
	m.hosts = []*termHost{m.run(m.t.TempDir()), m.run(m.t.TempDir())}
	for range 30 {
		m.pass(time.Duration(1+m.random.IntN(4000)) * time.Millisecond)
		m.step()
	}
	m.runAll()
	for _, h := range m.hosts {
		h.way.Store(sound)
	}
	m.pass(70 * time.Second)
	m.expectDoneButFor(func(j room.Job) bool { return j.Room == "locked" && m.locked.Load() })
	m.locked.Store(false)
	m.pass(70 * time.Second)
	m.expectDoneButFor(func(room.Job) bool { return false })
	return m.judge.Kept(m.archived())
}

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

func (m *term) step() {
	i, id := m.random.IntN(len(m.hosts)), oneOf(m.random, termRooms...)
	kind := m.random.IntN(20)
	m.t.Logf("%d: step %d, with host %d and %s", time.Now().UnixMilli(), kind, i, id)
	switch h := m.hosts[i]; kind {
	case 0, 1, 2, 3, 4:
		if h.runs() && h.service.enlisted.Load() {
			now := time.Now().UnixMilli()
			m.lessons[id] = room.Millis(now)
			h.service.start(h.ctx, apiclient.Claim{Room: id, Take: now, Lesson: now}, nil)
		}
	case 5, 6, 7, 8, 9:
		j := room.Job{Room: id, Member: oneOf(m.random, "", "ann", "ben"), Lesson: oneOf(m.random, 0, m.lessons[id])}
		m.judge.Asked(m.registry.Add(j, time.Now()))
		m.registry.KeepJobs(2)
		m.losesAnswer.Store(m.random.IntN(3) == 0)
	case 10, 11, 12:
		if h.runs() {
			h.way.Store(oneOf[int32](m.random, sound, down, down, slow))
		}
	case 13:
		h.kill()
	case 14:
		h.stop()
	case 15:
		m.runAll()
	case 16:
		synctest.Wait()
		m.images = append(m.images, m.t.TempDir())
		check(m.t, os.CopyFS(m.images[len(m.images)-1], os.DirFS(h.spools)))
	case 17:
		m.addHost()
	case 18:
		m.registry.Rebuild(m.backup)
		must(m.registry.RaiseCounter(m.t.Context(), room.JobCounter{Last: room.JobNumber(time.Now().UnixMilli())})) // as each relay does at its start
		time.Sleep(time.Second)
		m.registry.RestoreBackup(m.backup)
		m.isRebuilt = true
	case 19:
		if m.isRebuilt {
			m.registry.RestoreBackup(m.backup)
		} else {
			m.backup = m.registry.Backup()
		}
	}
}

// addHost starts one from an image, or else with an empty disk, which makes no erasure pending again.
func (m *term) addHost() {
	if len(m.images) > 0 {
		m.hosts, m.images = append(m.hosts, m.run(m.images[0])), m.images[1:]
		return
	}
	h := m.run(m.t.TempDir())
	synctest.Wait()
	for _, j := range m.registry.Jobs() {
		if slices.ContainsFunc(m.registry.Waiting(j), func(owing room.Holder) bool { return owing.ID == h.service.spools.Holder }) {
			m.t.Fatalf("a new spool owes %+v", j)
		}
	}
	m.hosts = append(m.hosts, h)
}

// runAll ends with the operator's step after a restore.
func (m *term) runAll() {
	for i, h := range m.hosts {
		if !h.runs() {
			m.hosts[i] = m.run(h.spools)
		}
	}
	time.Sleep(followEvery + time.Second)
	check(m.t, m.registry.ForgetHolder(m.t.Context(), room.UnknownHolders.ID, ""))
}

func (m *term) run(spools string) *termHost {
	h := &termHost{machine: &machine{memory: m.archive, world: m.world, spools: spools}, term: m}
	credentials := Credentials{API: &apiclient.Client{URL: "http://a", Key: m.key, HTTP: &http.Client{Transport: h}}}
	h.service = &Service{
		Credentials: credentials, Reread: func() (Credentials, error) { return credentials, nil },
		Location: "/archive", Archive: h, MaxLessons: 5, Log: slog.New(slog.DiscardHandler),
	}
	must(h.service.Open(spools, 1<<30))
	h.service.record = h.record
	h.ctx, h.cancel = context.WithCancel(m.t.Context())
	h.done.Go(func() { _ = h.service.Run(h.ctx) })
	m.t.Cleanup(h.kill)
	return h
}

func (h *termHost) runs() bool { return h.way.Load() != killed }

func (h *termHost) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Path, "/v1/takes/") { // announcements have a model of their own
		return nil, fs.ErrClosed
	} else if r.URL.Query().Get("recorder") != "" || r.Method == http.MethodPatch { // so a spool is listed before its first claim, and confirms nothing at once
		time.Sleep(10 * time.Millisecond)
	}
	answer, err := h.machine.RoundTrip(r)
	if err == nil && r.Method == http.MethodPatch && h.term.losesAnswer.Swap(false) {
		return nil, errors.Join(fs.ErrClosed, answer.Body.Close())
	}
	return answer, err
}

func (h *termHost) Remove(ctx context.Context, name string) (int, error) {
	if h.term.locked.Load() && strings.HasPrefix(name, archive.RoomFolder("locked")) && len(must(h.memory.Files(ctx, name))) > 0 {
		return 0, archive.ErrLocked
	}
	return h.machine.Remove(ctx, name)
}

// record stands in for a lesson of 12 s, in which each frame is tagged.
func (h *termHost) record(ctx context.Context, config Config) (Stats, error) {
	r, lesson, end := newRecorder(config), room.Millis(config.folder.lesson), time.Now().Add(12*time.Second)
	people := []person{ann, {Member: "ben", Name: "BEN", Sending: ann.Sending}}
	r.session.askForKeyframe = func(trackID) {}
	r.locked(func(now time.Time) { r.session.note(now, func(s *state) { s.Connected, s.People = true, people }) })
	config.Told(client.Person{})
	var tags []func()
	for follows := false; time.Now().Before(end) && wait.Sleep(ctx, 400*time.Millisecond); follows = true {
		r.locked(func(now time.Time) {
			for _, p := range people {
				tag, safe := h.term.judge.Tag(config.Room, lesson, p.Member)
				r.session.add(&client.Frame{
					Member: p.Member, Stream: client.Stream{Track: track.Microphone}, Codec: track.Opus, Data: append(slices.Clone(silences[0]), tag...), Keyframe: true, Follows: follows, Captured: now,
				})
				tags = append(tags, safe)
			}
			r.flushIfDue(now)
		})
	}
	if h.runs() {
		r.locked(r.session.end)
		for _, safe := range tags {
			safe()
		}
	}
	r.finish()
	return r.stats, nil
}

// pass judges every disk when some more erasures are done, and at its end.
func (m *term) pass(length time.Duration) {
	var judged room.Jobs
	for end, pause := time.Now().Add(length), 50*time.Millisecond; time.Now().Before(end); pause *= 2 {
		time.Sleep(min(pause, time.Until(end)))
		if done := m.done(); !slices.Equal(done, judged) || !time.Now().Before(end) {
			m.judge.Gone(done, "the archive", m.archived())
			for _, h := range m.hosts {
				check(m.t, filepath.WalkDir(h.spools, func(name string, _ fs.DirEntry, err error) error {
					data, _ := os.ReadFile(name) // or else it is a folder
					m.judge.Gone(done, name, data)
					return err
				}))
			}
			judged = done
		}
	}
}

func (m *term) done() room.Jobs {
	synctest.Wait()
	return slices.DeleteFunc(m.registry.Jobs(), func(j room.Job) bool { return len(m.registry.Waiting(j)) > 0 })
}

func (m *term) expectDoneButFor(isStuck func(room.Job) bool) {
	done := m.done()
	for _, j := range m.registry.Jobs() {
		if !slices.Contains(done, j) && !isStuck(j) {
			m.t.Fatalf("%+v waits for %+v", j, m.registry.Waiting(j))
		}
	}
}

func (m *term) archived() (data []byte) {
	for _, file := range must(m.archive.Files(m.t.Context(), archive.Rooms)) {
		data = append(data, must(m.archive.Read(m.t.Context(), file.Name))...)
	}
	return data
}

func TestALockedFileThatComesAfterTheArchivesWordKeepsItsErasurePending(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		m := &term{world: w, judge: &archivetest.Judge{T: t}}
		m.locked.Store(true)
		writer := m.run(t.TempDir())
		m.run(t.TempDir())
		time.Sleep(time.Second)
		now := time.Now().UnixMilli()
		writer.service.start(writer.ctx, apiclient.Claim{Room: "locked", Take: now, Lesson: now}, nil)
		time.Sleep(time.Second)
		writer.way.Store(hung)
		time.Sleep(2 * time.Second)
		j := m.registry.Add(room.Job{Room: "locked", Member: "ann"}, time.Now())
		m.judge.Asked(j)
		w.wantWaiting(j, time.Second, room.RecorderSpool)
		writer.way.Store(sound)
		if m.pass(time.Minute); len(m.done()) > 0 {
			t.Error("it is done")
		}
		m.locked.Store(false)
		m.pass(2 * time.Minute)
		m.expectDoneButFor(func(room.Job) bool { return false })
	})
}
