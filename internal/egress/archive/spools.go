package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	lockFile, labelFile = "lock", "label"
	// maxReplaced is far more recorders than end on one machine while relays remember them.
	maxReplaced = 64
)

// Scratch is a folder in a spool's, for what its recorder needs only while it runs. Whoever next locks the spool removes it.
const Scratch = "scratch"

// Label says who fills a spool's folder, and for which archive.
type Label struct {
	Recorder string `json:"recorder"`
	Place    string `json:"place"`
	// Archive is the ID that the cluster named, if it had answered.
	Archive string `json:"archive,omitempty"`
	// URL is the first that the recorder was given.
	URL string `json:"url,omitempty"`
}

// PlaceOf adds a bucket's server to its location.
func PlaceOf(location string) string {
	if server := variable(endpointVariable); server != "" && isBucket(location) {
		return location + " at " + strings.TrimSuffix(server, "/")
	}
	return location
}

// takes reports whether files with the other label are for this one's archive, which has some IDs. Earlier releases wrote no label.
// A bucket stays the same one when a lifecycle rule removes its marker.
func (l Label) takes(other Label, ids ...string) bool {
	if l.Archive != "" && other.Archive != "" {
		return l.Archive == other.Archive || slices.Contains(ids, other.Archive) || isBucket(l.Place) && l.Place == other.Place
	}
	return other.Place == "" || other.Place == l.Place
}

// Spools is a recorder's Spool among a machine's others, which are numbered folders in one directory. Each recorder locks one.
// The methods that it adds to Spool are for one goroutine at a time.
type Spools struct {
	*Spool
	// Replaced names the latest recorders whose files are all in this spool, or in the archive.
	Replaced []string
	// Holder is the spool's ID as one. It stays with the folder for good, and no copy has it.
	Holder string
	// Generation is the last that was noted under that ID.
	Generation room.Millis
	// Formers are the latest holders whose folders this spool has taken over. A restore may list one again.
	Formers []Former
	label   Label
	ids     []string // all of the archive's
	own     *lockedFolder
}

type lockedFolder struct {
	*directory
	lock  *fileutil.LockedFile
	label Label
	files []File
	lineage
}

func lockFolder(dir string) (*lockedFolder, error) {
	if err := durable.MkdirPrivate(dir); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_WRONLY, fileutil.PrivateFileMode)
	if err != nil {
		return nil, err
	}
	f := &lockedFolder{directory: &directory{root: dir}, lock: lock}
	text, err := f.Read(context.Background(), labelFile)
	if err == nil && json.Unmarshal(text, &f.label) != nil {
		f.label.Place = "an archive that its damaged label does not name"
	}
	f.readLineage()
	if err = cmp.Or(unlessMissing(err), os.RemoveAll(filepath.Join(dir, Scratch))); err == nil {
		f.files, err = f.Files(context.Background(), Rooms)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return f, nil
}

// OpenSpools locks the first folder in dir that no recorder is using, and that has no files for another archive.
func OpenSpools(archive Archive, dir string, label Label, limit int64, log *slog.Logger) (*Spools, error) {
	for i := 0; ; i++ {
		f, err := lockFolder(filepath.Join(dir, strconv.Itoa(i)))
		if errors.Is(err, fileutil.ErrLocked) {
			continue
		} else if err != nil {
			return nil, err
		}
		if len(f.files) > 0 && !label.takes(f.label) {
			_ = f.lock.Close() // it is empty
			continue
		}
		if len(f.files) > 0 && label.Archive == "" {
			label.Archive = f.label.Archive
		}
		s := &Spools{label: label, own: f, Holder: newSpoolID()}
		if f.holder != "" && !f.isCopy() && f.kind() == room.OwnFolder {
			s.Holder, s.Generation = f.holder, f.Generation
		}
		s.label.Recorder = s.Holder + "." + label.Recorder
		s.succeed(f)
		if s.Spool, err = NewSpool(archive, f.root, limit, log); err != nil {
			return nil, errors.Join(err, s.Close())
		}
		if err := cmp.Or(s.Identified(label.Archive), s.keepLineage()); err != nil && len(f.files) == 0 { // a spool that has filled its disk must still be emptied
			return nil, errors.Join(err, s.Close())
		}
		return s, nil
	}
}

// Dir is the folder that this recorder has locked.
func (s *Spools) Dir() string { return s.own.root }

// Label is the spool's. Its Recorder is the one that was given, after Holder and a dot.
func (s *Spools) Label() Label { return s.label }

// Close leaves the folder to the machine's other recorders.
func (s *Spools) Close() error { return s.own.lock.Close() }

// Identified adds the archive's ID to the label. Spools for any of its other IDs follow it.
func (s *Spools) Identified(id string, all ...string) error {
	if s.label.Archive, s.ids = cmp.Or(id, s.label.Archive), all; s.own.label == s.label {
		return nil
	}
	text, _ := json.Marshal(s.label) // it has only strings
	if err := durable.WritePrivate(filepath.Join(s.Dir(), labelFile), text); err != nil {
		return err
	}
	s.own.label = s.label
	return nil
}

// Adopt moves into this spool what recorders that have ended left beside it, as far as that fits.
// It also looks in other directories of spools on the same disk. There, a label must name this archive and the same URL,
// since a trial cluster's copy of an archive has the same ID.
func (s *Spools) Adopt(others ...string) (err error) {
	if err := s.relock(); err != nil {
		return err
	}
	parents := append([]string{filepath.Dir(s.Dir())}, others...)
	slices.Sort(parents)
	for _, parent := range slices.Compact(parents) {
		entries, unlisted := os.ReadDir(parent)
		err = errors.Join(err, unlisted)
		for _, entry := range entries {
			if dir := filepath.Join(parent, entry.Name()); entry.IsDir() && isSpool(dir) {
				if failed := s.adopt(dir); !errors.Is(failed, fileutil.ErrLocked) {
					err = errors.Join(err, failed)
				}
			}
		}
	}
	return errors.Join(err, s.keepLineage())
}

// isSpool goes by the lock too, since a year's archive may also be named by a number.
func isSpool(dir string) bool {
	_, unnumbered := strconv.Atoi(filepath.Base(dir))
	_, err := os.Stat(filepath.Join(dir, lockFile))
	return unnumbered == nil && !errors.Is(err, fs.ErrNotExist)
}

// relock makes the folder this recorder's again, if someone has cleared it.
func (s *Spools) relock() error {
	if _, err := os.Stat(s.own.lock.Name()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f, err := lockFolder(s.Dir())
	if err != nil {
		return err
	}
	err, s.own = s.Close(), f
	return errors.Join(err, s.count(), s.Identified(s.label.Archive, s.ids...), s.keepLineage())
}

func (s *Spools) adopt(dir string) error {
	f, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer f.lock.Close()
	if filepath.Dir(dir) != filepath.Dir(s.Dir()) && (f.label.Place == "" || !s.label.takes(f.label, s.ids...) || f.label.URL != s.label.URL) {
		if len(f.files) == 0 {
			return nil
		}
		return fmt.Errorf("%s has files for another archive, %s: run a recorder with that one, or if it was moved here, with --spool %s", dir, cmp.Or(f.label.Place, "which it does not name"), filepath.Dir(dir))
	}
	if len(f.files) > 0 && !s.label.takes(f.label, s.ids...) {
		return fmt.Errorf("%s has files for another archive, %s: run a recorder with that one, or remove the file %q there to have them uploaded here", dir, f.label.Place, labelFile)
	}
	for _, file := range f.files {
		if s.Bytes() > 0 && s.Bytes()+file.Size > s.limit/2 { // running lessons need the rest
			return nil
		}
		if err := s.takeFrom(f.directory, file); err != nil {
			return err
		}
	}
	s.succeed(f)
	if err := s.keepLineage(); err != nil {
		return err
	}
	return errors.Join(f.removePartial(), f.removeFile(labelFile), f.removeFile(holderFile), f.removeFile(lineageFile))
}
