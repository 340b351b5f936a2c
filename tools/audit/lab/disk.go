package lab

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// Disk says what a node finds when it starts again.
type Disk string

// The disks that a node may come back with.
const (
	Kept    Disk = "kept"
	Old     Disk = "old"
	Empty   Disk = "empty"
	Damaged Disk = "damaged"
	Flipped Disk = "flipped"
)

// KeepOldDisk copies the disk of a stopped node, for a later start with Old.
func (n *Node) KeepOldDisk() error { return copyDir(n.data, n.data+".old") }

// RemoveDisks leaves only the logs of a cluster in dir. Its disks can take a gigabyte.
func RemoveDisks(dir string) error {
	disks, err := filepath.Glob(filepath.Join(dir, "relay*"))
	for _, disk := range disks {
		if filepath.Ext(disk) != ".log" {
			err = errors.Join(err, os.RemoveAll(disk))
		}
	}
	return err
}

// KeepOldDiskLive is KeepOldDisk for a running node, which it pauses meanwhile.
func (n *Node) KeepOldDiskLive() error {
	n.Signal(syscall.SIGSTOP)
	defer n.Signal(syscall.SIGCONT)
	for deadline := time.Now().Add(stopLimit); n.memberRuns() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return n.KeepOldDisk()
}

// memberRuns reports whether any thread of the node's store member has yet to stop, and so may still write.
func (n *Node) memberRuns() bool {
	dir, _ := n.member()
	threads, _ := filepath.Glob(dir + "/task/*/stat")
	for _, thread := range threads {
		if stat, err := os.ReadFile(thread); err == nil && !bytes.Contains(stat, []byte(") T ")) {
			return true
		}
	}
	return false
}

// copyDir does not use cp, which reads all the 128 MB that a store allocates ahead. That can take
// long enough for a paused node to lose its rooms.
func copyDir(from, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.Mkdir(filepath.Join(to, path), 0o700)
		}
		return copyFile(filepath.Join(from, path), filepath.Join(to, path))
	})
}

// copyFile skips the parts of a file that were never written.
func copyFile(from, to string) (err error) {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	parts, err := writtenParts(source)
	if err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	for _, p := range parts {
		if _, err := io.Copy(io.NewOffsetWriter(target, p.from), io.NewSectionReader(source, p.from, p.to-p.from)); err != nil {
			return err
		}
	}
	return errors.Join(target.Truncate(info.Size()), os.Chtimes(to, time.Time{}, info.ModTime()))
}

type part struct{ from, to int64 }

// writtenParts must come before any read, since zeros that the kernel has read ahead count as written.
func writtenParts(file *os.File) (parts []part, err error) {
	for next := (part{}); ; parts = append(parts, next) {
		if next.from, err = file.Seek(next.to, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			return parts, nil
		} else if err != nil {
			return nil, err
		}
		if next.to, err = file.Seek(next.from, unix.SEEK_HOLE); err != nil {
			return nil, err
		}
	}
}

func (n *Node) prepare(disk Disk) error {
	switch disk {
	case Old:
		return copyDir(n.data+".old", n.data)
	case Kept: // Also if none is named.
	case Empty:
		return errors.Join(os.RemoveAll(n.data), os.Mkdir(n.data, 0o700))
	case Damaged:
		return filepath.WalkDir(n.data, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return damage(path)
		})
	case Flipped:
		if n.EmbedsStore {
			// A young store has its names only in its log.
			member := filepath.Join(n.data, "store", "etcd", "member")
			logs, _ := filepath.Glob(filepath.Join(member, "wal", "*.wal"))
			err := flipNames(filepath.Join(member, "snap", "db"))
			for i := 0; err != nil && i < len(logs); i++ {
				err = flipNames(logs[i])
			}
			return err
		}
	}
	return nil
}

// damage leaves a file alone, cuts it short, or garbles a few of its sectors.
func damage(path string) error {
	const sector, sectors = 512, 8
	content, err := os.ReadFile(path)
	used := len(bytes.TrimRight(content, "\x00")) // Logs are allocated far ahead.
	if err != nil || used == 0 {
		return err
	}
	switch rand.N(3) {
	case 0:
		return nil
	case 1:
		return os.Truncate(path, int64(rand.N(used)))
	}
	for range sectors {
		from := rand.N(used) / sector * sector
		for i := from; i < min(from+sector, used); i++ {
			content[i] = byte(rand.Uint32())
		}
	}
	return os.WriteFile(path, content, 0o600)
}

// flipNames flips one bit in each display name, and leaves every record well formed.
// It takes them all, since most are in history that nobody reads.
func flipNames(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	parts := bytes.Split(content, []byte(record.NamePrefix))
	if len(parts) == 1 {
		return fmt.Errorf("%s holds no name to flip a bit in", path)
	}
	for _, number := range parts[1:] {
		if len(number) > 0 {
			number[0] ^= 1 // A digit stays a digit.
		}
	}
	return os.WriteFile(path, content, 0o600)
}
