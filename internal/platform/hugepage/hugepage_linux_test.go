package hugepage

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stretch maps the memory of one huge page, and writes to so many of its small ones.
func stretch(t *testing.T, pages int) (memory []byte, at uintptr) {
	mapped, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapped) })
	memory = mapped[-uintptr(unsafe.Pointer(&mapped[0]))%size:][:size]
	for page := range pages {
		memory[page*smallSize] = byte(page)
	}
	return memory, uintptr(unsafe.Pointer(&memory[0]))
}

func TestOnlyMemoryThatIsNearlyAllInUseIsMoved(t *testing.T) {
	probe, _ := stretch(t, 1)
	if at := uintptr(unsafe.Pointer(&probe[0])); residentPages(at) != 1 || unix.Madvise(probe, unix.MADV_COLLAPSE) != nil {
		t.Skip("this system gives huge pages unasked, or not at all")
	}
	dense, denseAt := stretch(t, leastResident)
	_, sparseAt := stretch(t, smallPages/2)
	full := map[uintptr]bool{}
	collapseNew(full)
	if !full[denseAt] || full[sparseAt] || residentPages(sparseAt) != smallPages/2 {
		t.Errorf("moved the dense: %v, the sparse: %v, which has %d pages", full[denseAt], full[sparseAt], residentPages(sparseAt))
	}
	for page := range leastResident {
		if dense[page*smallSize] != byte(page) {
			t.Fatalf("page %d has changed", page)
		}
	}
	// A huge page is resident as a whole. A busy kernel may have none to give, so that is only logged.
	t.Logf("%d of the dense stretch's %d pages are resident", residentPages(denseAt), smallPages)
}
