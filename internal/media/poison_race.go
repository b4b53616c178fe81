//go:build race

package media

import "bytes"

var poison = bytes.Repeat([]byte{0xdb}, maxReusedSize)

// poisonBytes overwrites released memory. A holder that did not call RetainPayload then gets a race report or a
// wrong payload on every read, and not only after a reuse.
func poisonBytes(data []byte) { copy(data, poison) }
