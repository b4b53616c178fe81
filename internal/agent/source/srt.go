package source

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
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

var srtRejections = map[packet.RejectionReason]string{
	packet.REJ_BADSECRET:     "the passphrase is wrong",
	packet.REJ_UNSECURE:      "only one side has a passphrase",
	packet.REJ_PEER:          "check the stream ID and the passphrase",
	packet.REJ_BACKLOG:       "it has too many callers",
	packet.REJ_VERSION:       "its SRT version is incompatible",
	packet.REJX_BAD_REQUEST:  "the stream ID is malformed",
	packet.REJX_UNAUTHORIZED: "the stream ID is not authorized",
	packet.REJX_FORBIDDEN:    "the stream ID is not authorized",
	packet.REJX_NOTFOUND:     "the stream ID is unknown",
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
		hook, config := newSRTCloseHook(), config
		config.Logger = hook
		connection, err := srt.DialWithContext(ctx, "srt", location.Host, config)
		if err != nil {
			return explainSRTRejection(err)
		}
		return hook.watchConnection(ctx, connection, s.config.Now).readStream(ctx, s)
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

func explainSRTRejection(err error) error {
	rejection, isRejection := errors.AsType[*srt.RejectionError](err)
	if !isRejection {
		return err
	}
	if reason, isKnown := srtRejections[rejection.Reason]; isKnown {
		return fmt.Errorf("the encoder refused the SRT connection: %s", reason)
	}
	return fmt.Errorf("the encoder refused the SRT connection with reason code %d", rejection.Reason)
}
