package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/wire"
)

// An agent raises the run of its details when its modems change.
func TestAgentDetailsOutlastAChangeOfModemsAndTheirCountersDoNot(t *testing.T) {
	usage, status := []wire.ModemUsage{{SentBytes: 5}}, CameraStatus{Run: 1}
	first, second := []wire.ModemStatus{{Name: "wwan0"}}, []wire.ModemStatus{{Name: "wwan1"}}
	status.observeAgent(1, wire.AgentStatus{Modems: first, Details: &wire.AgentDetails{Run: 2, Version: "1.2.3", Usage: usage}})
	status.observeAgent(2, wire.AgentStatus{Modems: first})
	require.Equal(t, &wire.AgentDetails{Run: 1, UsageRun: 2, Version: "1.2.3", Usage: usage}, status.Agent.Details)
	status.observeAgent(3, wire.AgentStatus{Modems: second})
	require.Equal(t, &wire.AgentDetails{Run: 1, UsageRun: 2, Version: "1.2.3"}, status.Agent.Details)
}
