package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
	"example.com/fieldcam/internal/wire"
)

type limitedFleet struct{ Directory }

func (limitedFleet) Statuses(context.Context) map[media.CameraID]ingest.CameraStatus {
	return map[media.CameraID]ingest.CameraStatus{
		1: {Connected: true, Agent: wire.AgentStatus{CaptureKbps: 1500, SpoolFreeMiB: 10}},
		2: {Connected: true, Agent: wire.AgentStatus{CaptureKbps: 1500, SpoolFreeMiB: 2048, RateLimitKbps: 32}},
		3: {Connected: true, Agent: wire.AgentStatus{CaptureKbps: 1500, RateLimitKbps: 32}},
	}
}

func TestShortageAlarmNamesLastingBottlenecksAndTheSpoolTime(t *testing.T) {
	server := &Server{Config: Config{Directory: limitedFleet{}, ListShortages: func() []controller.Shortage {
		return []controller.Shortage{
			{IsInCluster: true, Duration: time.Minute},
			{Scope: controller.Scope{Kind: controller.KindCarrier}, Duration: time.Second},
			{Scope: controller.Scope{Kind: controller.KindCell}, Position: media.Position{Latitude: 40, Longitude: -100}, Duration: time.Minute},
		}
	}}}
	require.Equal(t, "Capacity is short: the CPUs or network ports of all nodes; a crowded cell. "+
		"Unwatched cameras upload slowly. Their spools last at least 3 h.", server.listShortageAlarms(viewer)[0].Message)
	require.Contains(t, server.listShortageAlarms(administrator)[0].Message, "the cell near 40.00, -100.00")
}
