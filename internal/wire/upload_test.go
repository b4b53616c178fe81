package wire

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestLargestDirectiveFitsOneDatagram(t *testing.T) {
	notice := Notice{StatusSentAt: math.MaxInt64, ClusterTime: math.MaxInt64, Epoch: 1 << 21, Upload: &UploadDirective{
		Policy:   UploadPolicy{IsOnDemand: true, UploadWithin: math.MaxInt64, ModemBudgetBytes: math.MaxInt64},
		Requests: slices.Repeat([]FootageRequest{{ID: math.MaxUint32, Start: 1 << 62, End: math.MaxInt64}}, MaxRequests),
		Checksum: math.MaxUint32,
	}}
	require.Less(t, len(notice.Encode()), MaxStatusSize*2/3, "there is room for addresses")
	parsed, err := ParseNotice(notice.Encode())
	require.NoError(t, err)
	require.Equal(t, notice, parsed)
}

func TestOversizedStatusKeepsItsFirstRequestAndCoversItsPendingTimes(t *testing.T) {
	status := AgentStatus{
		Modems:  slices.Repeat([]ModemStatus{{Name: strings.Repeat("n", 32), State: "standby", RateKbps: 1 << 20, EstimateKbps: 1 << 20, RTTMs: 1 << 20, Loss: 0.1}}, MaxPaths),
		Details: &AgentDetails{Version: strings.Repeat("v", 32), Usage: slices.Repeat([]ModemUsage{{SentBytes: 1 << 40, ReceivedBytes: 1 << 40}}, MaxPaths)},
		Upload: &UploadStatus{
			Requests: slices.Repeat([]RequestProgress{{ID: 1 << 31, State: RequestUploading, RemainingKiB: 1 << 30, TotalKiB: 1 << 30}}, MaxRequests),
			Budgets:  slices.Repeat([]ModemBudget{{UsedBytes: 1 << 40, LimitBytes: 1 << 40}}, MaxPaths),
		},
		Fix: &Fix{Time: 1 << 62, Position: media.Position{}.Append(nil)}, BacklogBytes: 1 << 40, BacklogFrames: 1 << 40, SentAt: math.MaxInt64,
	}
	for index := range media.Timestamp(MaxRanges) {
		status.Pending = append(status.Pending, media.TimeRange{Start: 1<<62 + 10*index, End: 1<<62 + 10*index + 5})
	}
	require.LessOrEqual(t, len(status.Encode()), MaxStatusSize)
	parsed, err := ParseAgentStatus(status.Encode())
	require.NoError(t, err)
	require.NotEmpty(t, parsed.Upload.Requests)
	require.Len(t, status.Upload.Requests, MaxRequests, "Encode changes no shared list")
	for _, pending := range status.Pending {
		require.True(t, slices.ContainsFunc(parsed.Pending, func(sent media.TimeRange) bool { return sent.Start <= pending.Start && pending.End <= sent.End }))
	}
}

func TestBudgetsThatDoNotMatchTheModemsAreIgnored(t *testing.T) {
	parsed, err := ParseAgentStatus(AgentStatus{Upload: &UploadStatus{Budgets: make([]ModemBudget, 2)}}.Encode())
	require.NoError(t, err)
	require.Nil(t, parsed.Upload.Budgets)
}

func FuzzHeartbeat(f *testing.F) {
	f.Add(Heartbeat{}.Append(nil))
	f.Add(Heartbeat{Fix{Time: 7, Position: media.Position{Latitude: 39}.Append(nil)}}.Append(nil))
	f.Add(AgentStatus{}.Encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		heartbeat, isHeartbeat := ParseHeartbeat(message)
		if !isHeartbeat {
			return
		}
		_, err := ParseAgentStatus(message)
		require.Error(t, err, "no message is both")
		if heartbeat.Fix.Position != nil {
			require.Equal(t, message, heartbeat.Append(nil))
		}
	})
}
