package source

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkReadCodec reads 300 pictures of 720p at 1.5 Mbit/s.
func BenchmarkReadCodec(b *testing.B) {
	for name, encoder := range map[string]string{"h264": "libx264", "h265": "libx265 -x265-params log-level=none"} {
		_, clip := encodeClip(b, "clip.ts", "-vf scale=1280:720,loop=29:10,setpts=N/25/TB,noise=alls=10:allf=t -preset ultrafast -g 60 -b:v 1500k -c:v "+encoder)
		for transport, isUnnumbered := range map[string]bool{"pipe": false, "udp": true} {
			b.Run(name+"/"+transport, func(b *testing.B) {
				b.SetBytes(int64(len(clip)))
				for b.Loop() {
					var frames []*timedFrame
					demuxer := newTSDemuxer(newTestStream(&frames))
					for rest := bytes.NewBuffer(clip); rest.Len() > 0; {
						if err := demuxer.addDatagram(datagram{data: rest.Next(7 * tsPacketSize), isUnnumbered: isUnnumbered}); err != nil {
							b.Fatal(err)
						}
					}
					require.Len(b, frames, 299)
				}
			})
		}
	}
}
