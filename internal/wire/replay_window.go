package wire

const replayWindowSize = 512

// replayWindow remembers which of the newest replayWindowSize packet numbers were accepted.
type replayWindow struct {
	// next is one more than the highest accepted number.
	next uint64
	bits [replayWindowSize / 64]uint64
}

// accept records number, and reports false if it was seen before or is older than the window.
func (w *replayWindow) accept(packetNumber PacketNumber) bool {
	number := uint64(packetNumber)
	if number+replayWindowSize < w.next {
		return false
	}
	if number >= w.next+replayWindowSize {
		*w = replayWindow{next: number}
	}
	for ; w.next <= number; w.next++ {
		word, mask := w.locateBit(w.next)
		*word &^= mask
	}
	word, mask := w.locateBit(number)
	isNew := *word&mask == 0
	*word |= mask
	return isNew
}

func (w *replayWindow) locateBit(number uint64) (word *uint64, mask uint64) {
	return &w.bits[number%replayWindowSize/64], 1 << (number % 64)
}
