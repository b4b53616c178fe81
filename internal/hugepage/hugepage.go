// Package hugepage puts the Go heap on transparent huge pages. It imports no other package of this module.
package hugepage

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHeap makes about the next size bytes of heap use huge pages, which saves a page fault for each
// 4 KiB while the heap grows. The runtime keeps the address range of a freed object,
// and reuses the lowest addresses first. See journal/county.md.
func AdviseHeap(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	debug.FreeOSMemory()
}
