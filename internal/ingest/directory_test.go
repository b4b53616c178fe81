package ingest

import (
	"testing"

	"github.com/stretchr/testify/assert"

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
