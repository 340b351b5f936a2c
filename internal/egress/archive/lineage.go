package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: a disk keeps its ID as a holder, so that any backup's list can end. And no copy has that ID, or it would confirm erasures for the original.

const holderFile, lineageFile = "holder", "lineage"

var hostname, _ = os.Hostname() // or else all machines are alike

// Birth tells a directory's file from its copies, unless those are of the whole volume. It is empty if that is not known.
func Birth(a Archive, name string) string {
	if d, ok := a.(*directory); ok {
		if inode, born, err := birthOf(filepath.Join(d.root, name)); err == nil {
			return fmt.Sprint(inode, "-", born)
		}
	}
	return ""
}

// Former is a holder whose folder a spool has taken over.
type Former struct {
	ID   string    `json:"id"`
	Copy room.Copy `json:"copy,omitempty"`
	// Recorder is the last that it had.
	Recorder   string      `json:"recorder,omitempty"`
	Generation room.Millis `json:"generation,omitempty"`
}

// lineage is what a spool's folder says of itself.
type lineage struct {
	// holder is the ID that it had on the machine host, when its lock had the Birth.
	holder, host string
	Birth        string      `json:"birth"`
	Generation   room.Millis `json:"generation,omitempty"`
	Formers      []Former    `json:"formers,omitempty"`
}

func (f *lockedFolder) readLineage() {
	text, _ := f.Read(context.Background(), lineageFile)
	_ = json.Unmarshal(text, &f.lineage) // or else the host alone decides
	text, _ = f.Read(context.Background(), holderFile)
	if id, host, _ := strings.Cut(string(text), " "); room.ValidateID("holder", id) == nil {
		f.holder, f.host = id, host
	}
}

// isCopy is certain. The original is then another disk, of which this one knows nothing.
func (f *lockedFolder) isCopy() bool { return f.Birth != "" && f.Birth != Birth(f.directory, lockFile) }

// kind is for a folder that may be the very one.
func (f *lockedFolder) kind() room.Copy {
	switch {
	case f.holder == "", f.host == hostname:
		return room.OwnFolder
	case len(f.files) > 0:
		return room.MovedFolder
	}
	return room.EmptyFolder
}

// succeed takes over from a folder whose files are all in this spool.
func (s *Spools) succeed(f *lockedFolder) {
	if f.isCopy() {
		return
	}
	kind := f.kind()
	for _, former := range append(slices.Clone(f.Formers), Former{ID: f.holder, Recorder: f.label.Recorder, Generation: f.Generation}) {
		if former.Copy != room.EmptyFolder && kind != room.OwnFolder {
			former.Copy = kind
		}
		if former.ID != "" && former.ID != s.Holder && !slices.ContainsFunc(s.Formers, func(known Former) bool { return known.ID == former.ID }) {
			s.Formers = append(s.Formers[max(0, len(s.Formers)-maxReplaced):], former)
		}
	}
	if kind == room.OwnFolder {
		s.replace(f.label.Recorder)
	}
}

// Settle takes the cluster's word on whether a former holder is gone. If it is not, this spool has only a copy of it.
func (s *Spools) Settle(former Former, isGone bool) {
	if isGone {
		s.replace(former.Recorder)
	} else {
		s.Formers = slices.DeleteFunc(s.Formers, func(other Former) bool { return other == former })
	}
}

func (s *Spools) replace(recorder string) {
	if recorder != "" && !slices.Contains(s.Replaced, recorder) {
		s.Replaced = append(s.Replaced[max(0, len(s.Replaced)-maxReplaced):], recorder)
	}
}

// NoteGeneration writes the spool's to its folder.
func (s *Spools) NoteGeneration(generation room.Millis) error {
	s.Generation = generation
	return s.keepLineage()
}

// Disown gives a spool that has proved to be a clone an ID of its own.
func (s *Spools) Disown() error {
	former := s.label.Recorder
	_, process, _ := strings.Cut(former, ".")
	s.replace(former)
	s.Holder, s.Generation = newSpoolID(), 0
	s.label.Recorder = s.Holder + "." + process
	return cmp.Or(s.keepLineage(), s.Identified(s.label.Archive, s.ids...))
}

func newSpoolID() string { return "recorder-" + rand.Text()[:12] }

// keepLineage writes the ID first. A crash between the two then leaves the former one listed, and lets no copy pass for its original.
func (s *Spools) keepLineage() error {
	if own := s.own; own.holder != s.Holder || own.host != hostname {
		if err := durable.WritePrivate(filepath.Join(s.Dir(), holderFile), []byte(s.Holder+" "+hostname)); err != nil {
			return err
		}
		own.holder, own.host = s.Holder, hostname
	}
	now := lineage{s.Holder, hostname, Birth(s.own.directory, lockFile), s.Generation, slices.Clone(s.Formers)}
	if now.Birth == s.own.Birth && now.Generation == s.own.Generation && slices.Equal(now.Formers, s.own.Formers) {
		return nil
	}
	text, _ := json.Marshal(now) // it has only strings
	err := durable.WritePrivate(filepath.Join(s.Dir(), lineageFile), text)
	if err == nil {
		s.own.lineage = now
	}
	return err
}
