//go:build race

package media

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLastReleaseOverwritesThePayload(t *testing.T) {
	for _, size := range []int{1, minReusedSize + 1, maxReusedSize + 1} {
		payload := make([]byte, size)
		NewBuffer(payload).Release()
		assert.False(t, slices.Contains(payload, 0), "payload of %d bytes", size)
	}
}
