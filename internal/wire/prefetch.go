package wire

const cacheLineSize = 64

// Prefetch loads datagram into the CPU cache. The misses of consecutive calls overlap, while those of a cipher or a
// system call follow one another. The result only keeps the compiler from removing the loads.
//
//go:noinline
func Prefetch(datagram []byte) (sum byte) {
	for offset := 0; offset < len(datagram); offset += cacheLineSize {
		sum += datagram[offset]
	}
	return sum
}
