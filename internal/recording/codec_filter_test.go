package recording

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

func TestReplayHasGapsInPlaceOfVideoThatTheClientCannotDecode(t *testing.T) {
	getTime := func(seconds int) media.Timestamp { return media.Timestamp(0).Add(time.Duration(seconds) * time.Second) }
	items := func(yield func(Item, error) bool) {
		for seconds := 1; seconds < 200; seconds++ {
			item := Item{Frame: media.Frame{CaptureTime: getTime(seconds), Flags: media.FlagH265}}
			switch seconds {
			case 100, 101:
				item.Frame.Flags = 0
			case 150:
				item = Item{Gap: &footage.Interval{TimeRange: media.TimeRange{Start: getTime(150), End: getTime(151)}, State: footage.StateLost}}
			}
			if !yield(item, nil) {
				return
			}
		}
	}
	describeReplay := func(codecs media.VideoCodecSet) (descriptions []string) {
		for item, err := range WithholdVideo(items, codecs, media.TimeRange{Start: getTime(5), End: getTime(200)}) {
			require.NoError(t, err)
			if item.Gap == nil {
				descriptions = append(descriptions, item.Frame.VideoCodec().String())
			} else {
				descriptions = append(descriptions, fmt.Sprint(item.Gap.State, " ", item.Gap.Start.Sub(0), "-", item.Gap.End.Sub(0)))
			}
		}
		return descriptions
	}
	require.Equal(t, []string{
		"unsupported_codec 5s-1m1s", "unsupported_codec 1m1s-1m40s", "h264", "h264",
		"unsupported_codec 1m42s-2m30s", "lost 2m30s-2m31s", "unsupported_codec 2m31s-3m20s",
	}, describeReplay(0))
	require.Len(t, describeReplay(media.AllVideoCodecs), 199)
}
