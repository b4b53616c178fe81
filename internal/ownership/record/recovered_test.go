package record

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestRecoveredRecordSkipsTheEpochsOfTheLostRecord(t *testing.T) {
	require.Equal(t, media.Epoch(50_001+restoreEpochMargin+360), NewRecovered(1, wire.PublicKey{9}, 50_000, time.Hour).Epoch)
}

func TestReturningDiskUndoesNoRotationOrRevocationOfARecoveredRecord(t *testing.T) {
	for _, edit := range []Edit{RotateKey(20, wire.PublicKey{2}), Revoke(20)} {
		for generation := range uint32(5) {
			lost := &Record{Revision: 70, Configuration: Configuration{Epoch: 90_000}, PublicKey: wire.PublicKey{1}, KeyGeneration: generation + 1, EnrolledSpool: 1}
			recovered := NewRecovered(1, wire.PublicKey{9}, 0, 0)
			recovered.Revision = 1<<control.LineageShift + 5
			_, err := edit(recovered)
			require.NoError(t, err)
			merged := mergeRecords(t, recovered, lost)
			require.True(t, merged.Revoked || merged.PublicKey == recovered.PublicKey)
			require.Equal(t, recovered.Revoked, merged.Revoked)
			require.Greater(t, merged.Epoch, lost.Epoch)
		}
	}
}
