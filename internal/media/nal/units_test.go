package nal

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSplitAnnexBRemovesStartCodesAndPadding(t *testing.T) {
	assert.Equal(t, [][]byte{{0x09, 0xf0}, {0x65, 0x88}}, SplitAnnexB([]byte{7, 0, 0, 0, 1, 0x09, 0xf0, 0, 0, 1, 0, 0, 0, 1, 0x65, 0x88, 0, 0}))
}

func FuzzSplitLengthPrefixed(f *testing.F) {
	f.Add(JoinLengthPrefixed([][]byte{{0x67, 66, 0, 30, 0x80}, {0x65, 0x88}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if units, err := SplitLengthPrefixed(data, LengthSize); err == nil {
			require.LessOrEqual(t, len(JoinLengthPrefixed(units)), len(data))
		}
	})
}
