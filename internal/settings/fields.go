package settings

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/wire"
)

const (
	sourceName     = "source"
	lowSourceName  = "low_source"
	minBitrateName = "min_bitrate_kbps"
	maxBitrateName = "max_bitrate_kbps"

	maxURLLength = 1024
	// maxTextLength applies to all other values.
	maxTextLength  = 256
	minBitrateKbps = 50
	maxBitrateKbps = 100_000
	// minSpoolLimit holds 9 minutes at 1.5 Mbit/s. A trial cannot show that a limit is too low for the next outage.
	minSpoolLimit = 100_000_000
	unmeteredText = "unmetered"
	// noneText removes a low source, gpsd or the list of modems.
	noneText = "none"
)

// Names has the name of each setting, in the order in which they are shown.
var Names = slices.Concat(config.RemoteCameraSettings, config.RemoteVehicleSettings)

var (
	// urlPattern is a list of what is allowed, so a scheme that package source gains later is refused until it is added here.
	urlPattern = regexp.MustCompile(`^(?i:rtsps?|rtmp|srt|udp)://`)
	// An interface's name becomes part of paths in /proc and in the spool directory.
	interfacePattern       = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,14}$`)
	interfaceOptionPattern = regexp.MustCompile(`^(?i:rtmp|srt|udp):.*[?&]interface=([^&]*)`)
	hostPattern            = regexp.MustCompile(`^[A-Za-z0-9:][A-Za-z0-9:.-]*$`)
)

// field converts one setting from and to its text. A setting of a camera does not use the vehicle, nor the reverse.
type field struct {
	// parse quotes no part of a URL in its errors.
	parse func(text string, vehicle *config.Vehicle, camera *config.Camera) error
	// format returns no secret.
	format func(vehicle *config.Vehicle, camera *config.Camera) string
}

var fields = map[string]field{
	sourceName: {
		func(text string, _ *config.Vehicle, c *config.Camera) error { c.Source = text; return checkURL(text) },
		func(_ *config.Vehicle, c *config.Camera) string { return redactLocation(c.Source) },
	},
	lowSourceName: {
		func(text string, _ *config.Vehicle, c *config.Camera) error {
			return parseOptional(text, &c.LowSource, checkURL)
		},
		func(_ *config.Vehicle, c *config.Camera) string { return redactLocation(c.LowSource) },
	},
	"no_audio": {
		func(text string, _ *config.Vehicle, c *config.Camera) error {
			if c.NoAudio = text == "true"; !c.NoAudio && text != "false" {
				return errors.New("expected true or false")
			}
			return nil
		},
		func(_ *config.Vehicle, c *config.Camera) string { return strconv.FormatBool(c.NoAudio) },
	},
	"source_delay": {
		func(text string, _ *config.Vehicle, c *config.Camera) error {
			return c.SourceDelay.UnmarshalText([]byte(text))
		},
		func(_ *config.Vehicle, c *config.Camera) string { return c.SourceDelay.Duration().String() },
	},
	minBitrateName: {
		func(text string, _ *config.Vehicle, c *config.Camera) error {
			return parseBitrate(text, &c.MinBitrateKbps)
		},
		func(_ *config.Vehicle, c *config.Camera) string { return strconv.Itoa(c.MinBitrateKbps) },
	},
	maxBitrateName: {
		func(text string, _ *config.Vehicle, c *config.Camera) error {
			return parseBitrate(text, &c.MaxBitrateKbps)
		},
		func(_ *config.Vehicle, c *config.Camera) string { return strconv.Itoa(c.MaxBitrateKbps) },
	},
	"modems": {parseModems, formatModems},
	"spool_limit": {
		func(text string, v *config.Vehicle, _ *config.Camera) error {
			if v.SpoolLimit.UnmarshalText([]byte(text)) != nil || v.SpoolLimit < minSpoolLimit {
				return errors.New("expected a size from 100MB to 9EB, such as 32GB")
			}
			return nil
		},
		func(v *config.Vehicle, _ *config.Camera) string { return formatSize(v.SpoolLimit) },
	},
	"dscp": {
		func(text string, v *config.Vehicle, _ *config.Camera) error {
			return v.DSCP.UnmarshalText([]byte(text))
		},
		func(v *config.Vehicle, _ *config.Camera) string { return strconv.Itoa(int(v.DSCP)) },
	},
	"gpsd": {
		func(text string, v *config.Vehicle, _ *config.Camera) error {
			return parseOptional(text, &v.GPSDAddress, checkAddress)
		},
		func(v *config.Vehicle, _ *config.Camera) string {
			if v.GPSDAddress == "" {
				return noneText
			}
			return v.GPSDAddress
		},
	},
}

// IsVehicleSetting reports whether the cameras of a vehicle share the setting called name.
func IsVehicleSetting(name string) bool { return slices.Contains(config.RemoteVehicleSettings, name) }

// FormatValue returns the form of a setting's text that may be shown and logged.
func FormatValue(name, text string) string {
	var vehicle config.Vehicle
	var camera config.Camera
	if parseValue(name, text, &vehicle, &camera) != nil {
		return "(invalid)"
	}
	return fields[name].format(&vehicle, &camera)
}

// checkName does not quote name, which may be a misplaced URL.
func checkName(name string) error {
	if _, isKnown := fields[name]; isKnown {
		return nil
	}
	if strings.ContainsAny(name, ":/@") || len(name) > 40 {
		name = "(not shown)"
	}
	return fmt.Errorf("%q is not a setting that the cluster can change; those are %s", name, strings.Join(Names, ", "))
}

func checkValue(name, text string) error {
	return parseValue(name, text, &config.Vehicle{}, &config.Camera{})
}

// parseValue is the only way from a remote text to a configuration. After an error, the setting in vehicle or camera is undefined.
func parseValue(name, text string, vehicle *config.Vehicle, camera *config.Camera) error {
	if err := checkName(name); err != nil {
		return err
	}
	maxLength := maxTextLength
	if name == sourceName || name == lowSourceName {
		maxLength = maxURLLength
	}
	if len(text) > maxLength {
		return fmt.Errorf("%s: the value has %d bytes; expected at most %d", name, len(text), maxLength)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s: the value has a control character, or is not UTF-8", name)
	}
	if err := fields[name].parse(text, vehicle, camera); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func parseOptional(text string, target *string, check func(string) error) error {
	if *target = ""; text == noneText {
		return nil
	}
	*target = text
	return check(text)
}

func checkURL(text string) error {
	if !urlPattern.MatchString(text) {
		return errors.New("expected an rtsp, rtsps, rtmp, srt or udp URL; only the vehicle's own configuration can name a file or a pipe")
	}
	if err := source.CheckLocation(source.Config{Location: text}); err != nil {
		return errors.Unwrap(err) // The wrapper names the source, as the caller does.
	}
	if match := interfaceOptionPattern.FindStringSubmatch(text); match != nil && !interfacePattern.MatchString(match[1]) {
		return errors.New("the option interface is not the name of a network interface")
	}
	return nil
}

// redactLocation keeps the scheme and the host of a URL. Some cameras take their password in the path.
func redactLocation(location string) string {
	if location == "" {
		return noneText
	}
	if !urlPattern.MatchString(location) {
		return "(a file or a pipe)"
	}
	name := source.DescribeLocation(location)
	if !strings.EqualFold(name, location) {
		return name + "/…"
	}
	return name
}

func checkAddress(text string) error {
	host, portText, _ := net.SplitHostPort(text)
	if port, _ := strconv.ParseUint(portText, 10, 32); port == 0 || port > 65535 || !hostPattern.MatchString(host) {
		return errors.New("expected a host and port, such as localhost:2947, or " + noneText)
	}
	return nil
}

func parseBitrate(text string, kbps *int) (err error) {
	if *kbps, err = strconv.Atoi(text); err != nil || *kbps < minBitrateKbps || *kbps > maxBitrateKbps {
		return fmt.Errorf("expected a whole number from %d to %d", minBitrateKbps, maxBitrateKbps)
	}
	return nil
}

// parseModems reads a list such as "wwan0, wwan1:20GB, wlan0:unmetered".
func parseModems(text string, vehicle *config.Vehicle, _ *config.Camera) error {
	if vehicle.Modems = nil; text == noneText {
		return nil
	}
	for item := range strings.SplitSeq(text, ",") {
		name, option, hasOption := strings.Cut(strings.TrimSpace(item), ":")
		modem := config.Modem{Interface: name, IsUnmetered: option == unmeteredText}
		if !interfacePattern.MatchString(name) || hasOption && !modem.IsUnmetered && modem.MonthlyBudget.UnmarshalText([]byte(option)) != nil {
			return fmt.Errorf("item %d is malformed; expected a list such as wwan0,wwan1:20GB,wlan0:%s", len(vehicle.Modems)+1, unmeteredText)
		}
		if slices.ContainsFunc(vehicle.Modems, func(other config.Modem) bool { return other.Interface == name }) {
			return fmt.Errorf("interface %q is given twice", name)
		}
		vehicle.Modems = append(vehicle.Modems, modem)
	}
	if len(vehicle.Modems) > wire.MaxPaths {
		return fmt.Errorf("%d modems are given; expected at most %d", len(vehicle.Modems), wire.MaxPaths)
	}
	return nil
}

func formatModems(vehicle *config.Vehicle, _ *config.Camera) string {
	var items []string
	for _, modem := range vehicle.Modems {
		switch {
		case modem.IsUnmetered:
			items = append(items, modem.Interface+":"+unmeteredText)
		case modem.MonthlyBudget != 0:
			items = append(items, modem.Interface+":"+formatSize(modem.MonthlyBudget))
		default:
			items = append(items, modem.Interface)
		}
	}
	if len(items) == 0 {
		return noneText
	}
	return strings.Join(items, ",")
}

func formatSize(size config.ByteSize) string {
	if size == 0 {
		return "(most of the free space)"
	}
	return strings.ReplaceAll(humanize.SIWithDigits(float64(size), 3, "B"), " ", "")
}
