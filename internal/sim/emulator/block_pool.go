package emulator

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 32 << 10
	// mappingSize is large because mmap locks the address space of the whole process.
	mappingSize = 512 * blockSize
)

// blockPool is the memory of all spools. It lies outside the Go heap, where the garbage collector
// would let as much again accumulate as garbage. It is safe for concurrent use.
type blockPool struct {
	mutex          sync.Mutex
	free, mappings [][]byte
}

// addMapping requires the mutex.
func (p *blockPool) addMapping() error {
	mapping, err := unix.Mmap(-1, 0, mappingSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("allocate %d bytes for spools: %w", mappingSize, err)
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // It only saves page faults.
	p.mappings, p.free = append(p.mappings, mapping), slices.AppendSeq(p.free, slices.Chunk(mapping, blockSize))
	return nil
}

// reserve adds size bytes that cause no page faults later.
func (p *blockPool) reserve(size int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var group sync.WaitGroup
	defer group.Wait()
	for range size / mappingSize {
		if err := p.addMapping(); err != nil {
			return err
		}
		mapping := p.mappings[len(p.mappings)-1]
		group.Go(func() { clear(mapping) })
	}
	return nil
}

func (p *blockPool) allocateBlock() ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		if err := p.addMapping(); err != nil {
			return nil, err
		}
	}
	block := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return block, nil
}

func (p *blockPool) freeBlocks(blocks [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, blocks...)
}

// close releases the memory. No block may be in use any more.
func (p *blockPool) close() (err error) {
	for _, mapping := range p.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	p.free, p.mappings = nil, nil
	return err
}
