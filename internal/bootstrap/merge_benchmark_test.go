package bootstrap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// BenchmarkMergeState is the work of one data directory, whose facts another has already brought.
func BenchmarkMergeState(b *testing.B) {
	for _, cameraCount := range []int{100, 20_000} {
		b.Run(fmt.Sprint(cameraCount, " cameras"), func(b *testing.B) {
			original := history{controltest.NewStore(), b, 1}
			for id := range media.CameraID(cameraCount) {
				camera := control.Codec[fleet.Camera]{Version: 1}.Encode(fleet.Camera{ID: id + 1, Name: fmt.Sprint("Unit ", id), Group: "patrol", CreatedAt: 1})
				original.commitOps(control.Put(fmt.Sprint(fleet.CameraKeyPrefix, id+1), camera), record.NewSwapOp(record.New(id+1, wire.PublicKey{1})))
			}
			snapshot := original.takeSnapshot()
			restored := restoreHistory(b, snapshot, 2, true)
			for b.Loop() {
				require.NoError(b, RestoreRules.MergeState(b.Context(), restored, snapshot))
			}
		})
	}
}
