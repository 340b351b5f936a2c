package report

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// The draft is a write-ahead log of the parts that are only in memory, from which a relay's next process writes them.
// It is encrypted with a key that each erasure deletes from the store. So a disk that has only a draft is no holder,
// and a dead relay holds up no erasure. See journal/bugs/second-crash-cuts-a-report.md.
//
// A store member's disk would keep that key. So it uses none, and is a holder while it has a draft, which then outlasts the store.
// See journal/draft-on-a-store-member.md.

const (
	appendEvery = time.Second
	// rewriteEvery keeps a full relay's draft to some tens of megabytes.
	rewriteEvery = 5 * time.Minute
	// restFactor keeps a run of erasures, each of which has the draft written anew, to a twentieth of a core.
	restFactor = 20
)

// frame is one write to the draft. The first has the files of parts, and the others have entries.
type frame struct {
	Sealed, Open [][]byte
	Entries      []draftEntry
}

type draftEntry struct {
	quality.Entry
	// Begins a part. So a part that is recovered merges its samples as its partner's copy does.
	Begins bool
}

// draft is used by keepDraft alone.
type draft struct {
	key        string
	counter    room.JobNumber // when the key was read
	cipher     cipher.AEAD
	file       *os.File // nil while it must be written anew
	writtenAt  time.Time
	restsUntil time.Time
	removed    bool
}

// noteForDraft must come before the entry is added. It needs mu held.
func (k *Keeper) noteForDraft(from source, e quality.Entry) {
	if k.config.Draft != "" && len(k.undrafted) < maxUnsent {
		k.undrafted = append(k.undrafted, draftEntry{e, k.open[from] == nil})
	}
}

// keepDraft writes once more after its end, when the parts have been written.
func (k *Keeper) keepDraft(ctx context.Context, written <-chan struct{}) {
	d := &draft{}
	for wait.Sleep(ctx, appendEvery) {
		_ = k.renewKey(ctx, d) // with no store, no erasure deletes the last one either
		k.writeDraft(ctx, d)
	}
	<-written
	d.close()
	k.writeDraft(context.WithoutCancel(ctx), d)
	d.close()
}

func (d *draft) close() {
	if d.file != nil {
		_ = d.file.Close()
		d.file = nil
	}
}

func (k *Keeper) renewKey(ctx context.Context, d *draft) error {
	if d.cipher != nil && (d.counter >= k.Counter() || k.config.HasStore) || time.Now().Before(d.restsUntil) {
		return nil
	}
	soon, cancel := context.WithTimeout(ctx, appendEvery)
	defer cancel()
	key, counter, err := k.Registry.DraftKey(soon)
	if err == nil {
		err = k.learn(soon, counter) // nothing that was erased may be written under this key
	}
	if err != nil {
		return err
	}
	if d.counter = counter; key == d.key {
		return nil
	}
	if d.cipher == nil {
		if err := k.recoverDraft(ctx, key); err != nil {
			return err
		}
	}
	if d.key, d.cipher = key, cipherOf(key); k.config.HasStore {
		d.cipher = cipherOf(noKey)
	}
	d.close()
	return nil
}

const noKey = ""

func cipherOf(key string) cipher.AEAD {
	sum := sha256.Sum256([]byte(key))
	block, _ := aes.NewCipher(sum[:]) // the size is right
	sealer, _ := cipher.NewGCMWithRandomNonce(block)
	return sealer
}

func (k *Keeper) writeDraft(ctx context.Context, d *draft) {
	if d.cipher == nil || d.file == nil && time.Now().Before(d.restsUntil) && !k.stopping.Load() {
		return
	}
	var entries []draftEntry
	var sealed, open []*part
	k.mu.Lock()
	knows := k.jobsLearned.Load()
	isStale := k.config.HasStore && k.draftKnew.Load() < knows && time.Now().After(d.restsUntil)
	anew := d.file == nil || isStale || time.Since(d.writtenAt) > rewriteEvery || len(k.undrafted) >= maxUnsent
	entries, k.undrafted = k.undrafted, nil
	idle := len(k.sealed) == 0 && !k.reliesOnPartner()
	if anew {
		sealed = slices.Clone(k.sealed)
		for from, p := range k.open {
			if from.process == k.process {
				open = append(open, p.frozen())
			}
		}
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
		if _, err = d.file.Write(d.seal(frame{Entries: entries})); err == nil {
			err = d.file.Sync()
		}
	}
	if err != nil {
		d.close()
		k.warn.Do(func() { k.config.Log.Warn("reports' latest samples are only in memory", "error", err) })
	}
	if d.removed || anew && err == nil {
		k.draftKnew.Store(knows)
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
	if d.close(); k.config.HasStore {
		defer k.begin(k.config.Disk, "")()
		ctx, cancel := context.WithTimeout(ctx, appendEvery)
		defer cancel()
		if err := k.enlist(ctx); err != nil {
			return err
		}
	}
	began := time.Now()
	first := frame{Sealed: k.filesOf(sealed), Open: k.filesOf(open)}
	d.removed, d.restsUntil = false, time.Now().Add(restFactor*time.Since(began))
	if err = durable.WritePrivate(k.config.Draft, d.seal(first)); err == nil {
		d.writtenAt = time.Now()
		d.file, err = os.OpenFile(k.config.Draft, os.O_WRONLY|os.O_APPEND, 0)
	}
	return err
}

// holdsDraft reports whether the disk has one that no erasure makes unreadable.
func (k *Keeper) holdsDraft() bool {
	_, err := os.Stat(k.config.Draft)
	return k.config.HasStore && !errors.Is(err, fs.ErrNotExist)
}

// awaitDraft returns nil once the disk holds no draft, or one that was written with every job that is now known.
func (k *Keeper) awaitDraft(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	isBeingWritten := func(w *writing) bool { return w.room == "" }
	for known := k.jobsLearned.Load(); k.draftKnew.Load() < known && (k.isWriting(isBeingWritten) || k.holdsDraft()); {
		if !wait.Sleep(ctx, appendEvery/20) {
			return errors.New("the draft of the reports is still to be written anew")
		}
	}
	return nil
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

func (d *draft) seal(f frame) []byte {
	var plain bytes.Buffer
	_ = gob.NewEncoder(&plain).Encode(f) // it has only plain fields
	sealed := d.cipher.Seal(nil, nil, plain.Bytes(), nil)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(sealed))), sealed...)
}

// framesOf stops at a write that a crash cut short. It finds none if an erasure has taken the key.
func framesOf(data []byte, sealer cipher.AEAD) (frames []frame) {
	const lengthSize = 4
	for len(data) >= lengthSize {
		size, rest := int(binary.BigEndian.Uint32(data)), data[lengthSize:]
		plain, err := sealer.Open(nil, nil, rest[:min(size, len(rest))], nil)
		var f frame
		if err != nil || gob.NewDecoder(bytes.NewReader(plain)).Decode(&f) != nil {
			break
		}
		frames, data = append(frames, f), rest[size:]
	}
	return frames
}

// recoverDraft has the last process's parts written. Some may have been, and a reader drops what it gets twice.
func (k *Keeper) recoverDraft(ctx context.Context, key string) error {
	data, err := os.ReadFile(k.config.Draft)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	dated := map[string]time.Time{} // release 0.6 may have run since, and it leaves a draft and its key alone
	if err := k.Registry.EachErasure(ctx, func(e room.Erasure) error { dated[e.Room] = e.At; return nil }); err != nil {
		return err
	}
	last := &Keeper{open: map[source]*part{}}
	for _, f := range slices.Concat(framesOf(data, cipherOf(key)), framesOf(data, cipherOf(noKey))) {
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
	k.sealed = append(parts, k.sealed...)
	return nil
}
