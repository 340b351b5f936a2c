package lab

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
)

// Disk says what a node finds when it starts again.
type Disk string

// The disks that a node may come back with.
const (
	Kept    Disk = "kept"
	Old     Disk = "old"
	Empty   Disk = "empty"
	Damaged Disk = "damaged"
)

// KeepOldDisk copies the disk of a stopped or paused node, for a later start with Old.
func (n *Node) KeepOldDisk() error { return copyDir(n.data, n.data+".old") }

func copyDir(from, to string) error {
	return errors.Join(os.RemoveAll(to), run(exec.Command("cp", "-a", "--sparse=always", from, to)))
}

func (n *Node) prepare(disk Disk) error {
	switch disk {
	case Old:
		return copyDir(n.data+".old", n.data)
	case Empty:
		return errors.Join(os.RemoveAll(n.data), os.Mkdir(n.data, 0o700))
	case Damaged:
		return filepath.WalkDir(n.data, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return damage(path)
		})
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
