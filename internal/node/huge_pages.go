package node

import (
	"context"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const hugePageInterval = time.Second

func (n *node) adviseHugePages(ctx context.Context) error {
	heapAddress := uintptr(unsafe.Pointer(n))
	for ctx.Err() == nil {
		process, _ := procfs.Self()
		mappings, _ := process.ProcMaps()
		for _, mapping := range mappings {
			if mapping.Pathname == "" && mapping.Perms.Write && mapping.EndAddr > heapAddress-1<<30 && mapping.StartAddr < heapAddress+1<<32 {
				unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_HUGEPAGE)
				unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, mapping.EndAddr-mapping.StartAddr, unix.MADV_COLLAPSE)
			}
		}
		time.Sleep(hugePageInterval)
	}
	return nil
}
