package source

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/sdpunmarshaler"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

const sdpHeader = "v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\n"

var (
	sessionLinePattern = regexp.MustCompile(`^a=(control:|key-mgmt:mikey )`)
	mediaLinePattern   = regexp.MustCompile(`^a=(control:|key-mgmt:mikey |rtpmap:|fmtp:|sendonly)`)
	formatLinePattern  = regexp.MustCompile(`a=fmtp:.*\n`)
	opusMapPattern     = regexp.MustCompile(`(?i)(a=rtpmap:\d+) opus\S*`)
	rtpMapPattern      = regexp.MustCompile(`a=rtpmap:(\d+) [^/\s]+/([1-9]\d{2,5})(?:/(\d))?\s`)
	aacMapPattern      = regexp.MustCompile(`(?i)a=rtpmap:(\d+) mpeg4-generic/(\d{1,6})(?:/([1-6]))?`)

	formatParametersPattern = regexp.MustCompile(`a=fmtp:(\d+) (.*)`)
	parameterSetsPattern    = regexp.MustCompile(`(?i)sprop-(?:parameter-sets|vps|sps|pps)=([^;\s]+)`)
	h265SetNamePattern      = regexp.MustCompile(`(?i)sprop-[vsp]ps=`)
)

// sanitizeSDP returns the lines of a session description that playback needs, without the tracks that gortsplib cannot
// parse. gortsplib refuses the whole description for a fault in any line.
func sanitizeSDP(body []byte, onAudioError func(error)) []byte {
	sanitized := []byte(sdpHeader)
	var tracks []string
	for line := range strings.Lines(strings.ReplaceAll(string(body), "\r", "\n")) {
		switch line = strings.TrimSpace(line) + "\r\n"; {
		case strings.HasPrefix(line, "m="):
			tracks = append(tracks, line)
		case tracks == nil && sessionLinePattern.MatchString(line):
			sanitized = append(sanitized, line...)
		case tracks != nil && mediaLinePattern.MatchString(line):
			tracks[len(tracks)-1] += line
		}
	}
	for _, track := range tracks {
		track = opusMapPattern.ReplaceAllString(track, "$1 opus/48000/2") // RFC 7587 allows no other, even for mono.
		// gortsplib ignores a parameter that it does not know, but refuses a list of sets, and some valid SPS.
		track = h265SetNamePattern.ReplaceAllString(track, "x-$0")
		if validateTrack(track) != nil {
			track = replaceFormatParameters(track)
		}
		if err := validateTrack(track); err == nil {
			sanitized = append(sanitized, track...)
		} else if strings.HasPrefix(track, "m=audio") {
			onAudioError(fmt.Errorf("parse the SDP of the audio track: %w", err))
		}
	}
	return sanitized
}

func validateTrack(track string) error {
	parsed, err := sdpunmarshaler.Unmarshal([]byte(sdpHeader + track))
	if err != nil {
		return err
	}
	return new(description.Session).Unmarshal2(parsed)
}

// replaceFormatParameters gives a track default parameters. Video needs none, since cameras repeat the parameter
// sets in the stream. AAC is taken to be AAC-LC at the rate and with the channels of its rtpmap.
func replaceFormatParameters(track string) string {
	track = formatLinePattern.ReplaceAllString(track, "")
	match := aacMapPattern.FindStringSubmatch(track)
	if match == nil {
		return track
	}
	sampleRate, _ := strconv.Atoi(match[2]) // The pattern admits only digits.
	config := mpeg4audio.AudioSpecificConfig{
		Type:          mpeg4audio.ObjectTypeAACLC,
		SampleRate:    sampleRate,
		ChannelConfig: cmp.Or(match[3], "1")[0] - '0',
	}
	encoded, _ := config.Marshal() // Without it, the track stays invalid.
	return fmt.Sprintf("%sa=fmtp:%s mode=AAC-hbr;sizelength=13;indexlength=3;indexdeltalength=3;config=%x\r\n", track, match[1], encoded)
}

// mappedFormat is a format with the values of its rtpmap. gortsplib ignores them for a static payload type, and takes
// the clock rate of AAC from its configuration, which for HE-AAC has half the rate.
type mappedFormat struct {
	format.Format
	clockRate, channelCount int
}

func (f mappedFormat) ClockRate() int { return f.clockRate }

// applyRTPMap looks up a format of the track at trackIndex in a sanitized session description.
func applyRTPMap(parsed format.Format, sdp []byte, trackIndex int) mappedFormat {
	if match := matchFormatLine(rtpMapPattern, sdp, trackIndex, parsed); match != nil {
		clockRate, _ := strconv.Atoi(match[2]) // The pattern admits only digits.
		return mappedFormat{parsed, clockRate, int(cmp.Or(match[3], "1")[0] - '0')}
	}
	return mappedFormat{parsed, parsed.ClockRate(), 1}
}

// matchFormatLine returns the submatches of pattern, the first of which is a payload type, for a format of the track at
// trackIndex in a sanitized session description.
func matchFormatLine(pattern *regexp.Regexp, sdp []byte, trackIndex int, parsed format.Format) []string {
	track := strings.Split(string(sdp), "\nm=")[1+trackIndex]
	for _, match := range pattern.FindAllStringSubmatch(track+"\n", -1) {
		if match[1] == strconv.Itoa(int(parsed.PayloadType())) {
			return match
		}
	}
	return nil
}

// parseParameterSets returns every NAL unit of a track's sprop parameters, of which gortsplib keeps only the first of each
// kind. It returns none if an SPS is malformed.
func parseParameterSets(sdp []byte, trackIndex int, parsed format.Format, codec media.VideoCodec) (units [][]byte) {
	line := matchFormatLine(formatParametersPattern, sdp, trackIndex, parsed)
	if line == nil {
		return nil
	}
	for _, match := range parameterSetsPattern.FindAllStringSubmatch(line[2], -1) {
		for text := range strings.SplitSeq(match[1], ",") {
			if data, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); err == nil {
				units = append(units, splitUnit(data)...)
			}
		}
	}
	syntax := video.GetSyntax(codec)
	units = slices.DeleteFunc(units, func(unit []byte) bool { return syntax.GetRole(unit) != nal.RoleParameterSet })
	if slices.ContainsFunc(units, func(unit []byte) bool {
		id, _ := syntax.IdentifyParameterSet(unit)
		return id.Kind == nal.KindSPS && syntax.ParseFormat(unit) == nal.Format{}
	}) {
		return nil
	}
	return units
}

// getFormatCodec reports whether a format carries NAL units, and returns their codec.
func getFormatCodec(parsed format.Format) (codec media.VideoCodec, isElementary bool) {
	if _, isH265 := parsed.(*format.H265); isH265 {
		return media.CodecH265, true
	}
	_, isH264 := parsed.(*format.H264)
	return media.CodecH264, isH264
}

// selectRTSPVideo returns the first H.264 track, or else the first H.265 track, or else the first that carries MPEG-TS.
func selectRTSPVideo(session *description.Session, filter replyFilter) (*description.Media, format.Format, error) {
	var h264Format *format.H264
	if track := session.FindFormat(&h264Format); track != nil {
		// Mode 1 includes the packets of mode 0, which gortsplib refuses over UDP. Video is never a back channel.
		h264Format.PacketizationMode, track.IsBackChannel = 1, false
		return track, h264Format, nil
	}
	var h265Format *format.H265
	if track := session.FindFormat(&h265Format); track != nil {
		if h265Format.MaxDONDiff > 0 {
			return nil, nil, fmt.Errorf("the H.265 track is interleaved (sprop-max-don-diff=%d); set the camera to non-interleaved packetization", h265Format.MaxDONDiff)
		}
		track.IsBackChannel = false
		return track, h265Format, nil
	}
	err := errNoVideo
	for _, track := range session.Medias {
		// The description's parser guarantees one format.
		switch name, _, _ := strings.Cut(strings.ToUpper(track.Formats[0].RTPMap()), "/"); {
		case name == "MP2T":
			return track, track.Formats[0], nil
		case track.Type == description.MediaTypeVideo:
			err = CodecError{filter.filterText(name)}
		}
	}
	return nil, nil, err
}
