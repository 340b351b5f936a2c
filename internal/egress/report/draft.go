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
		k.writeDraft(d)
	}
	<-written
	d.close()
	k.writeDraft(d)
	d.close()
}

func (d *draft) close() {
	if d.file != nil {
		_ = d.file.Close()
		d.file = nil
	}
}

func (k *Keeper) renewKey(ctx context.Context, d *draft) error {
	if d.cipher != nil && d.counter >= k.Counter() || time.Now().Before(d.restsUntil) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, appendEvery)
	defer cancel()
	key, counter, err := k.Registry.DraftKey(ctx)
	if err == nil {
		err = k.learn(ctx, counter) // nothing that was erased may be written under this key
	}
	if err != nil {
		return err
	}
	if d.counter = counter; key == d.key {
		return nil
	}
	sealer := cipherOf(key)
	if d.cipher == nil {
		if err := k.recoverDraft(sealer); err != nil {
			return err
		}
	}
	d.key, d.cipher = key, sealer
	d.close()
	return nil
}

func cipherOf(key string) cipher.AEAD {
	sum := sha256.Sum256([]byte(key))
	block, _ := aes.NewCipher(sum[:]) // the size is right
	sealer, _ := cipher.NewGCMWithRandomNonce(block)
	return sealer
}

func (k *Keeper) writeDraft(d *draft) {
	if d.cipher == nil || d.file == nil && time.Now().Before(d.restsUntil) && !k.stopping.Load() {
		return
	}
	var f frame
	var sealed, open []*part
	k.mu.Lock()
	anew := d.file == nil || time.Since(d.writtenAt) > rewriteEvery || len(k.undrafted) >= maxUnsent
	f.Entries, k.undrafted = k.undrafted, nil
	idle := len(k.sealed) == 0 && !k.reliesOnPartner()
	if anew {
		f.Entries, sealed = nil, slices.Clone(k.sealed)
		for from, p := range k.open {
			if from.process == k.process {
				open = append(open, p.frozen())
			}
		}
	}
	k.mu.Unlock()

	var err error
	switch {
	case idle && !d.removed:
		d.close()
		if err = os.Remove(k.config.Draft); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		d.removed = err == nil
	case idle:
	case anew:
		d.close()
		began := time.Now()
		d.removed, f.Sealed, f.Open = false, k.filesOf(sealed), k.filesOf(open)
		d.restsUntil = time.Now().Add(restFactor * time.Since(began))
		if err = durable.WritePrivate(k.config.Draft, d.seal(f)); err == nil {
			d.writtenAt = time.Now()
			d.file, err = os.OpenFile(k.config.Draft, os.O_WRONLY|os.O_APPEND, 0)
		}
	case len(f.Entries) > 0:
		if _, err = d.file.Write(d.seal(f)); err == nil {
			err = d.file.Sync()
		}
	}
	if err != nil {
		d.close()
		k.warn.Do(func() { k.config.Log.Warn("reports' latest samples are only in memory", "error", err) })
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
func (k *Keeper) recoverDraft(sealer cipher.AEAD) error {
	data, err := os.ReadFile(k.config.Draft)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	last := &Keeper{open: map[source]*part{}}
	for _, f := range framesOf(data, sealer) {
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
	k.sealed = slices.Concat(last.sealed, slices.Collect(maps.Values(last.open)), k.sealed)
	return nil
}
