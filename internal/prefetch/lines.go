//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadLines prefetches the 64-byte lines that hold size bytes from address on. An invalid address causes no fault.
//
//go:noescape
func loadLines(address unsafe.Pointer, size uintptr)
