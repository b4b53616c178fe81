//go:build race

package media

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLastReleaseOverwritesThePayload(t *testing.T) {
	payload := make([]byte, 1000)
	NewBuffer(payload).Release()
	assert.NotContains(t, payload, byte(0))
}
