package source

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
)

const (
	// responseTimeout is how long a camera may take to answer one RTSP request.
	responseTimeout = 2 * readTimeout
	// maxRedirects bounds a recursion in gortsplib.
	maxRedirects = 5
)

var (
	errSetup = errors.New("set up the video track")
	// errAudioSetup marks a PLAY that failed after the audio track was refused, as when the camera also ends the session.
	errAudioSetup = errors.New("play after a refused audio track")
)

// rtspCamera is what a session needs of a source's URL.
type rtspCamera struct {
	address   *base.URL
	tlsConfig *tls.Config
	filter    replyFilter
}

// parseRTSPCamera removes the fragment of location.
func parseRTSPCamera(location *url.URL) (camera rtspCamera, err error) {
	if camera.tlsConfig, err = buildTLSConfig(location); err != nil {
		return camera, err
	}
	location.Fragment = ""
	camera.filter = newReplyFilter(location)
	camera.address, err = base.ParseURL(location.String())
	return camera, camera.filter.explainError(err)
}

func newRTSPReader(location *url.URL) (reader, error) {
	camera, err := parseRTSPCamera(location)
	if err != nil {
		return reader{}, err
	}
	read := func(ctx context.Context, s *stream) error {
		var firstError error
		// TCP comes first, since it loses no packets.
		for _, protocol := range []gortsplib.Protocol{gortsplib.ProtocolTCP, gortsplib.ProtocolUDP, gortsplib.ProtocolUDPMulticast} {
			err := newRTSPSession(camera, protocol, s).readTracks(ctx, camera.address, !s.config.NoAudio)
			if errors.Is(err, errAudioSetup) {
				err = newRTSPSession(camera, protocol, s).readTracks(ctx, camera.address, false)
			}
			if !errors.Is(err, errSetup) || isUnauthorized(err) || ctx.Err() != nil || s.config.CheckAddress != nil {
				return err
			}
			firstError = cmp.Or(firstError, err)
		}
		return firstError
	}
	identity := "rtsp://" + strings.TrimSuffix(strings.ToLower(location.Host), ":554") + strings.TrimSuffix(location.RequestURI(), "/")
	return reader{read: read, endpoint: endpoint{identity: identity, isShareable: true}}, nil
}

// rtspSession is one connection to a camera.
type rtspSession struct {
	client gortsplib.Client
	filter replyFilter
	udp    *rtspUDP
	// isAudioRefused is set if the SETUP of an audio track has failed.
	isAudioRefused bool
	// mutex guards the fields below. Over UDP, each track has a goroutine.
	mutex  sync.Mutex
	stream *stream
	// videoEpoch is the camera's wall clock at the video's time zero, or zero before its first sender report.
	videoEpoch time.Time
}

func newRTSPSession(camera rtspCamera, protocol gortsplib.Protocol, s *stream) *rtspSession {
	address, filter := camera.address, camera.filter
	control := &rtspControl{tlsConfig: camera.tlsConfig, authenticator: digestAuthenticator{user: address.User}, checkAddress: s.config.CheckAddress}
	udp := &rtspUDP{control: control, isMulticast: protocol == gortsplib.ProtocolUDPMulticast}
	if udp.isMulticast {
		protocol = gortsplib.ProtocolUDP
	}
	return &rtspSession{stream: s, filter: filter, udp: udp, client: gortsplib.Client{
		Scheme:        address.Scheme,
		Host:          address.Host,
		Protocol:      &protocol,
		ReadTimeout:   responseTimeout,
		WriteTimeout:  responseTimeout,
		AnyPortEnable: true,
		OnDecodeError: func(err error) { s.reportDamage(filter.explainError(err)) },
		OnPacketsLost: func(count uint64) { s.reportDamage(fmt.Errorf("%d RTP packets were lost", count)) },
		OnRequest: func(request *base.Request) {
			control.prepareRequest(request)
			udp.prepareRequest(request)
		},
		OnResponse: func(response *base.Response) {
			control.adaptResponse(response)
			if udp.adaptResponse(response); control.method == base.Describe && response.StatusCode == base.StatusOK {
				response.Header["Content-Type"] = base.HeaderValue{"application/sdp"}
				response.Body = sanitizeSDP(response.Body, func(err error) { s.reportAudioError(filter.explainError(err)) })
			}
		},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return control.dialCamera(ctx, network, address, false)
		},
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return control.dialCamera(ctx, network, address, true)
		},
		ListenPacket: udp.openSocket,
	}}
}

func (r *rtspSession) readTracks(ctx context.Context, address *base.URL, readsAudio bool) error {
	if err := r.client.Start(); err != nil {
		return err
	}
	defer r.client.Close()
	defer context.AfterFunc(ctx, r.client.Close)()
	session, response, err := r.describeCamera(address)
	if err != nil {
		return r.filter.explainError(err)
	}
	track, videoFormat, err := selectRTSPVideo(session, r.filter)
	if err != nil {
		return err
	}
	if err := r.setUpTrack(session, track); err != nil {
		return fmt.Errorf("%w: %w", errSetup, err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if codec, isElementary := getFormatCodec(videoFormat); isElementary {
		assembler := newRTPVideo(r.stream, codec)
		assembler.pictures.addParameterSets(parseParameterSets(response.Body, slices.Index(session.Medias, track), videoFormat, codec)...)
		defer assembler.endInput()
		r.handlePackets(track, videoFormat, func(packet *rtp.Packet, sentAt time.Time) {
			if assembler.addPacket(packet); !sentAt.IsZero() {
				r.videoEpoch = sentAt.Add(-convertTicks(assembler.presentationTicks, videoClockRate))
			}
		})
		if readsAudio {
			r.stream.reportAudioError(r.setUpAudio(session, response.Body))
		}
	} else {
		demuxer := newTSDemuxer(r.stream)
		defer demuxer.flushTracks(false)
		var sequence rtpSequence
		r.handlePackets(track, videoFormat, func(packet *rtp.Packet, _ time.Time) {
			if err := demuxer.addDatagram(datagram{data: packet.Payload, followsLoss: sequence.detectLoss(packet)}); err != nil {
				cancel(err)
			}
		})
	}
	return r.stream.readWithWatchdog(ctx, r.client.Close, func() error {
		if err := sendAuthorized(func() (*base.Response, error) { return r.client.Play(nil) }); err != nil {
			if r.isAudioRefused {
				return errAudioSetup
			}
			return r.filter.explainError(err)
		}
		return r.filter.explainError(r.client.Wait())
	})
}

func (r *rtspSession) describeCamera(address *base.URL) (session *description.Session, response *base.Response, err error) {
	err = sendAuthorized(func() (_ *base.Response, err error) {
		session, response, err = r.client.Describe(address)
		return response, err
	})
	return session, response, err
}

func (r *rtspSession) setUpTrack(session *description.Session, track *description.Media) error {
	err := sendAuthorized(func() (*base.Response, error) { return r.client.Setup(session.BaseURL, track, 0, 0) })
	if err != nil {
		return r.filter.explainError(cmp.Or(r.udp.setupError, err))
	}
	return r.filter.explainError(r.udp.installKey(cmp.Or(track.KeyMgmtMikey, session.KeyMgmtMikey)))
}

// handlePackets passes a track's packets to handle, each with the camera's wall clock if a sender report has given it.
func (r *rtspSession) handlePackets(track *description.Media, trackFormat format.Format, handle func(*rtp.Packet, time.Time)) {
	r.client.OnPacketRTP(track, trackFormat, func(packet *rtp.Packet) {
		if isPlaceholder(packet) {
			return
		}
		sentAt, _ := r.client.PacketNTP(track, packet)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		handle(packet, sentAt)
	})
}

// setUpAudio adds the first audio track that can be recorded.
func (r *rtspSession) setUpAudio(session *description.Session, sdp []byte) (err error) {
	for trackIndex, track := range session.Medias {
		if track.Type != description.MediaTypeAudio || track.IsBackChannel {
			continue
		}
		decoders := map[format.Format]rtpAudioDecoder{}
		for index, parsed := range track.Formats {
			audioFormat := applyRTPMap(parsed, sdp, trackIndex)
			track.Formats[index] = audioFormat
			if decoders[audioFormat], err = newRTPAudioDecoder(audioFormat, r.filter); err != nil {
				delete(decoders, audioFormat)
			}
		}
		if len(decoders) == 0 {
			continue
		}
		if err = r.setUpTrack(session, track); err != nil {
			r.isAudioRefused = true
			continue
		}
		for audioFormat, decode := range decoders {
			r.receiveAudio(track, audioFormat, decode)
		}
		break
	}
	return err
}

func (r *rtspSession) receiveAudio(track *description.Media, audioFormat format.Format, decode rtpAudioDecoder) {
	var ticks int64
	var sequence rtpSequence
	r.handlePackets(track, audioFormat, func(packet *rtp.Packet, sentAt time.Time) {
		ticks = unwrapTimestamp(ticks, packet)
		start := convertTicks(ticks, int64(audioFormat.ClockRate()))
		var videoOffset *time.Duration
		if !sentAt.IsZero() && !r.videoEpoch.IsZero() {
			videoOffset = new(sentAt.Sub(r.videoEpoch) - start)
		}
		r.stream.audio.followsLoss = sequence.detectLoss(packet) || r.stream.audio.followsLoss
		packets, err := decode(packet)
		r.stream.reportAudioError(err)
		r.stream.writeOffsetAudio(packets, start, videoOffset)
	})
}
