package source

import (
	"slices"

	"example.com/fieldcam/internal/media/nal"
)

const (
	// flvMultitrack is the packet type of a video tag that names its tracks.
	flvMultitrack = 6
	// The layouts of such a tag.
	flvOneTrack, flvManyTracks = 0, 1
)

// extractDefaultTrack returns track 0 of a multitrack video tag of Enhanced RTMP as a tag of its own, or nil if tag lacks it.
//
//	| 1, frame type, flvMultitrack | flvOneTrack, packet type  | FourCC | track | data |
//	| 1, frame type, flvMultitrack | flvManyTracks, packet type | FourCC |, then for each track | track | size (3) | data |
//	| 1, frame type, flvMultitrack | 2, packet type |, then for each track | FourCC | track | size (3) | data |
func extractDefaultTrack(tag []byte) []byte {
	const fourCCSize = 4
	r := nal.BitReader{Data: tag}
	readBytes := func(size int) []byte {
		if r.SkipToByte(size); r.Err != nil {
			return nil
		}
		return tag[r.Position/8-size : r.Position/8]
	}
	flags, layout, packetType := r.ReadBits(8), r.ReadBits(4), r.ReadBits(4)
	var fourCC []byte
	for r.Err == nil {
		if fourCC == nil || layout != flvManyTracks {
			fourCC = readBytes(fourCCSize)
		}
		track := r.ReadBits(8)
		size := len(tag) - r.Position/8
		if layout != flvOneTrack {
			size = int(r.ReadBits(24))
		}
		if data := readBytes(size); track == 0 && r.Err == nil {
			return slices.Concat([]byte{byte(flags&0xf0 | packetType)}, fourCC, data)
		}
	}
	return nil
}
