package source

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"golang.org/x/sys/unix"
)

// The options that gosrt reads, by type. It ignores a value that it cannot parse.
var (
	srtTextOptions   = []string{"mode", "passphrase", "streamid", interfaceOption, "congestion", "transtype"}
	srtNumberOptions = []string{
		"latency", "rcvlatency", "peerlatency", "pbkeylen", "conntimeo", "peeridletimeo", "fc", "inputbw", "mininputbw", "maxbw",
		"oheadbw", "iptos", "ipttl", "kmpreannounce", "kmrefreshrate", "lossmaxttl", "mss", "payloadsize",
		"rcvbuf", "sndbuf", "snddropdelay",
	}
	srtBooleanOptions = []string{"drifttracer", "enforcedencryption", "messageapi", "nakreport", "tlpktdrop", "tsbpdmode"}
	srtBooleanValues  = []string{"yes", "on", "true", "1", "no", "off", "false", "0"}
)

var srtRejections = map[srt.RejectionReason]string{
	srt.REJ_BADSECRET:     "the passphrase is wrong",
	srt.REJ_UNSECURE:      "only one side has a passphrase",
	srt.REJ_PEER:          "check the stream ID and the passphrase",
	srt.REJ_BACKLOG:       "it has too many callers",
	srt.REJ_VERSION:       "its SRT version is incompatible",
	srt.REJX_BAD_REQUEST:  "the stream ID is malformed",
	srt.REJX_UNAUTHORIZED: "the stream ID is not authorized",
	srt.REJX_FORBIDDEN:    "the stream ID is not authorized",
	srt.REJX_NOTFOUND:     "the stream ID is unknown",
}

// newSRTReader returns the reader of MPEG-TS over SRT. With mode=listener, or with no host, it waits
// for the encoder to call.
func newSRTReader(location *url.URL, modems []string) (reader, error) {
	if strings.Trim(location.Path, "/") != "" {
		return reader{}, errors.New("an SRT URL has no path; start its options with ?")
	}
	options, err := parseOptions(location.RawQuery, slices.Concat(srtTextOptions, srtNumberOptions, srtBooleanOptions)...)
	if err != nil {
		return reader{}, err
	}
	config, err := buildSRTConfig(options)
	if err != nil {
		return reader{}, err
	}
	switch mode := options.Get("mode"); {
	case mode == "listener", mode == "" && location.Hostname() == "":
		policy, err := newListenPolicy(location, options, modems)
		read := func(ctx context.Context, s *stream) error { return acceptSRT(ctx, policy, config, s) }
		return reader{read: read, endpoint: endpoint{network: "udp", policy: policy}}, err
	case mode == "rendezvous":
		return reader{}, fmt.Errorf("mode %q is not supported; use caller or listener", mode)
	case mode != "caller" && mode != "":
		return reader{}, errors.New(`the value of option "mode" is neither caller nor listener`)
	case options.Has(interfaceOption):
		return reader{}, fmt.Errorf("option %q needs mode=listener", interfaceOption)
	}
	read := func(ctx context.Context, s *stream) error {
		connection, err := srt.DialWithContext(ctx, "srt", location.Host, config)
		if err != nil {
			return explainSRTRejection(err)
		}
		return readSRT(ctx, connection, s)
	}
	return reader{read: read, endpoint: endpoint{identity: "srt://" + location.Host + "/" + config.StreamId, isShareable: true}}, nil
}

func buildSRTConfig(options url.Values) (srt.Config, error) {
	config := srt.DefaultConfig()
	for name := range options {
		value := options.Get(name)
		if strings.Contains(value, "passphrase=") && name != "passphrase" {
			return config, fmt.Errorf("the value of option %q contains the passphrase; separate options with &", name)
		}
		if _, err := strconv.ParseInt(value, 10, 64); err != nil && slices.Contains(srtNumberOptions, name) {
			return config, fmt.Errorf("the value of option %q is not an integer", name)
		}
		if slices.Contains(srtBooleanOptions, name) && !slices.Contains(srtBooleanValues, value) {
			return config, fmt.Errorf("the value of option %q is not one of %q", name, srtBooleanValues)
		}
	}
	if err := config.UnmarshalQuery(options.Encode()); err != nil {
		return config, err
	}
	if latency := max(config.Latency, config.ReceiverLatency); latency >= readTimeout {
		return config, fmt.Errorf("latency %v is not below %v; give it in milliseconds, unlike in ffmpeg", latency, readTimeout)
	}
	err := config.Validate()
	return config, err
}

// explainSRTRejection replaces the reason in an error of gosrt, which has it only as text, in base 32.
func explainSRTRejection(err error) error {
	_, text, _ := strings.Cut(err.Error(), "REJECT (")
	code, parseError := strconv.ParseUint(strings.TrimSuffix(text, ")"), 32, 32)
	if parseError != nil {
		return err
	}
	if reason, isKnown := srtRejections[srt.RejectionReason(code)]; isKnown {
		return fmt.Errorf("the encoder refused the SRT connection: %s", reason)
	}
	return fmt.Errorf("the encoder refused the SRT connection with reason code %d", code)
}

// acceptSRT reads from one caller at a time that has the configured passphrase and stream ID.
func acceptSRT(ctx context.Context, policy listenPolicy, config srt.Config, s *stream) error {
	guard := socketGuard{policy: policy}
	defer guard.close()
	config.ListenerControl = func(network, address string, socket syscall.RawConn) error {
		// gosrt sets SO_REUSEADDR, with which a second camera could bind the port and record this one's encoder.
		return errors.Join(guard.guardSocket(network, address, socket), controlSocket(socket, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 0)
		}))
	}
	listener, err := srt.Listen("srt", policy.formatAddress(), config)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, listener.Close)()
	s.setError(policy.explainSilence(errNoCaller))
	for {
		request, err := listener.Accept2()
		if err != nil {
			return err
		}
		if reason := authenticateCaller(request, config); reason != 0 {
			request.Reject(reason)
			s.reportFailure(fmt.Errorf("refused the SRT caller %v: %s", request.RemoteAddr(), srtRejections[reason]))
			continue
		}
		connection, err := request.Accept()
		if err == nil {
			err = readSRT(ctx, connection, s)
		}
		s.endInput(ctx, err)
	}
}

// authenticateCaller returns why request is refused, or zero.
func authenticateCaller(request srt.ConnRequest, config srt.Config) srt.RejectionReason {
	switch {
	case config.StreamId != "" && request.StreamId() != config.StreamId:
		return srt.REJX_NOTFOUND
	case request.IsEncrypted() != (config.Passphrase != ""):
		return srt.REJ_UNSECURE
	case request.IsEncrypted() && request.SetPassphrase(config.Passphrase) != nil:
		return srt.REJ_BADSECRET
	default:
		return 0
	}
}

// readSRT reads MPEG-TS from connection, and closes it. SRT skips the packets that it cannot recover in time.
func readSRT(ctx context.Context, connection srt.Conn, s *stream) error {
	var expected *circular.Number
	receive := func() (datagram, error) {
		packet, err := connection.ReadPacket()
		if err != nil {
			return datagram{}, err
		}
		number := packet.Header().PacketSequenceNumber
		followsLoss := expected != nil && !number.Equals(*expected)
		expected = new(number.Inc())
		return datagram{data: packet.Data(), followsLoss: followsLoss}, nil
	}
	return s.readWithWatchdog(ctx, func() { connection.Close() }, func() error { return readDatagrams(s, receive) })
}
