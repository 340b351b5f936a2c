package durable

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// mount skips the test where there is no loop device for it.
func mount(t *testing.T, image string) string {
	dir := t.TempDir()
	if out, err := exec.Command("mount", "-o", "loop,commit=600", image, dir).CombinedOutput(); err != nil {
		t.Skipf("needs root and a loop device: %v: %s", err, out)
	}
	t.Cleanup(func() { must(t, exec.Command("umount", dir).Run()) })
	return dir
}

// A copy of a mounted disk's image lacks what is only in the cache, as after a power loss.
func TestAFileOutlastsAPowerLoss(t *testing.T) {
	image := filepath.Join(t.TempDir(), "disk")
	if out, err := exec.Command("mkfs.ext4", "-q", image, "16M").CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.ext4: %v: %s", err, out)
	}
	dir := filepath.Join(mount(t, image), "new", "keys")
	must(t, MkdirPrivate(dir))
	for _, text := range []string{"old", "new"} {
		must(t, WritePrivate(filepath.Join(dir, "file"), []byte(text)))
	}
	disk, err := os.ReadFile(image)
	must(t, err)
	must(t, os.WriteFile(image+".copy", disk, 0o600))
	if got, err := os.ReadFile(filepath.Join(mount(t, image+".copy"), "new", "keys", "file")); string(got) != "new" {
		t.Errorf("the file has %q, %v", got, err)
	}
}
