package protocol

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestLargestFrameSurvivesRoundTrip(t *testing.T) {
	expected := Frame{
		Frame:        media.Frame{Camera: 4, Sequence: 1 << 60, Flags: media.FlagKeyframe, Payload: make([]byte, media.MaxPayloadSize)},
		Subscription: 2, Epoch: 3, Gap: media.SequenceRange{Start: 5, End: 1 << 60}, EarliestCapture: -7,
	}
	var actual Frame
	err := ReadRecords(bytes.NewReader(append(expected.AppendPrefix(nil), expected.Payload...)), func(_ RecordType, body []byte) (err error) {
		actual, err = ParseFrame(bytes.Clone(body))
		return err
	})
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, expected, actual)
}

func TestOversizedRecordIsRefused(t *testing.T) {
	record := AppendRecord(nil, RecordFrame, make([]byte, FramePrefixSize+media.MaxPayloadSize))
	require.ErrorIs(t, ReadRecords(bytes.NewReader(record), func(RecordType, []byte) error { return nil }), bufio.ErrTooLong)
}

func FuzzReadRecords(f *testing.F) {
	f.Add(AppendRecord((&Frame{Subscription: 1}).AppendPrefix(nil), RecordNotice, []byte(`{"type":"redirect"}`)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		require.Error(t, ReadRecords(iotest.OneByteReader(bytes.NewReader(data)), func(recordType RecordType, body []byte) error {
			encoded = AppendRecord(encoded, recordType, body)
			if frame, err := ParseFrame(body); err == nil {
				require.True(t, bytes.HasPrefix(body, frame.AppendPrefix(nil)[recordHeaderSize:]))
			}
			return nil
		}))
		require.True(t, bytes.HasPrefix(data, encoded))
	})
}
