package wire

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestLargestStatusFitsOneDatagram(t *testing.T) {
	modem := ModemStatus{strings.Repeat("n", 32), "probing", math.MaxUint32, math.MaxUint32, math.MaxUint32, 0.123, TransportTLS}
	status := AgentStatus{
		SentAt:            math.MaxInt64,
		Modems:            slices.Repeat([]ModemStatus{modem}, MaxPaths),
		BitrateTargetKbps: math.MaxUint32,
		BacklogBytes:      1 << 40,
		BacklogFrames:     1 << 40,
		Pending:           slices.Repeat([]media.TimeRange{{Start: 1 << 62, End: math.MaxInt64}}, MaxRanges),
		SpoolFull:         true,
		LostFrames:        1 << 40,
		RefusedFrames:     1 << 40,
		CaptureAgeSeconds: math.MaxUint32,
		CaptureKbps:       math.MaxUint32,
		ShortOfCapacity:   true,
		LowRate:           true,
		RateLimitKbps:     math.MaxUint32,
		LowKbps:           math.MaxUint32,
		BacklogUrgent:     true,
		SpoolFreeMiB:      math.MaxUint32,
		Fix:               &Fix{Time: 1 << 62, Position: media.Position{}.Append(nil)},
		Details: &AgentDetails{
			Version:        strings.Repeat("v", 32),
			SourceError:    strings.Repeat("é", 2000),
			LowSourceError: strings.Repeat("é", 2000),
			Run:            math.MaxUint64,
			Usage:          slices.Repeat([]ModemUsage{{SentBytes: 1 << 40, ReceivedBytes: 1 << 40}}, MaxPaths),
		},
	}
	require.LessOrEqual(t, len(status.Encode()), MaxStatusSize)
	parsed, err := ParseAgentStatus(status.Encode())
	require.NoError(t, err)
	require.NotEmpty(t, parsed.Details.SourceError)
	parsed.Details.SourceError, parsed.Details.LowSourceError = status.Details.SourceError, status.Details.LowSourceError
	require.Equal(t, status, parsed)
}

func TestNewestSharedFormatIsSelected(t *testing.T) {
	for offered, expected := range map[uint8]uint8{MinFormat: MinFormat, LatestFormat + 1: LatestFormat} {
		format, ok := Hello{Format: offered}.SelectFormat()
		require.True(t, ok)
		require.Equal(t, expected, format)
	}
	for _, hello := range []Hello{{}, {Format: LatestFormat + 2, MinFormat: LatestFormat + 1}} {
		_, ok := hello.SelectFormat()
		require.False(t, ok)
	}
}
