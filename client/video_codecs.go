package client

import (
	"strings"
)

// ReasonUnsupportedCodec is the ReplayGap.Reason of recorded video whose codec Config.VideoCodecs lacks.
const ReasonUnsupportedCodec = "unsupported_codec"

// listVideoCodecs returns the names of Config.VideoCodecs.
func (c *Client) listVideoCodecs() (names []string) {
	for _, codec := range c.config.VideoCodecs {
		names = append(names, codec.String())
	}
	return names
}

// formatReplayType returns the Accept header of a replay.
func (c *Client) formatReplayType() string {
	return "application/vnd.fieldcam.replay.v1; codecs=" + strings.Join(append([]string{CodecH264.String()}, c.listVideoCodecs()...), "+")
}
