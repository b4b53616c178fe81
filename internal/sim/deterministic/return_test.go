package deterministic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ownership/coordinator"
)

func TestCamerasReturnToARecoveredSubclusterOnce(t *testing.T) {
	s := newSimulation(newSiteConfig(0))
	s.claimCameras(600, time.Second)
	failed := s.nodes[4].info.Subcluster
	formerCount := s.countBySubcluster()[failed]
	restart := s.killNodes(s.listSubclusterNodes(s.nodes[4]), true)
	s.runFor(3 * time.Second)
	for _, current := range s.control.records {
		if current.Subcluster == failed { // The camera's agent sends to a node of another subcluster.
			s.nodes[0].process.outputs.HandleReport(coordinator.Report{Record: current, IsUnserved: true})
		}
	}
	s.runFor(3 * time.Second)
	require.Zero(t, s.countBySubcluster()[failed])

	restart()
	s.runFor(55 * time.Second)
	assert.Zero(t, s.countBySubcluster()[failed], "the subcluster may fail again")
	s.runFor(20 * time.Second)
	returnedCount := s.countBySubcluster()[failed]
	assert.InEpsilon(t, formerCount, returnedCount, 0.15)
	s.runFor(10 * time.Second)
	assert.EqualValues(t, formerCount+returnedCount, s.summary.Evacuations)
	require.NoError(t, s.findUnservedCamera())
	require.NoError(t, s.err)
}
