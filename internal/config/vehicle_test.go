package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const frontCamera = "cameras:\n- name: front\n  key_file: front.key\n  source: rtsp://user:p#ss@camera/main\n"

func loadVehicleText(t *testing.T, text string) (Vehicle, error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "front.key"), []byte("secret"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "vehicle.yaml"), []byte(text), 0o600))
	return LoadVehicle(filepath.Join(directory, "vehicle.yaml"))
}

func TestVehicleFileAcceptsBothFormsOfAModem(t *testing.T) {
	vehicle, err := loadVehicleText(t, "\ufeffspool_limit: 32 gb\r\nmodems:\r\n- wwan0\r\n- interface: wlan0\r\n  unmetered: Yes\r\n"+frontCamera)
	require.NoError(t, err)
	assert.Equal(t, DefaultDSCP, vehicle.DSCP)
	assert.Equal(t, ByteSize(32e9), vehicle.SpoolLimit)
	assert.Equal(t, []Modem{{Interface: "wwan0"}, {Interface: "wlan0", IsUnmetered: true}}, vehicle.Modems)
	assert.Equal(t, "secret", vehicle.Cameras[0].Key)
	assert.Equal(t, "rtsp://user:p#ss@camera/main", vehicle.Cameras[0].Source)
}

func TestVehicleFileGivesAModemItsMonthlyBudget(t *testing.T) {
	vehicle, err := loadVehicleText(t, frontCamera+"modems: [{interface: wwan0, monthly_budget: 20GB}]")
	require.NoError(t, err)
	assert.Equal(t, []Modem{{Interface: "wwan0", MonthlyBudget: 20e9}}, vehicle.Modems)
}

func TestDefaultMinimumBitrateDoesNotExceedTheMaximum(t *testing.T) {
	vehicle, err := loadVehicleText(t, frontCamera+"  max_bitrate_kbps: 200")
	require.NoError(t, err)
	assert.Equal(t, 200, vehicle.Cameras[0].MinBitrateKbps)
}

func TestVehicleFileProblemsOmitTheSourcePassword(t *testing.T) {
	for _, prefix := range []string{"cameras: ", "cameras:\n- "} {
		_, err := loadVehicleText(t, prefix+"rtsp://user:secret@camera/main")
		require.ErrorContains(t, err, "not one value")
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestVehicleFileProblemsNameTheirLine(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                  "cameras: 0 cameras are listed",
		frontCamera + "  lowsource: x":      `:5: cameras[0].lowsource: unknown setting; the nearest is "low_source"`,
		frontCamera + "  source_delay: 300": ":5: cameras[0].source_delay: expected a duration from 0s to 2.5s",
		frontCamera + "  gpsd: x":           "it belongs at the top level",
		frontCamera + "  key: x":            ":5: cameras[0].key: give exactly one",
		frontCamera + "- name: Front":       `:5: cameras[1].name: another camera is named "Front"`,
		frontCamera + "- name: ../rear":     `:5: cameras[1].name: expected 1 to 32 letters`,
		frontCamera + "- key_file: missing": ":5: cameras[1].key_file: read the stream key",
		frontCamera + "spool_limit: 32":     ":5: spool_limit: expected a size",
		frontCamera + "spool_limit: 1,5GB":  ":5: spool_limit: expected a size",
		frontCamera + "modems: [{interface: a0, monthly_budget: 20}]":                    ":5: modems[0].monthly_budget: expected a size",
		frontCamera + "modems: [{interface: a0, monthly_budget: 20GB, unmetered: true}]": ":5: modems[0].monthly_budget: an unmetered interface has no budget",
		frontCamera + "dscp: 64":               ":5: dscp: expected a number from 0 to 63",
		frontCamera + "modems: [{}]":           ":5: modems[0].interface: expected the name",
		frontCamera + "modems:\n- a0, a1":      `:6: modems[0].interface: expected the name of one network interface`,
		frontCamera + "modems: [/dev/ttyUSB0]": `not "/dev/ttyUSB0"`,
		frontCamera + "modems: [name: wwan0]":  "expected one of interface, monthly_budget, unmetered",
		frontCamera + "interfaces: [wwan0]":    "expected one of cameras, dscp, gpsd, locked, modems, spool_limit",
		frontCamera + "no_audio: true":         "indent it under an item of `cameras:`",
		frontCamera + "locked: [sorce]":        `:5: locked: expected all or any of source,`,
		frontCamera + "  locked: modems":       `:5: cameras[0].locked: expected all or any of source,`,
		frontCamera + "gpsd: localhost":        ":5: gpsd: expected a host and port",
		frontCamera + "- key: rear.key":        "for a path, use key_file",
	} {
		_, err := loadVehicleText(t, text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestLocksOfAVehicleCoverItsCamerasButNotTheReverse(t *testing.T) {
	vehicle, err := loadVehicleText(t, "locked: no_audio, dscp\n"+frontCamera+"  locked: all\n- {name: rear, key_file: front.key, source: x}")
	require.NoError(t, err)
	assert.True(t, vehicle.IsLocked(0, "source"))
	assert.False(t, vehicle.IsLocked(0, "modems"))
	assert.True(t, vehicle.IsLocked(0, "dscp"))
	assert.True(t, vehicle.IsLocked(1, "no_audio"))
	assert.False(t, vehicle.IsLocked(1, "source"))
}
