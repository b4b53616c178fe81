package source

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// resolveLocation returns the reader for config.Location, and a name for it that holds no secret.
func resolveLocation(config Config) (name string, read readFunc, isNetwork bool, err error) {
	scheme, _, isURL := strings.Cut(config.Location, "://")
	switch {
	case config.Location == "-" && config.Loop:
		return "standard input", nil, false, errors.New("only a file can be looped")
	case config.Location == "-":
		return "standard input", func(ctx context.Context, s *stream) error { return readPipe(ctx, config.Stdin, s) }, false, nil
	case !isURL:
		return config.Location, func(ctx context.Context, s *stream) error { return readFile(ctx, config.Location, s) }, false, nil
	}
	location, err := parseURL(config.Location)
	if err != nil {
		return scheme + "://", nil, true, err
	}
	switch location.Scheme {
	case "rtsp", "rtsps":
		read, err = newRTSPReader(location)
	case "rtmp":
		read, err = newRTMPReader(location, config.ModemInterfaces)
	case "srt":
		read, err = newSRTReader(location, config.ModemInterfaces)
	case "udp":
		read, err = newUDPReader(location, config.ModemInterfaces)
	default:
		err = fmt.Errorf("scheme %q is not supported; use rtsp, rtsps, rtmp, srt, udp, a file path or -", location.Scheme)
	}
	// Some cameras take their password in the path.
	return location.Scheme + "://" + location.Host, read, true, err
}

// parseURL parses a source's URL. Its errors do not quote text, which may hold a password.
func parseURL(text string) (*url.URL, error) {
	isRTSP := strings.HasPrefix(strings.ToLower(text), "rtsp")
	if !isRTSP {
		// These URLs have no fragment. An SRT stream ID usually starts with "#!::".
		text = strings.ReplaceAll(text, "#", "%23")
	}
	location, err := url.Parse(text)
	// A password that starts with digits and contains "/" or "?" parses as a port and a path.
	if err != nil || isRTSP && (strings.Contains(location.Fragment, "@") || location.User == nil && strings.Contains(text, "@")) {
		return nil, errors.New("the URL is malformed; percent-encode special characters in the password")
	}
	if !isRTSP && location.User.String() != "" {
		return nil, errors.New("only rtsp and rtsps URLs take a user name and password")
	}
	return location, nil
}

var optionPattern = regexp.MustCompile(`^([A-Za-z_]+)=(.+)$`)

// parseOptions parses NAME=VALUE pairs that are separated by "&". It refuses whatever it would have to ignore, since
// that may be a misspelled security setting. Its errors quote no value.
func parseOptions(text string, names ...string) (url.Values, error) {
	options := url.Values{}
	for pair := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '&' }) {
		match := optionPattern.FindStringSubmatch(pair)
		if match == nil {
			return nil, fmt.Errorf("option %d of the URL is not NAME=VALUE; write an & in a value as %%26", len(options)+1)
		}
		name := match[1]
		value, err := url.QueryUnescape(match[2])
		switch {
		case !slices.Contains(names, name):
			return nil, fmt.Errorf("option %q is unknown; the options are %s", name, strings.Join(names, ", "))
		case options.Has(name):
			return nil, fmt.Errorf("option %q is given twice", name)
		case err != nil:
			return nil, fmt.Errorf("the value of option %q is malformed; write a %% as %%25", name)
		}
		options.Set(name, value)
	}
	return options, nil
}
