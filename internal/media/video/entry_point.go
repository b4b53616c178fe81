package video

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
	"example.com/fieldcam/internal/media/h265"
	"example.com/fieldcam/internal/media/nal"
)

// ParseEntryPoint describes a keyframe.
func ParseEntryPoint(keyframe *media.Frame) nal.EntryPoint {
	return GetSyntax(keyframe.VideoCodec()).ParseEntryPoint(nal.SplitPayload(keyframe.Payload))
}

// RefersBeforeKeyframe reports whether frame, of the GOP of keyframe, is a leading picture that refers to the GOP before,
// and so cannot be decoded if decoding starts at keyframe. H.265 marks such a picture. In H.264 it is any that is decoded
// after the keyframe of an open GOP and shown before it.
func RefersBeforeKeyframe(frame, keyframe *media.Frame) bool {
	if frame.VideoCodec() == media.CodecH265 {
		return h265.IsSkippedLeadingPicture(frame.Payload)
	}
	return frame.CaptureTime > keyframe.CaptureTime &&
		frame.CaptureTime.Add(frame.PresentationOffset) < keyframe.CaptureTime.Add(keyframe.PresentationOffset) && ParseEntryPoint(keyframe).IsOpen
}

// IsDecodableLeadingPicture reports whether frame is marked as shown before its keyframe and as needing nothing before that.
func IsDecodableLeadingPicture(frame *media.Frame) bool {
	return frame.VideoCodec() == media.CodecH265 && h265.IsDecodableLeadingPicture(frame.Payload)
}

// BuildRestartPayload returns a payload for keyframe that a decoder accepts after pictures that the keyframe does not follow.
func BuildRestartPayload(keyframe *media.Frame) []byte {
	if keyframe.VideoCodec() == media.CodecH265 {
		return h265.ConvertToBrokenLink(keyframe.Payload)
	}
	return keyframe.Payload
}

// RefreshTracker is an h264.RefreshTracker for any codec. An H.265 keyframe is always complete.
type RefreshTracker struct{ tracker h264.RefreshTracker }

// AddPicture takes the next frame in decoding order, and reports whether the refresh is complete.
func (t *RefreshTracker) AddPicture(frame *media.Frame) (isComplete bool) {
	return frame.VideoCodec() != media.CodecH264 || t.tracker.AddPicture(frame.Payload)
}

// BuildPrimer returns what to decode before frames, which start with an open keyframe and have no picture that refers before it.
// needsNewDecoder is set if they cannot follow unrelated pictures unchanged. H.265 needs no primer, but a decoder derives the
// presentation order of such a keyframe from the pictures before it.
func BuildPrimer(frames []media.Frame) (primer h264.Primer, needsNewDecoder bool) {
	if frames[0].VideoCodec() != media.CodecH264 {
		return h264.Primer{}, true
	}
	payloads := make([][]byte, len(frames))
	for index := range frames {
		payloads[index] = frames[index].Payload
	}
	primer = h264.BuildPrimer(payloads)
	return primer, len(primer.Payloads) > 0
}
