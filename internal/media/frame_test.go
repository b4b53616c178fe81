package media

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var sampleFrame = Frame{
	Camera: 214, Track: TrackVideo, Flags: FlagKeyframe, Sequence: NewSequence(NewIncarnation(7, 3), 99), Run: 1 << 63,
	CaptureTime: 1_800_000_000_000_001, TimeUncertainty: 40 * time.Millisecond, PresentationOffset: -33 * time.Millisecond,
	Payload: []byte("payload"),
}

func TestFrameRoundTrip(t *testing.T) {
	encoded := sampleFrame.Append(nil)
	require.Len(t, encoded, sampleFrame.EncodedSize())
	frame, rest, err := ParseFrame(append(encoded, 9))
	require.NoError(t, err)
	require.Equal(t, sampleFrame, frame)
	require.Equal(t, []byte{9}, rest)
	require.Equal(t, Epoch(7), frame.Sequence.Incarnation().Epoch())
	require.Equal(t, uint32(99), frame.Sequence.Counter())
}

func TestTruncatedFrameIsRefused(t *testing.T) {
	encoded := sampleFrame.Append(nil)
	for size := range encoded {
		_, _, err := ParseFrame(encoded[:size])
		require.Error(t, err, "size %d", size)
	}
}

func TestTimestampIsRFC3339InJSON(t *testing.T) {
	var timestamp Timestamp
	require.NoError(t, json.Unmarshal([]byte(`"2027-01-15T03:00:00.000001-05:00"`), &timestamp))
	encoded, err := json.Marshal(timestamp)
	require.NoError(t, err)
	require.Equal(t, `"2027-01-15T08:00:00.000001Z"`, string(encoded))
}

func FuzzParseFrame(f *testing.F) {
	f.Add(sampleFrame.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, rest, err := ParseFrame(data); err == nil {
			require.Equal(t, data, append(frame.Append(nil), rest...))
		}
	})
}

func FuzzParsePosition(f *testing.F) {
	f.Add(Position{Latitude: -33.8688197, Longitude: 151.2092955, Speed: 27.78, Heading: 359.99}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if position, err := ParsePosition(data); err == nil {
			require.Equal(t, data, position.Append(nil))
		}
	})
}
