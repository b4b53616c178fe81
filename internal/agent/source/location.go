package source

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// reader is a resolved location.
type reader struct {
	// name holds no secret.
	name                   string
	read                   readFunc
	isNetwork, isNamedPipe bool
	endpoint               endpoint
}

var (
	schemePattern = regexp.MustCompile(`^[A-Za-z]+://`)
	hostPattern   = regexp.MustCompile(`^(\[[\w:.%-]+\]|[\pL\w.-]*)(:\d*)?$`)
	// fileNamePattern matches a path that cannot be a mistyped URL, and so holds no password or stream key.
	fileNamePattern = regexp.MustCompile(`(?i)^(\.{0,2}/[^/:@?=&][^:@?=&]*|[^:@?=&]*\.(mp4|m4v|mov|ts|m2ts|mts|h?26[45]|hevc))$`)
)

// resolveLocation returns the reader for config.Location. With an error, only its name is valid.
func resolveLocation(config Config) (resolved reader, err error) {
	if config.Input != nil {
		return reader{name: config.Input.name, read: config.Input.read}, nil
	}
	if config.Location == "-" {
		if config.Loop {
			err = errors.New("only a file can be looped")
		}
		read := func(ctx context.Context, s *stream) error { return readPipe(ctx, config.Stdin, s) }
		return reader{name: "standard input", read: read, endpoint: endpoint{identity: "-"}}, err
	}
	scheme := schemePattern.FindString(config.Location)
	if scheme == "" {
		return newFileReader(config.Location)
	}
	location, err := parseURL(config.Location)
	if err != nil {
		return reader{name: scheme}, err
	}
	switch location.Scheme {
	case "rtsp", "rtsps":
		resolved, err = newRTSPReader(location)
	case "rtmp":
		resolved, err = newRTMPReader(location, config.ModemInterfaces)
	case "srt":
		resolved, err = newSRTReader(location, config.ModemInterfaces)
	case "udp":
		resolved, err = newUDPReader(location, config.ModemInterfaces)
	default:
		return reader{name: scheme}, fmt.Errorf("scheme %q is not supported; use rtsp, rtsps, rtmp, srt, udp, a file path or -", location.Scheme)
	}
	// Some cameras take their password in the path.
	resolved.name, resolved.isNetwork = location.Scheme+"://"+location.Host, true
	return resolved, err
}

func newFileReader(path string) (reader, error) {
	resolved := reader{name: path, read: func(ctx context.Context, s *stream) error { return readFile(ctx, path, s) }}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil && !fileNamePattern.MatchString(path) {
		return reader{name: "(not shown)"}, fmt.Errorf("it is neither a URL that starts like rtsp:// nor a file: %w", err)
	}
	if status.Mode&unix.S_IFMT == unix.S_IFIFO {
		resolved.isNamedPipe, resolved.endpoint.identity = true, fmt.Sprint("pipe ", status.Dev, status.Ino)
	}
	return resolved, nil
}

// parseURL parses a source's URL. Its errors do not quote text, which may hold a password.
func parseURL(text string) (*url.URL, error) {
	isRTSP := strings.HasPrefix(strings.ToLower(text), "rtsp")
	if !isRTSP {
		// These URLs have no fragment. An SRT stream ID usually starts with "#!::".
		text = strings.ReplaceAll(text, "#", "%23")
	}
	location, err := url.Parse(text)
	// A part of a password that contains "/", "?" or "#" may parse as the host or the port.
	if err != nil || isRTSP && strings.Contains(location.RequestURI()+location.Fragment, "@") {
		return nil, errors.New("the URL is malformed; percent-encode special characters in the password")
	}
	if !hostPattern.MatchString(location.Host) {
		return nil, errors.New("the URL's host is malformed; end a password with @, and start options with ?")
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
		case !slices.Contains(names, name) && options.Has("passphrase"): // The name may be a part of it.
			return nil, fmt.Errorf("option %d of the URL is unknown; the options are %s", len(options)+1, strings.Join(names, ", "))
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
