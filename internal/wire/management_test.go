package wire

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listLargestManagementMessages() [][]byte {
	topic := TopicReport{Revision: math.MaxUint64, Data: make([]byte, MaxReportSize)}
	return [][]byte{
		Read{ID: math.MaxUint64, Name: strings.Repeat("n", MaxNameSize), Argument: make([]byte, MaxArgumentSize), Offset: math.MaxInt64, Mask: math.MaxUint16}.Encode(),
		Chunk{ID: math.MaxUint64, Offset: math.MaxInt64, Size: math.MaxInt64, Version: math.MaxUint64, Data: make([]byte, ChunkSize), SentMicros: math.MaxInt64}.Encode(),
		NewFailedChunk(math.MaxUint64, errors.New(strings.Repeat("e", 2*ChunkSize))).Encode(),
		Offer{Revisions: [TopicCount]uint64{math.MaxUint64, math.MaxUint64}, ReportNumber: math.MaxUint32}.Encode(),
		Report{Number: math.MaxUint32, Topics: [TopicCount]TopicReport{topic, topic}}.Encode(),
	}
}

func TestManagementMessagesFitOneDatagramAndResembleNoOther(t *testing.T) {
	for _, message := range listLargestManagementMessages() {
		require.LessOrEqual(t, len(message), MaxStatusSize)
		require.True(t, IsManagementMessage(message))
		require.False(t, IsTalkMessage(message))
		_, err := ParseNotice(message)
		require.Error(t, err)
	}
}

func FuzzManagementMessages(f *testing.F) {
	for _, message := range listLargestManagementMessages() {
		f.Add(message, int64(math.MaxInt64))
	}
	f.Add(Read{Offset: 10, Mask: 0b101}.Encode(), int64(3000))
	f.Fuzz(func(t *testing.T, message []byte, size int64) {
		if read, isRead := ParseRead(message); isRead {
			for _, offset := range read.ListOffsets(size) {
				require.True(t, offset == read.Offset || offset > read.Offset && offset < size, "offset %d", offset)
			}
		}
		if chunk, isChunk := ParseChunk(message); isChunk {
			require.LessOrEqual(t, len(chunk.Encode()), MaxStatusSize)
		}
		if offer, isOffer := ParseOffer(message); isOffer {
			reparsed, _ := ParseOffer(offer.Encode())
			require.Equal(t, offer, reparsed)
		}
		if report, isReport := ParseReport(message); isReport {
			require.LessOrEqual(t, len(report.Encode()), MaxStatusSize)
		}
		_, _ = ParsePreparedKey(message)
	})
}
