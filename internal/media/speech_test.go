package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseSpeechRecord(f *testing.F) {
	f.Add(SpeechRecord{Talk: 7, Speaker: "ana", Packets: []SpeechPacket{{Data: []byte{0xf8, 1}}, {OffsetMs: 20, Data: []byte{0x08}}}}.Append(nil))
	f.Add(Marker{Kind: MarkerAlert, Text: "Officer needs help"}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		record, err := ParseSpeechRecord(payload)
		if err != nil {
			return
		}
		require.Equal(t, payload, record.Append(nil))
		_, markerError := ParseMarker(payload)
		_, lossError := ParseLoss(payload)
		_, pauseError := ParsePause(payload)
		require.True(t, markerError != nil && lossError != nil && pauseError != nil, "the record is also another event")
	})
}
