package ingest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestOrphanedBacklogIsListedUntilItsOwnSpoolReports(t *testing.T) {
	reporter := CameraStatus{Camera: 1, AgentReportedAt: 20, Agent: wire.AgentStatus{
		Details: &wire.AgentDetails{OrphanedBacklogs: []wire.OrphanedBacklog{{Camera: 2, Bytes: 500, Spool: 7}}},
	}}
	for name, test := range map[string]struct {
		orphan        CameraStatus
		expectedBytes int64
	}{
		"earlier report":                {CameraStatus{Camera: 2, Spool: 7, AgentReportedAt: 10}, 500},
		"later report":                  {CameraStatus{Camera: 2, Spool: 7, AgentReportedAt: 30}, 0},
		"later report of another spool": {CameraStatus{Camera: 2, Spool: 8, AgentReportedAt: 30}, 500},
	} {
		statuses := mergeStatuses(40, map[media.CameraID]CameraStatus{}, []CameraStatus{reporter, test.orphan})
		assert.Equal(t, test.expectedBytes, statuses[2].OrphanedBytes, name)
	}
}

func TestNewNodeLearnsTheStatusesThatAPeerHasSaved(t *testing.T) {
	f, stateDirectory := newFixture(t), t.TempDir()
	data, err := cbor.Marshal(map[media.CameraID]CameraStatus{9: {Camera: 9, Connected: true, LastContact: 20}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(stateDirectory, statusFileName), data, 0o600))
	NewDirectory(f.services[ownerIndex], stateDirectory)
	directory := NewDirectory(f.services[edgeIndex], t.TempDir())
	require.Eventually(t, func() bool { return directory.Statuses(t.Context())[9].LastContact == 20 }, testTimeout, retryInterval)
	assert.False(t, directory.Statuses(t.Context())[9].Connected)
}

func TestSavedStatusesHoldNoExpiredPosition(t *testing.T) {
	f, stateDirectory := newFixture(t), t.TempDir()
	position := media.Position{Latitude: 1}
	directory := NewDirectory(f.services[ownerIndex], stateDirectory)
	directory.statuses.Store(&map[media.CameraID]CameraStatus{
		1: {Camera: 1, Position: position, PositionTime: 10, Agent: wire.AgentStatus{Fix: &wire.Fix{Time: 10}}},
		2: {Camera: 2, Position: position, PositionTime: 30},
	})
	require.NoError(t, directory.saveStatuses(t.Context(), func(_ media.CameraID, at media.Timestamp) bool { return at < 20 }))
	assert.Equal(t, map[media.CameraID]CameraStatus{1: {Camera: 1}, 2: {Camera: 2, Position: position, PositionTime: 30}},
		*NewDirectory(f.services[edgeIndex], stateDirectory).statuses.Load())
}
