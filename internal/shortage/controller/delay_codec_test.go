package controller

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

// buildFullReport is that of a node with 1,700 cameras while the cluster, a site, a link and five nodes are suspect.
func buildFullReport() *report {
	var samples delaySamples
	for index := range maxSampleCount {
		samples = append(samples, uint16(index*index%200))
	}
	full := &report{}
	for node := range NodeID(8) {
		full.Summaries = append(full.Summaries, summary{
			Scope: Scope{Kind: KindNode, Node: node}, load: load{TotalKbps: 900_000, CameraCount: 1700, CaptureKbps: 900_000},
			evidence: evidence{UplinkDelays: samples, FeedDelays: samples, ShardWaits: delaySamples{65535}, PathCount: 5000},
		})
	}
	return full
}

func TestReportKeepsItsDelays(t *testing.T) {
	message, err := cbor.Marshal(buildFullReport())
	require.NoError(t, err)
	decoded := &report{}
	require.NoError(t, cbor.Unmarshal(message, decoded))
	require.Equal(t, buildFullReport(), decoded)
}

func BenchmarkHandleFullReport(b *testing.B) {
	message, err := cbor.Marshal(buildFullReport())
	require.NoError(b, err)
	own := New(0, 1)
	for b.Loop() {
		require.NoError(b, own.HandleMessage(0, 2, message))
	}
	b.ReportMetric(float64(len(message)), "bytes")
}
