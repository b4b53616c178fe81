package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// The default range of the bitrate target that an encoder is given.
const (
	DefaultMinBitrateKbps = 300
	DefaultMaxBitrateKbps = 1500
)

const (
	maxVehicleCameras = 16
	// minByteSize catches a limit that was typed without its unit.
	minByteSize  = 1_000_000
	byteSizeForm = "a size of at least 1MB, such as 32GB"
	dscpForm     = "a number from 0 to 63, such as 34 for AF41"
)

// A camera's name is part of the name of its socket.
var cameraNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN _-]{0,31}$`)

// The agent waits for an absent interface, so a name that no interface can have must fail at the start.
var interfaceNamePattern = regexp.MustCompile(`^[^\s,/]{1,15}$`)

// Vehicle configures one agent process.
type Vehicle struct {
	Cameras []Camera `yaml:"cameras"`
	// Without Modems, one path follows the routing table.
	Modems []Modem `yaml:"modems"`
	// GPSDAddress is the "host:port" of gpsd, or empty to record no position.
	GPSDAddress string `yaml:"gpsd"`
	// SpoolLimit is the most bytes that the cameras' spools take together.
	SpoolLimit ByteSize `yaml:"spool_limit"`
	DSCP       DSCP     `yaml:"dscp"`
	// Locked applies to the vehicle's settings and to those of every camera.
	Locked Locks `yaml:"locked"`
}

// Camera is one camera of a vehicle.
type Camera struct {
	// Name is empty for a camera that is given on the command line.
	Name string `yaml:"name"`
	// Key is the stream key in its text form.
	Key     string `yaml:"key"`
	KeyFile string `yaml:"key_file"`

	Source    string `yaml:"source"`
	LowSource string `yaml:"low_source"`
	NoAudio   bool   `yaml:"no_audio"`
	Loop      bool   `yaml:"loop"`
	// SourceDelay covers both Source and LowSource.
	SourceDelay media.SourceDelay `yaml:"source_delay"`

	MinBitrateKbps int `yaml:"min_bitrate_kbps"`
	MaxBitrateKbps int `yaml:"max_bitrate_kbps"`
	// ControlSocket is the path of the local interface, or empty for one in the spool directory.
	ControlSocket string `yaml:"control_socket"`
	Locked        Locks  `yaml:"locked"`
}

// Modem is one uplink of a vehicle.
type Modem struct {
	Interface   string `yaml:"interface"`
	IsUnmetered bool   `yaml:"unmetered"`
	// MonthlyBudget, unless it is 0, replaces the budget of the cameras' upload policy.
	MonthlyBudget ByteSize `yaml:"monthly_budget"`
}

// UnmarshalText reads the short form of a modem, which is the name of its interface.
func (m *Modem) UnmarshalText(text []byte) error {
	m.Interface = string(text)
	return nil
}

// ByteSize is a limit of at least 1 MB, or 0 for the default.
type ByteSize int64

// UnmarshalText reads a size such as "32GB".
func (l *ByteSize) UnmarshalText(text []byte) error {
	limit, err := humanize.ParseBytes(string(text))
	// ParseBytes ignores commas, and would read "1,5GB" as 15 GB.
	if err != nil || limit < minByteSize || slices.Contains(text, ',') {
		return errors.New("expected " + byteSizeForm)
	}
	*l = ByteSize(min(limit, math.MaxInt64))
	return nil
}

// DSCP is the differentiated services code point of an agent's packets.
type DSCP uint8

// DefaultDSCP is AF41, which RFC 4594 assigns to live video that adapts its rate.
const DefaultDSCP DSCP = 34

// UnmarshalText reads a decimal code point.
func (d *DSCP) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 10, 6)
	if err != nil {
		return errors.New("expected " + dscpForm)
	}
	*d = DSCP(value)
	return nil
}

// LoadVehicle reads the vehicle file at path, and the key files that it names.
func LoadVehicle(path string) (Vehicle, error) {
	text, err := readText(path)
	if err != nil {
		return Vehicle{}, err
	}
	vehicle := Vehicle{DSCP: DefaultDSCP}
	d := &decoder{fileName: path, locations: map[string]string{}}
	if d.decodeFile(text, reflect.ValueOf(&vehicle).Elem()); len(d.problems) == 0 {
		d.completeVehicle(&vehicle)
	}
	return vehicle, errors.Join(d.problems...)
}

func (d *decoder) completeVehicle(vehicle *Vehicle) {
	if count := len(vehicle.Cameras); count == 0 || count > maxVehicleCameras {
		d.reportProblem("cameras", "%d cameras are listed; expected 1 to %d", count, maxVehicleCameras)
		return
	}
	for index, modem := range vehicle.Modems {
		if !interfaceNamePattern.MatchString(modem.Interface) {
			d.reportProblem(fmt.Sprintf("modems[%d].interface", index),
				"expected the name of one network interface, such as wwan0, not %q", modem.Interface)
		}
		if modem.IsUnmetered && modem.MonthlyBudget != 0 {
			d.reportProblem(fmt.Sprintf("modems[%d].monthly_budget", index), "an unmetered interface has no budget; remove one of the two settings")
		}
	}
	if _, port, _ := net.SplitHostPort(vehicle.GPSDAddress); port == "" && vehicle.GPSDAddress != "" {
		d.reportProblem("gpsd", "expected a host and port, such as localhost:2947, not %q", vehicle.GPSDAddress)
	}
	if err := CheckVehicleLocks(vehicle.Locked); err != nil {
		d.reportProblem("locked", "%v", err)
	}
	for index := range vehicle.Cameras {
		camera, path := &vehicle.Cameras[index], fmt.Sprintf("cameras[%d]", index)
		if !cameraNamePattern.MatchString(camera.Name) {
			d.reportProblem(path+".name", "expected 1 to 32 letters, digits, spaces, _ and -, such as front, not %q", camera.Name)
		} else if slices.ContainsFunc(vehicle.Cameras[:index], func(other Camera) bool { return strings.EqualFold(other.Name, camera.Name) }) {
			d.reportProblem(path+".name", "another camera is named %q", camera.Name)
		}
		d.completeCamera(path, camera)
	}
}

func (d *decoder) completeCamera(path string, camera *Camera) {
	camera.MaxBitrateKbps = cmp.Or(camera.MaxBitrateKbps, DefaultMaxBitrateKbps)
	camera.MinBitrateKbps = cmp.Or(camera.MinBitrateKbps, min(DefaultMinBitrateKbps, camera.MaxBitrateKbps))
	if err := checkLocks(camera.Locked, RemoteCameraSettings); err != nil {
		d.reportProblem(path+".locked", "%v", err)
	}
	if camera.Source == "" {
		d.reportProblem(path+".source", "required, such as rtsp://192.168.1.64/stream")
	}
	if (camera.Key == "") == (camera.KeyFile == "") {
		d.reportProblem(path+".key", "give exactly one of key and key_file")
	} else if camera.KeyFile != "" {
		if err := camera.ReadKeyFile(filepath.Dir(d.fileName)); err != nil {
			d.reportProblem(path+".key_file", "%v", err)
		}
	} else if _, err := wire.ParseStreamKey(camera.Key); err != nil {
		d.reportProblem(path+".key", "%v; for a path, use key_file", err)
	}
}

// ReadKeyFile sets Key from KeyFile, which may be relative to directory.
func (c *Camera) ReadKeyFile(directory string) error {
	if _, err := wire.ParseStreamKey(c.KeyFile); err == nil { // The error of ReadFile would log the key.
		return errors.New("this is a stream key, not a path; save the key in a file and name that file")
	}
	path := c.KeyFile
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	key, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the stream key: %w", err)
	}
	c.Key = string(key)
	return nil
}
