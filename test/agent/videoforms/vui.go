package videoforms

import (
	"bytes"
	"errors"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// removeVUI cuts the VUI, which x264 always writes, from every SPS of a transport stream. Zero bytes,
// which may follow any NAL unit, keep the packets' sizes.
func removeVUI(clip []byte) ([]byte, error) {
	start := bytes.Index(clip, []byte{0, 0, 1, 0x67})
	if start < 0 {
		return nil, errors.New("remove VUI: the clip has no SPS")
	}
	original, _, _ := bytes.Cut(clip[start+3:], []byte{0, 0, 0, 1})
	// vui_parameters_present_flag is the last bit whose clearing gives an SPS with no VUI.
	for position := len(original)*8 - 2; position > 0; position-- {
		cut := make([]byte, len(original))
		copy(cut, original[:position/8+1])
		cut[position/8] &^= 0xff >> (position % 8)
		cut[(position+1)/8] |= 0x80 >> ((position + 1) % 8) // rbsp_stop_one_bit
		var parsed codec.SPS
		if parsed.Unmarshal(cut) == nil && parsed.VUI == nil {
			return bytes.ReplaceAll(clip, original, cut), nil
		}
	}
	return nil, errors.New("remove VUI: the SPS cannot be parsed")
}
