package report

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// The draft is a write-ahead log of the parts that are only in memory, from which a relay's next process writes them.
// A disk is a holder while it has one. See journal/bugs/second-crash-cuts-a-report.md, and journal/drafts-are-held.md.

const (
	appendEvery = time.Second
	// rewriteEvery keeps a full relay's draft to some tens of megabytes.
	rewriteEvery = 5 * time.Minute
	// restFactor keeps a run of erasures, each of which has the draft written anew, to a twentieth of a core.
	restFactor = 20
)

// draft is used by keepDraft alone.
type draft struct {
	file       *os.File // nil while it must be written anew
	writtenAt  time.Time
	restsUntil time.Time
	removed    bool
	key        draftKey
	keyedAt    room.JobNumber // the counter when that was read, or -1
}

// draftState is what the Keeper knows of the file. It needs mu held.
type draftState struct {
	// rooms has all that the file may have. It is nil until an earlier process's has been replaced.
	rooms map[string]bool
	// jobs counts those that were learned for such rooms. The file was last written anew, or removed, when that was applied.
	jobs, applied int
}

func (d *draftState) mayHave(id string) bool { return d.rooms == nil || d.rooms[id] }

func (d *draftState) add(id string) {
	if d.rooms != nil {
		d.rooms[id] = true
	}
}

func (d *draftState) learn(j room.Job) {
	if d.mayHave(j.Room) {
		d.jobs++
	}
}

// noteForDraft must come before the entry is added. It needs mu held.
func (k *Keeper) noteForDraft(from source, e quality.Entry) {
	if k.config.Draft != "" && len(k.undrafted) < maxUnsent {
		k.undrafted = append(k.undrafted, draftEntry{e, k.open[from] == nil})
		k.drafted.add(e.Room)
	}
}

// keepDraft writes once more after its end, when the parts have been written.
func (k *Keeper) keepDraft(ctx context.Context, written <-chan struct{}) {
	d, isRecovered := &draft{key: keyOf(rand.Text()), keyedAt: -1}, false
	for wait.Sleep(ctx, appendEvery) {
		if isRecovered = isRecovered || k.recoverDraft(ctx) == nil; isRecovered {
			k.renewKey(ctx, d)
			k.writeDraft(ctx, d)
		}
	}
	<-written
	if d.close(); isRecovered {
		k.writeDraft(context.WithoutCancel(ctx), d)
	}
	d.close()
}

func (d *draft) close() {
	if d.file != nil {
		_ = d.file.Close()
		d.file = nil
	}
}

// renewKey follows the store's key, which each job deletes. A draft needs none from there, but release 0.7 tries no other after a rollback.
func (k *Keeper) renewKey(ctx context.Context, d *draft) {
	if d.keyedAt >= k.Counter() || time.Now().Before(d.restsUntil) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, appendEvery)
	defer cancel()
	text, counter, err := k.Registry.DraftKey(ctx)
	if err != nil || k.learn(ctx, counter) != nil { // nothing that was erased may be written under this key
		return
	}
	if d.keyedAt = counter; d.key != keyOf(text) {
		d.key = keyOf(text)
		d.close()
	}
}

func (k *Keeper) writeDraft(ctx context.Context, d *draft) {
	rests := time.Now().Before(d.restsUntil) && !k.stopping.Load()
	if d.file == nil && rests {
		return
	}
	var sealed, open []*part
	k.mu.Lock()
	entries, jobs := k.undrafted, k.drafted.jobs
	isStale := k.drafted.applied < jobs && !rests
	anew := d.file == nil || isStale || time.Since(d.writtenAt) > rewriteEvery || len(entries) >= maxUnsent
	idle := !k.writesDisk() || len(k.sealed) == 0 && !k.reliesOnPartner()
	if k.undrafted = nil; anew {
		sealed = slices.Clone(k.sealed)
		for from, p := range k.open {
			if from.process == k.process {
				open = append(open, p.frozen())
			}
		}
	}
	for _, p := range slices.Concat(sealed, open) {
		k.drafted.add(p.Room)
	}
	k.mu.Unlock()

	var err error
	switch {
	case idle:
		err = k.removeDraft(d)
	case anew:
		if err = k.rewriteDraft(ctx, d, sealed, open); err != nil && isStale { // a full disk must hold up no erasure
			_ = k.removeDraft(d)
		}
	case len(entries) > 0:
		if _, err = d.file.Write(d.key.seal(frame{Entries: entries})); err == nil {
			err = d.file.Sync()
		}
	}
	if err != nil {
		d.close()
		k.warn.Do(func() { k.config.Log.Warn("reports' latest samples are only in memory", "error", err) })
	}
	if d.removed || anew && err == nil {
		k.noteReplaced(jobs, slices.Concat(sealed, open))
	}
}

// noteReplaced says that the draft has no more than some parts, from which so many jobs have been taken.
func (k *Keeper) noteReplaced(jobs int, parts []*part) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.drafted.rooms, k.drafted.applied = map[string]bool{}, jobs
	for _, p := range parts {
		k.drafted.add(p.Room)
	}
	for _, e := range k.undrafted {
		k.drafted.add(e.Room)
	}
}

func (k *Keeper) removeDraft(d *draft) error {
	if d.close(); d.removed {
		return nil
	} else if err := os.Remove(k.config.Draft); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.removed = true
	return nil
}

func (k *Keeper) rewriteDraft(ctx context.Context, d *draft, sealed, open []*part) (err error) {
	d.close()
	defer k.begin(k.config.Disk, anyRoom)()
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	if err := k.enlist(ctx); err != nil {
		return err
	}
	began := time.Now()
	first := frame{Sealed: k.filesOf(sealed), Open: k.filesOf(open)}
	d.removed, d.restsUntil = false, time.Now().Add(restFactor*time.Since(began))
	if err = durable.WritePrivate(k.config.Draft, d.key.header(), d.key.seal(first)); err == nil {
		d.writtenAt = time.Now()
		d.file, err = os.OpenFile(k.config.Draft, os.O_WRONLY|os.O_APPEND, 0)
	}
	return err
}

// anyRoom is that of a draft's write.
const anyRoom = ""

func (k *Keeper) holdsDraft() bool {
	if k.config.Draft == "" {
		return false
	}
	torn, unlisted := durable.Leftovers(k.config.Draft)
	_, err := os.Stat(k.config.Draft)
	return len(torn) > 0 || unlisted != nil || !errors.Is(err, fs.ErrNotExist)
}

// removeTorn loses nothing, since the draft that such a file was to replace is still there.
func (k *Keeper) removeTorn() error {
	torn, err := durable.Leftovers(k.config.Draft)
	for _, path := range torn {
		err = cmp.Or(err, os.Remove(path))
	}
	return err
}

// awaitDraft returns nil once the disk has no draft with anything of a room that the known jobs take.
func (k *Keeper) awaitDraft(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	for jobs := math.MaxInt; ; {
		k.mu.Lock()
		jobs = min(jobs, k.drafted.jobs)
		isClean := !k.drafted.mayHave(id) || k.drafted.applied >= jobs
		k.mu.Unlock()
		if isClean || !k.isWriting(func(w *writing) bool { return w.room == anyRoom }) && !k.holdsDraft() {
			return nil
		} else if !wait.Sleep(ctx, appendEvery/20) {
			return errors.New("the draft of the reports is still to be written anew")
		}
	}
}

// frozen returns a copy that later entries leave alone. It shares the packed samples, which only grow.
func (p *part) frozen() *part {
	c := *p
	c.Members, c.Heard, c.packed = slices.Clone(p.Members), maps.Clone(p.Heard), maps.Clone(p.packed)
	for i, m := range c.Members {
		c.Members[i].Samples, c.Members[i].Events = slices.Clone(m.Samples), slices.Clone(m.Events)
	}
	return &c
}

func (k *Keeper) filesOf(parts []*part) (files [][]byte) {
	for _, p := range parts {
		if left := p.after(k.erased(p.Room)); left != nil {
			files = append(files, left.encode())
		}
	}
	return files
}

// recoverDraft has the last process's parts written. Some may have been, and a reader drops what it gets twice.
func (k *Keeper) recoverDraft(ctx context.Context) error {
	if err := k.removeTorn(); err != nil {
		return err
	}
	data, err := os.ReadFile(k.config.Draft)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	key, _, err := k.Registry.DraftKey(ctx)
	dated := map[string]time.Time{} // release 0.6 may have run since, and it leaves a draft alone
	if err == nil {
		err = cmp.Or(k.learn(ctx, room.MaxJobNumber), k.Registry.EachErasure(ctx, func(e room.Erasure) error { dated[e.Room] = e.At; return nil }))
	}
	if err != nil {
		return err
	}
	last := &Keeper{open: map[source]*part{}}
	// Release 0.7 wrote no header, and nor did the builds after it that took no key.
	for _, f := range framesOf(data, ownKey(data), keyOf(key), keyOf("")) {
		for i, file := range slices.Concat(f.Sealed, f.Open) {
			if p, err := decode(file); err == nil && i < len(f.Sealed) {
				last.sealed = append(last.sealed, p.unpacked())
			} else if err == nil {
				last.open[source{room: p.Room, relay: k.config.Relay, lesson: p.Lesson}] = p.unpacked()
			}
		}
		for _, e := range f.Entries {
			from := source{room: e.Room, relay: k.config.Relay, lesson: room.Millis(e.Lesson)}
			if p := last.open[from]; p != nil && e.Begins {
				last.sealed = append(last.sealed, p)
				delete(last.open, from)
			}
			last.add(from, e.Entry)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	var parts []*part
	for _, p := range slices.AppendSeq(last.sealed, maps.Values(last.open)) {
		if at, is := dated[p.Room]; is {
			p = p.afterDated(at)
		}
		if p != nil && (p.Erasure >= k.droppedJobs || k.config.Archive != nil) { // as in dropUnjudged
			parts = append(parts, p)
		}
	}
	if k.sealed = append(parts, k.sealed...); len(k.places()) == 0 {
		k.unshared = append(k.unshared, parts...)
	}
	return nil
}
