package media

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequenceSetMatchesBitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawRange := func() SequenceRange {
		start := Sequence(random.IntN(50))
		return SequenceRange{start, start + Sequence(random.IntN(10))}
	}
	var set SequenceSet
	var expected, actual [60]bool
	for range 2000 {
		changed, queried, isAdded := drawRange(), drawRange(), random.IntN(2) == 0
		if isAdded {
			set.Add(changed)
		} else {
			set.Remove(changed)
		}
		var expectedCount uint64
		for sequence := range Sequence(len(expected)) {
			if changed.Contains(sequence) {
				expected[sequence] = isAdded
			}
			if expected[sequence] && queried.Contains(sequence) {
				expectedCount++
			}
			actual[sequence] = set.Contains(sequence)
		}
		require.Equal(t, expected, actual)
		require.Equal(t, expectedCount, set.Intersect(queried).Count())
		for index, member := range set {
			require.NotZero(t, member.Len())
			require.True(t, index == 0 || set[index-1].End < member.Start, "ranges touch in %v", set)
		}
	}
}
