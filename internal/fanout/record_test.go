package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func FuzzParseRecord(f *testing.F) {
	frame := media.Frame{Camera: 1, Sequence: 9, Payload: []byte("payload")}
	f.Add(frame.Append((&record{recordType: recordFrame, camera: 1, route: route{epoch: 2}, after: media.SeriesSequences{8, 9}, earliestCapture: -5}).appendHeader(nil)))
	f.Add((&record{recordType: recordSubscribe, subscriptionID: 3}).appendHeader(nil))
	f.Add((&record{recordType: recordRoute, route: route{4, 1, 2, 3}}).appendHeader(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, rest, err := parseRecord(data)
		if err != nil {
			return
		}
		encoded := parsed.appendHeader(nil)
		if parsed.recordType == recordFrame {
			encoded = parsed.frame.Append(encoded)
		}
		require.Equal(t, data, append(encoded, rest...))
	})
}
