package archive

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestABlockLevelCloneBecomesAPlaceOfItsOwn(t *testing.T) {
	t.Run("in a move", func(t *testing.T) {
		partClone(t, func(n *namer, original, clone string) {
			must(n.move().Copy(t.Context(), original, clone))
			wantRefused(t, "the original", n.bounds[0])
		})
	})
	t.Run("at its first use", func(t *testing.T) { partClone(t, func(n *namer, _, clone string) { n.bind(clone) }) })
}

func partClone(t *testing.T, part func(n *namer, original, clone string)) {
	dir, ctx, n := t.TempDir(), t.Context(), &namer{t: t}
	original, clone := filepath.Join(dir, "original"), filepath.Join(dir, "clone")
	run := func(script string) error { return exec.Command("sh", "-ec", "cd "+dir+"; "+script).Run() }
	t.Cleanup(func() { _ = run("umount -l original clone") })
	if err := run("mkdir original clone; truncate -s 16M 1; mkfs.ext4 -q 1; mount -o loop 1 original"); err != nil {
		t.Skip("it needs root and a loop device:", err)
	}
	running := n.bind(original)
	check(t, running.Create(ctx, aRecording, nil))
	check(t, run("mount -o remount,ro original; cp 1 2; mount -o remount,rw original; mount -o loop 2 clone"))
	placeOf := func(dir string) string { return must(Locate(ctx, must(Open(dir)))).ID }
	before, text := placeOf(original), must(os.ReadFile(filepath.Join(clone, marker)))
	if placeOf(clone) != before {
		t.Fatal("that is no clone")
	}
	if part(n, original, clone); placeOf(original) != before || placeOf(clone) == before || len(names(n.bind(clone), Rooms)) != 1 {
		t.Errorf("the places were %s, and are %s and %s", before, placeOf(original), placeOf(clone))
	}
	if now := must(os.ReadFile(filepath.Join(clone, marker))); string(now) != string(text) {
		t.Errorf("the marker was %q, and is %q", text, now)
	}
}
