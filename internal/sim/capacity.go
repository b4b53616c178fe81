package sim

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/hugepage"
	"example.com/fieldcam/internal/sim/scenario"
)

const (
	// bufferedSeconds is about the video that queues and caches hold in memory, in all processes.
	bufferedSeconds = 20
	// spooledSeconds is the backlog that the emulated spools take with no page fault.
	spooledSeconds     = 8
	heapBytesPerCamera = 640 << 10
	// resetPeakRSSCommand is described in proc_pid_clear_refs(5).
	resetPeakRSSCommand = "5"
)

// estimateSizes returns the total rate of the video, and the size of both copies of the recordings.
func (r *run) estimateSizes() (bytesPerSecond, dataBytes float64) {
	var backlogBytes float64
	for _, camera := range r.plan.Cameras {
		bytesPerSecond += camera.GetNominalRate()
		backlogBytes += camera.GetNominalRate() * camera.Backlog.Seconds()
		if low := camera.Tracks.Low; low != nil {
			bytesPerSecond += scenario.BytesPerSecond(low.Kbps)
		}
	}
	return bytesPerSecond, 2 * (backlogBytes + bytesPerSecond*r.plan.Scenario.CaptureEnd().Seconds())
}

// prepareCapacity checks that the recordings fit in the data directory, and prepares the memory.
func (r *localRun) prepareCapacity(filesystemType string) error {
	bytesPerSecond, dataBytes := r.estimateSizes()
	if r.archive != nil {
		dataBytes *= 1.5 // The bucket has a third copy.
	}
	if err := checkFreeSpace(r.options.DataDirectory, dataBytes); err != nil {
		return err
	}
	memoryBytes := bytesPerSecond * bufferedSeconds
	if filesystemType == "tmpfs" {
		memoryBytes += dataBytes
	}
	return r.prepareMemory(memoryBytes)
}

// prepareMemory captures the backlogs, and prefaults the spools and memoryBytes more.
func (r *run) prepareMemory(memoryBytes float64) error {
	if err := r.emulator.CaptureBacklogs(); err != nil {
		return err
	}
	bytesPerSecond, _ := r.estimateSizes()
	if err := r.emulator.ReserveSpoolMemory(int(bytesPerSecond * spooledSeconds)); err != nil {
		return err
	}
	hugepage.AdviseHeap(len(r.plan.Cameras) * heapBytesPerCamera)
	return prefaultMemory(memoryBytes)
}

func checkFreeSpace(directory string, requiredBytes float64) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return fmt.Errorf("read the free space of %q: %w", directory, err)
	}
	if freeBytes := float64(status.Bavail) * float64(status.Bsize); freeBytes < requiredBytes {
		return fmt.Errorf("the run records %.1f GB and the data directory %q has %.1f GB free", requiredBytes/1e9, directory, freeBytes/1e9)
	}
	return nil
}

// prefaultMemory touches and frees up to size bytes. A hypervisor maps a virtual machine's pages on
// their first use, at several times the cost of an ordinary page fault; a server that has been
// running for a while does not pay that. See journal/simulator.md.
func prefaultMemory(size float64) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return err
	}
	size = min(size, float64(*memory.MemAvailableBytes)*3/4)
	mapping, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("prefault %.0f bytes of memory: %w", size, err)
	}
	runOnChunks(mapping, func(chunk []byte) { clear(chunk) })
	// Munmap alone would free the pages on one core.
	runOnChunks(mapping, func(chunk []byte) { _ = unix.Madvise(chunk, unix.MADV_DONTNEED) })
	return errors.Join(unix.Munmap(mapping), os.WriteFile("/proc/self/clear_refs", []byte(resetPeakRSSCommand), 0))
}

func runOnChunks(mapping []byte, task func(chunk []byte)) {
	var group sync.WaitGroup
	for chunk := range slices.Chunk(mapping, (len(mapping)/runtime.GOMAXPROCS(0)/os.Getpagesize()+1)*os.Getpagesize()) {
		group.Go(func() { task(chunk) })
	}
	group.Wait()
}
