package whep

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

// offeredCodecs has the codecs that a player receives, by "video" and "audio", in its order of preference.
type offeredCodecs map[string][]webrtc.RTPCodecParameters

// listOfferedCodecs checks that offer receives one video track and at most one audio track.
func listOfferedCodecs(offer *sdp.SessionDescription) (offeredCodecs, error) {
	offered, isSeen := offeredCodecs{}, map[string]bool{}
	for _, section := range offer.MediaDescriptions {
		kind := section.MediaName.Media
		if isSeen[kind] {
			return nil, fmt.Errorf("the offer has a second %.20q section; receive one video track and at most one audio track", kind)
		}
		isSeen[kind] = true
		_, isSendOnly := section.Attribute(sdp.AttrKeySendOnly)
		if _, isInactive := section.Attribute(sdp.AttrKeyInactive); isInactive || isSendOnly {
			continue
		}
		// A payload type is local to its section.
		alone := sdp.SessionDescription{MediaDescriptions: []*sdp.MediaDescription{section}}
		for _, text := range section.MediaName.Formats {
			payloadType, err := strconv.ParseUint(text, 10, 7)
			if codec, lookupErr := alone.GetCodecForPayloadType(uint8(payloadType)); err == nil && lookupErr == nil {
				channelCount, _ := strconv.ParseUint(codec.EncodingParameters, 10, 16) // Video has none.
				offered[kind] = append(offered[kind], webrtc.RTPCodecParameters{
					PayloadType: webrtc.PayloadType(payloadType),
					RTPCodecCapability: webrtc.RTPCodecCapability{
						MimeType: kind + "/" + codec.Name, ClockRate: codec.ClockRate, Channels: uint16(channelCount), SDPFmtpLine: codec.Fmtp,
					},
				})
			}
		}
	}
	if len(offered["video"]) == 0 {
		return nil, errors.New("the offer receives no video")
	}
	return offered, nil
}

// selectCodec returns the offered codec for a track in trackFormat, or why there is none.
func (o offeredCodecs) selectCodec(trackFormat format.Format) (webrtc.RTPCodecParameters, error) {
	var mimeType, name, requiredParameter, preferredParameter string
	switch described := trackFormat.(type) {
	case *format.H264:
		mimeType, name, requiredParameter = webrtc.MimeTypeH264, "H.264 in packetization mode 1", "packetization-mode=1"
		if len(described.SPS) > 1 {
			// Browsers decode more profiles than they offer, so another one is no reason to refuse.
			preferredParameter = fmt.Sprintf("profile-level-id=%02x", described.SPS[1])
		}
	case *format.H265:
		mimeType, name = webrtc.MimeTypeH265, "H.265"
	case *format.Opus:
		mimeType, name = webrtc.MimeTypeOpus, "Opus"
	case *format.G711:
		if described.SampleRate != 8000 || described.ChannelCount != 1 {
			return webrtc.RTPCodecParameters{}, errors.New("WebRTC carries G.711 only at 8 kHz in one channel; set the camera to that, or to Opus")
		}
		if mimeType, name = webrtc.MimeTypePCMA, "G.711"; described.MULaw {
			mimeType = webrtc.MimeTypePCMU
		}
	default:
		return webrtc.RTPCodecParameters{}, errors.New("WebRTC cannot carry the camera's AAC audio; set the camera to Opus or G.711, or use RTSP")
	}
	kind, _, _ := strings.Cut(mimeType, "/")
	for _, parameter := range []string{preferredParameter, ""} {
		if index := slices.IndexFunc(o[kind], func(codec webrtc.RTPCodecParameters) bool {
			parameters := strings.ToLower(codec.SDPFmtpLine)
			return strings.EqualFold(codec.MimeType, mimeType) && strings.Contains(parameters, requiredParameter) && strings.Contains(parameters, parameter)
		}); index >= 0 {
			return o[kind][index], nil
		}
	}
	return webrtc.RTPCodecParameters{}, fmt.Errorf("the camera's %s is %s, which the player does not offer", kind, name)
}

// pictureChecker finds video that a WebRTC player cannot show. The zero value has seen no picture.
type pictureChecker struct{ previous media.Frame }

// checkPicture takes each picture in decoding order. isEntry says that the player lacks the pictures before it.
func (c *pictureChecker) checkPicture(picture *media.Frame, isEntry bool) error {
	previous := c.previous
	c.previous, c.previous.Payload = *picture, nil
	// Capture times may step back, as at a correction of the camera's clock. B-frames step back by their offsets.
	if step := picture.CaptureTime.Sub(previous.CaptureTime); !picture.IsKeyframe() && step >= 0 && step+picture.PresentationOffset < previous.PresentationOffset {
		return errors.New("the video has B-frames, which WebRTC players do not reorder")
	}
	if isEntry && picture.VideoCodec() == media.CodecH264 && video.ParseEntryPoint(picture).IsOpen {
		return errors.New("the video has open GOPs or intra refresh, and a WebRTC player starts only at an IDR picture")
	}
	return nil
}

// refuseVideo returns the refusal of a track that the player cannot get, for the reason cause.
func refuseVideo(track media.Track, cause error) error {
	alternative := ""
	if track == media.TrackVideo {
		alternative = "request track=low_video if the camera has that, "
	}
	return apierror.Errorf(apierror.Conflict, "%v; change the camera's encoder, %sor use a share link or RTSP", cause, alternative)
}
