package bucket

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// ChunkSize is the unit in which Put allocates memory. It divides PartSize.
const ChunkSize = 64 << 10

// chunkPool allocates memory outside the Go heap, where the collector would let twice its size in garbage accumulate.
// It keeps returned chunks until it has no user.
type chunkPool struct {
	mutex      sync.Mutex
	userCount  int
	freeChunks [][]byte
}

func (p *chunkPool) addUser() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.userCount++
}

func (p *chunkPool) removeUser() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.userCount--; p.userCount == 0 {
		for _, chunk := range p.freeChunks {
			_ = unix.Munmap(chunk) // It fails only for an invalid range.
		}
		p.freeChunks = nil
	}
}

func (p *chunkPool) takeChunk() (chunk []byte, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.freeChunks) - 1; last >= 0 {
		chunk, p.freeChunks = p.freeChunks[last], p.freeChunks[:last]
	} else if chunk, err = unix.Mmap(-1, 0, ChunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, fmt.Errorf("allocate %d bytes for an upload: %w", ChunkSize, err)
	}
	return chunk, nil
}

func (p *chunkPool) returnChunks(chunks [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeChunks = append(p.freeChunks, chunks...)
}
