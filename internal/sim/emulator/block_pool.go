package emulator

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockSize   = 32 << 10
	mappingSize = 32 * blockSize
)

// blockPool is the memory of all spools. It lies outside the Go heap, where the garbage collector
// would let as much again accumulate as garbage. It is safe for concurrent use.
type blockPool struct {
	mutex          sync.Mutex
	free, mappings [][]byte
}

// addMapping adds free blocks. MAP_POPULATE saves a page fault for each page.
func (p *blockPool) addMapping() error {
	mapping, err := unix.Mmap(-1, 0, mappingSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return fmt.Errorf("allocate %d bytes for spools: %w", mappingSize, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mappings, p.free = append(p.mappings, mapping), slices.AppendSeq(p.free, slices.Chunk(mapping, blockSize))
	return nil
}

func (p *blockPool) allocateBlock() ([]byte, error) {
	for {
		if block := p.takeFreeBlock(); block != nil {
			return block, nil
		}
		if err := p.addMapping(); err != nil {
			return nil, err
		}
	}
}

func (p *blockPool) takeFreeBlock() (block []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		block, p.free = p.free[last], p.free[:last]
	}
	return block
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
