package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestConnectedCameraWithoutRecentVideoTellsItsLinkFromItsSource(t *testing.T) {
	now := media.NewTimestamp(time.Now())
	newBacklog := func(startAge, endAge time.Duration) []media.TimeRange {
		return []media.TimeRange{{Start: now.Add(-startAge), End: now.Add(-endAge)}}
	}
	for name, test := range map[string]struct {
		agent    wire.AgentStatus
		expected client.CameraState
	}{
		"capturing":                    {wire.AgentStatus{Details: &wire.AgentDetails{}}, client.CameraWeakLink},
		"rate limit":                   {wire.AgentStatus{Details: &wire.AgentDetails{}, RateLimitKbps: 50}, client.CameraRateLimited},
		"silent source":                {wire.AgentStatus{Details: &wire.AgentDetails{}, CaptureAgeSeconds: 4}, client.CameraNoVideo},
		"source error":                 {wire.AgentStatus{Details: &wire.AgentDetails{SourceError: "H.265"}}, client.CameraNoVideo},
		"older agent, growing backlog": {wire.AgentStatus{Pending: newBacklog(time.Minute, 0)}, client.CameraWeakLink},
		"older agent, old backlog":     {wire.AgentStatus{Pending: newBacklog(time.Hour, time.Minute)}, client.CameraNoVideo},
		"older agent, positions only":  {wire.AgentStatus{Pending: newBacklog(time.Second, 0)}, client.CameraNoVideo},
	} {
		status := ingest.CameraStatus{LastContact: now, LastVideo: now.Add(-time.Minute), Agent: test.agent, AgentReportedAt: now}
		assert.Equal(t, test.expected, classifyConnected(status), name)
	}
}
