package source

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/agenttest"
	"example.com/fieldcam/internal/media"
)

// findPictureOffset returns the offset in clip of the tables that precede the picture with pictureIndex.
func findPictureOffset(clip []byte, pictureIndex int) int {
	packets := listVideoPackets(clip)
	starts := slices.DeleteFunc(slices.Clone(packets), func(index int) bool { return !(*tsPacket)(clip[index*tsPacketSize:]).startsPayloadUnit() })
	return (packets[slices.Index(packets, starts[pictureIndex])-1] + 1) * tsPacketSize
}

func TestSilenceOfAUDPSourceIsAPauseOnlyIfNothingShowsALoss(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-vf loop=29:10,setpts=N/25/TB -c:v libx264 -g 25 -sc_threshold 0 -bf 0")
	for name, test := range map[string]struct {
		resumed  datagram
		expected bool
	}{
		"the encoder pauses":            {datagram{data: clip[findPictureOffset(clip, 25):]}, false},
		"the encoder restarts":          {datagram{data: clip, followsLoss: true}, false},
		"the loss ends within a GOP":    {datagram{data: clip[findPictureOffset(clip, 230):]}, true},
		"the loss ends at a keyframe":   {datagram{data: clip[findPictureOffset(clip, 250):], followsLoss: true}, true},
		"only the counter shows a loss": {datagram{data: shiftVideoCounters(clip, 25, 250)}, true},
	} {
		var frames []*timedFrame
		s := newTestStream(&frames)
		s.isConnectionless = true
		demuxer := newTSDemuxer(s)
		require.NoError(t, demuxer.addDatagram(datagram{data: clip[:findPictureOffset(clip, 25)], arrived: new(media.Instant(time.Second))}))
		demuxer.flushTracks(false)
		s.endInput(t.Context(), errVideoTimeout)
		frames, test.resumed.arrived = nil, new(media.Instant(10*time.Second))
		require.NoError(t, demuxer.buildSuccessor().addDatagram(test.resumed))
		require.Equal(t, test.expected, frames[0].MayFollowLoss, name)
	}
}

// shiftVideoCounters returns clip from the picture with resumedIndex, whose counter skips one value after the picture before endIndex.
func shiftVideoCounters(clip []byte, endIndex, resumedIndex int) []byte {
	counter := len(listVideoPackets(clip[:findPictureOffset(clip, endIndex)]))
	resumed := bytes.Clone(clip[findPictureOffset(clip, resumedIndex):])
	for _, index := range listVideoPackets(resumed) {
		counter++
		resumed[index*tsPacketSize+3] = resumed[index*tsPacketSize+3]&^counterMask | byte(counter)&counterMask
	}
	return resumed
}

func TestTimeAfterAFailedConnectionIsNoPause(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-f lavfi -i sine=duration=0.4 -c:v libx264 -c:a aac")
	for cause, expected := range map[error]bool{io.EOF: false, errVideoTimeout: true} {
		var frames []*timedFrame
		s := newTestStream(&frames)
		for range 2 {
			frames = nil
			require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(clip), s))
			s.endInput(t.Context(), cause)
		}
		for _, frame := range frames[:len(frames)-1] {
			require.Equal(t, expected && frame.isFirst, frame.MayFollowLoss, "%v, %v", cause, frame.Track)
		}
	}
}

func TestCounterJumpAtAKeyframeOfAPipeIsNoPause(t *testing.T) {
	template := timedFrame{isPiped: true, Frame: Frame{Keyframe: true, FollowsLoss: true}}
	require.True(t, deliverFrames(t, template, 100, time.Minute, getNominalTime)[99].MayFollowLoss)
}

func TestClosedConnectionDoesNotHideMissedPictures(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264 -g 5 -sc_threshold 0 -bf 0")
	tables := clip[:listVideoPackets(clip)[0]*tsPacketSize]
	partialGOP := slices.Concat(tables, clip[findPictureOffset(clip, 1):findPictureOffset(clip, 5)])
	for name, test := range map[string]struct {
		firstError error
		// laterInputs each end with io.EOF.
		laterInputs [][]byte
		expected    bool
	}{
		"an empty connection after a close":   {io.EOF, [][]byte{tables, clip}, false},
		"an empty connection after a timeout": {errVideoTimeout, [][]byte{tables, clip}, true},
		"a connection without a keyframe":     {io.EOF, [][]byte{partialGOP, clip}, true},
		"a connection that starts in a GOP":   {io.EOF, [][]byte{slices.Concat(partialGOP, clip[findPictureOffset(clip, 5):])}, true},
	} {
		var frames []*timedFrame
		s := newTestStream(&frames)
		require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(clip), s))
		s.endInput(t.Context(), test.firstError)
		for _, data := range test.laterInputs {
			frames = nil
			require.NoError(t, readMPEGTS(t.Context(), bytes.NewReader(data), s), name)
			s.endInput(t.Context(), io.EOF)
		}
		require.Equal(t, test.expected, frames[0].MayFollowLoss, name)
	}
}

func TestUDPReaderKeepsItsCountersAcrossATimeout(t *testing.T) {
	t.Parallel()
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264 -g 3 -sc_threshold 0 -bf 0")
	for name, test := range map[string]struct {
		resumed  []byte
		expected bool
	}{"pause": {clip[findPictureOffset(clip, 3):], false}, "loss": {shiftVideoCounters(clip, 3, 6), true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*sourceTestTimeout)
			defer cancel()
			address := agenttest.AllocateAddress()
			sender, err := net.Dial("udp", address)
			require.NoError(t, err)
			defer sender.Close()
			inputs := [][]byte{clip[:findPictureOffset(clip, 3)], test.resumed}
			sendInputOnce := func(index int) {
				if inputs[index] != nil {
					_, err := sender.Write(inputs[index])
					require.NoError(t, err)
					inputs[index] = nil
				}
			}
			config := Config{Location: "udp://" + address, Logger: slog.New(slog.DiscardHandler)}
			config.Now = func() media.Instant { sendInputOnce(0); return 0 } // The reader first calls it after it has bound its socket.
			resolved, err := resolveLocation(config)
			require.NoError(t, err)
			var lossMarks []bool
			err = resolved.read(ctx, newStream(config, func(frame *timedFrame) {
				if frame == nil {
					sendInputOnce(1)
				} else if frame.isFirst {
					if lossMarks = append(lossMarks, frame.MayFollowLoss); len(lossMarks) == len(inputs) {
						cancel()
					}
				}
			}))
			require.ErrorIs(t, err, context.Canceled)
			require.Equal(t, []bool{false, test.expected}, lossMarks)
		})
	}
}
