package spool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedUsageCoversEverySpoolOfTheBudget(t *testing.T) {
	const limit = testDiskSize / 2
	budget := NewBudget(limit)
	fixtures := openOnSharedDisk(t, func() *Budget { return budget })
	fixtures[1].appendFrames(50)
	fixtures[2].appendFrames(20)
	pendingBytes, freeBytes := fixtures[0].SumSharedUsage()
	require.Positive(t, pendingBytes)
	require.Equal(t, fixtures[1].Status().PendingBytes+fixtures[2].Status().PendingBytes, pendingBytes)
	require.Equal(t, limit-sumDiskBytes(fixtures), freeBytes)
}
