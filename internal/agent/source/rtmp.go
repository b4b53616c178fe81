package source

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

const (
	defaultRTMPPort = "1935"
	// maxSkippedMessages is above the number of audio messages between two pictures. gortmplib's errors do not tell an
	// unknown message from a malformed chunk, which it never consumes.
	maxSkippedMessages = 1000
)

// newRTMPReader returns a reader that waits for an encoder to publish to the path of location, or to any path if
// location has none.
func newRTMPReader(location *url.URL, modems []string) (readFunc, error) {
	options, err := parseOptions(location.RawQuery, interfaceOption)
	if err != nil {
		return nil, err
	}
	if location.Port() == "" {
		location.Host = net.JoinHostPort(location.Hostname(), defaultRTMPPort)
	}
	policy, err := newListenPolicy(location, options, modems)
	return func(ctx context.Context, s *stream) error {
		guard := socketGuard{policy: policy}
		defer guard.close()
		config := net.ListenConfig{Control: guard.guardSocket}
		config.SetMultipathTCP(false) // Such a socket takes no filter.
		listener, err := config.Listen(ctx, "tcp", policy.formatAddress())
		if err != nil {
			return fmt.Errorf("the encoder publishes to the agent, so the URL needs a free port on this device: %w", err)
		}
		defer listener.Close()
		defer context.AfterFunc(ctx, func() { listener.Close() })()
		s.setError(policy.explainSilence(errNoCaller))
		for {
			connection, err := listener.Accept()
			if err != nil {
				return err
			}
			publisher := &rtmpPublisher{Conn: connection, stream: s, lengthSize: h264.LengthSize}
			read := func() error { return publisher.readStream(strings.Trim(location.Path, "/")) }
			s.endInput(ctx, publisher.explainError(s.readWithWatchdog(ctx, func() { connection.Close() }, read)))
		}
	}, err
}

// rtmpPublisher reads one encoder's connection. It takes gortmplib's messages, since that package's Reader holds back the
// first seconds, and fails on an unknown audio codec and on more than 50 NAL units.
type rtmpPublisher struct {
	net.Conn
	stream *stream
	// readError is the connection's error, and messageError that of the latest message that could not be parsed.
	readError, messageError error
	lengthSize              int
	audioFormat             media.AudioPacket
}

func (p *rtmpPublisher) Read(buffer []byte) (size int, err error) {
	size, p.readError = p.Conn.Read(buffer)
	return size, p.readError
}

func (p *rtmpPublisher) readStream(expectedPath string) error {
	session := gortmplib.ServerConn{RW: p}
	err := session.Initialize()
	if err == nil {
		err = session.AcceptConn()
	}
	if err != nil {
		return fmt.Errorf("RTMP handshake with %v: %w", p.RemoteAddr(), err)
	}
	path := strings.Trim(session.URL.Path, "/")
	if !session.Publish || expectedPath != "" && subtle.ConstantTimeCompare([]byte(path), []byte(expectedPath)) == 0 {
		_ = session.RejectAction() // The connection is closed in any case.
		return fmt.Errorf("refused the RTMP client %v: it does not publish to the path and stream key of the source's URL", p.RemoteAddr())
	}
	if err := session.AcceptAction(); err != nil {
		return err
	}
	return p.readMessages(session.Read)
}

// readMessages skips a message that cannot be parsed. If it was a picture, the next frame_num shows that.
func (p *rtmpPublisher) readMessages(readMessage func() (message.Message, error)) error {
	for skippedCount := 0; ; {
		received, err := readMessage()
		if err == nil {
			skippedCount, err = 0, p.addMessage(received)
		} else if skippedCount++; p.readError == nil && skippedCount <= maxSkippedMessages {
			p.stream.reportDamage(err)
			p.messageError = err
			continue
		}
		if err != nil {
			return err
		}
	}
}

func (p *rtmpPublisher) explainError(err error) error {
	if _, isCodecError := errors.AsType[CodecError](err); !isCodecError && p.stream.frameCount == 0 && p.messageError != nil {
		return fmt.Errorf("%w; set the encoder to H.264 and AAC", p.messageError)
	}
	return err
}

func (p *rtmpPublisher) addMessage(received message.Message) error {
	switch m := received.(type) {
	case *message.Video:
		if m.Codec != message.CodecH264 {
			return CodecError{nameH265}
		}
		p.setVideoConfig(m.AVCConfig)
		p.stream.writeLengthPrefixed(m.AU, p.lengthSize, m.DTS, m.DTS+m.PTSDelta)
	case *message.VideoExSequenceStart:
		if m.FourCC != message.FourCCAVC {
			return newSampleEntryError(string([]byte{byte(m.FourCC >> 24), byte(m.FourCC >> 16), byte(m.FourCC >> 8), byte(m.FourCC)}))
		}
		p.setVideoConfig(m.AVCConfig)
	case *message.VideoExCodedFrames:
		p.stream.writeLengthPrefixed(m.Payload, p.lengthSize, m.DTS, m.DTS+m.PTSDelta)
	case *message.VideoExFramesX:
		p.stream.writeLengthPrefixed(m.Payload, p.lengthSize, m.DTS, m.DTS)
	case *message.Audio:
		p.stream.reportAudioError(p.setAudioFormat(m))
		p.stream.writeAudio(buildPackets(p.audioFormat, m.AU), m.DTS)
	case *message.AudioExSequenceStart:
		p.stream.reportAudioError(p.setExtendedAudioFormat(m))
	case *message.AudioExCodedFrames:
		p.stream.writeAudio(buildPackets(p.audioFormat, m.Payload), m.DTS)
	}
	return nil
}

func (p *rtmpPublisher) setVideoConfig(config *mp4.AVCDecoderConfiguration) {
	if config != nil {
		p.lengthSize = p.stream.addDecoderConfig(config)
	}
}

func (p *rtmpPublisher) setAudioFormat(m *message.Audio) (err error) {
	channelCount := 1
	if m.IsStereo {
		channelCount = 2
	}
	switch {
	case m.Codec == message.CodecPCMA:
		p.audioFormat, err = newAudioFormat(media.CodecALaw, channelCount, g711SampleRate)
	case m.Codec == message.CodecPCMU:
		p.audioFormat, err = newAudioFormat(media.CodecMuLaw, channelCount, g711SampleRate)
	case m.Codec != message.CodecMPEG4Audio:
		p.audioFormat, err = media.AudioPacket{}, newAudioCodecError(fmt.Sprintf("FLV sound format %d", m.Codec))
	case m.AACType == message.AudioAACTypeConfig && m.AACConfig != nil:
		p.audioFormat, err = newAACFormat(m.AACConfig)
	}
	return err
}

func (p *rtmpPublisher) setExtendedAudioFormat(m *message.AudioExSequenceStart) (err error) {
	switch {
	case m.OpusConfig != nil:
		p.audioFormat, err = newAudioFormat(media.CodecOpus, int(m.OpusConfig.ChannelCount), opusSampleRate)
	case m.AACConfig != nil:
		p.audioFormat, err = newAACFormat(m.AACConfig)
	default:
		p.audioFormat, err = media.AudioPacket{}, newAudioCodecError(fmt.Sprintf("FourCC %#x", uint32(m.FourCC)))
	}
	return err
}
