package settings

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
)

func buildDocument(timeMs int64, namesAndTexts ...string) Document {
	document := Document{Revision: Revision{1, timeMs}, Values: map[string]Value{}}
	for index := 0; index < len(namesAndTexts); index += 2 {
		document.Values[namesAndTexts[index]] = Value{namesAndTexts[index+1], timeMs}
	}
	return document
}

func buildVehicle() config.Vehicle {
	camera := config.Camera{Source: "/dev/video.pipe", MinBitrateKbps: 300, MaxBitrateKbps: 1500}
	return config.Vehicle{Cameras: []config.Camera{camera, camera}, Modems: []config.Modem{{Interface: "wwan0"}}, DSCP: config.DefaultDSCP}
}

func TestEverySettingThatCanBeLockedHasAField(t *testing.T) {
	assert.Len(t, fields, len(Names))
	for _, name := range Names {
		assert.Contains(t, fields, name)
	}
}

func TestDocumentReplacesEachSetting(t *testing.T) {
	local := buildVehicle()
	resolution, err := Resolve(local, []Document{buildDocument(1,
		"source", "rtsp://user:secret@camera/main", "low_source", "udp://:5000", "no_audio", "true", "source_delay", "1s", "min_bitrate_kbps", "400",
		"max_bitrate_kbps", "900", "modems", "wwan0, wwan1:20GB,wlan0:unmetered", "spool_limit", "32GB", "dscp", "0", "gpsd", "localhost:2947"), {}})
	require.NoError(t, err)
	assert.Equal(t, config.Vehicle{
		Cameras: []config.Camera{{
			Source: "rtsp://user:secret@camera/main", LowSource: "udp://:5000", NoAudio: true, SourceDelay: media.NewSourceDelay(1e9),
			MinBitrateKbps: 400, MaxBitrateKbps: 900,
		}, local.Cameras[1]},
		Modems:     []config.Modem{{Interface: "wwan0"}, {Interface: "wwan1", MonthlyBudget: 20e9}, {Interface: "wlan0", IsUnmetered: true}},
		SpoolLimit: 32e9, GPSDAddress: "localhost:2947",
	}, resolution.Vehicle)
	assert.Equal(t, buildVehicle(), local)
	var values []string
	for _, setting := range resolution.ListSettings(0) {
		values = append(values, setting.Value)
	}
	assert.Equal(t, "rtsp://camera/… udp://:5000 true 1s 400 900 wwan0,wwan1:20GB,wlan0:unmetered 32GB 0 localhost:2947", strings.Join(values, " "))
	assert.Equal(t, Setting{"source", "(a file or a pipe)", OriginVehicle}, resolution.ListSettings(1)[0])
}

func TestRemoteValueNamesNoFilePipeOrProgram(t *testing.T) {
	locations := []string{
		"/etc/shadow", "clip.mp4", "-", "", "file:///etc/shadow", "FILE://x", "pipe:0", "unix:///run/x", "exec://id", "rtsp:/etc/shadow", "rtsp:x",
		" rtsp://camera", "./rtsp://camera", "rtsp+file://x", "/x\nrtsp://camera", "rtsp://camera\x00", "srt://h:1?file=/x", "udp://:1?fifo=/x",
		"udp://:1?interface=../x",
	}
	for name, texts := range map[string][]string{
		"source": append(locations, "none"), "low_source": locations,
		"modems":         {"../x", "..", "a/b", "/dev/ttyUSB0", "wwan0,", "a b"},
		"gpsd":           {"/run/gpsd.sock", "/run/gpsd:1", "unix:/run/x", ":2947"},
		"key_file":       {"/etc/shadow"},
		"control_socket": {"/etc/cron.d/x"},
		"loop":           {"true"},
		"locked":         {""},
	} {
		for _, text := range texts {
			assert.Error(t, Change{Set: map[string]string{name: text}}.Validate(), "%s=%q", name, text)
			if resolution, err := Resolve(buildVehicle(), []Document{buildDocument(1, name, text), {}}); err == nil {
				assert.Equal(t, buildVehicle(), resolution.Vehicle, "%s=%q", name, text)
			}
		}
	}
}

func TestInvalidChangeNamesTheSettingAndNoSecret(t *testing.T) {
	for expected, change := range map[string]Change{
		"source: the URL is malformed":              {Set: map[string]string{"source": "rtsp://user:secret/x@camera"}},
		"source: expected an rtsp":                  {Set: map[string]string{"source": "http://user:secret@camera"}},
		"source: the value has 1030 bytes":          {Set: map[string]string{"source": "rtsp://secret" + strings.Repeat("x", 1017)}},
		`"(not shown)" is not a setting`:            {Set: map[string]string{"rtsp://user:secret@camera?a": "b"}},
		`"sorce" is not a setting`:                  {Reset: []string{"sorce"}},
		"modems: item 2 is malformed":               {Set: map[string]string{"modems": "wwan0,rtsp://secret"}},
		`modems: interface "a" is given twice`:      {Set: map[string]string{"modems": "a,a:1GB"}},
		"modems: 9 modems are given":                {Set: map[string]string{"modems": "a,b,c,d,e,f,g,h,i"}},
		"spool_limit: expected a size from 100MB":   {Set: map[string]string{"spool_limit": "32MB"}},
		"max_bitrate_kbps: expected a whole number": {Set: map[string]string{"max_bitrate_kbps": "2"}},
		"dscp is both set and reset":                {Set: map[string]string{"dscp": "0"}, Reset: []string{"dscp"}},
	} {
		if err := change.Validate(); assert.ErrorContains(t, err, expected) {
			assert.NotContains(t, err.Error(), "secret")
		}
	}
}

func TestShownURLHasNoSecret(t *testing.T) {
	for text, expected := range map[string]string{
		"rtsp://user:secret@camera:554":          "rtsp://camera:554/…",
		"rtsps://camera/password=secret":         "rtsps://camera/…",
		"rtmp://:1935/live/secret":               "rtmp://:1935/…",
		"srt://host:9000?passphrase=secret67890": "srt://host:9000/…",
		"rtsp://user:secret/x@camera":            "(invalid)",
	} {
		assert.Equal(t, expected, FormatValue("source", text))
	}
}

func TestLockedAndUnknownSettingsAreIgnoredAndTheRestApplies(t *testing.T) {
	local := buildVehicle()
	local.Locked, local.Cameras[0].Locked, local.Cameras[1].Source = config.Locks{"modems"}, config.Locks{"no_audio"}, "-"
	resolution, err := Resolve(local, []Document{
		buildDocument(1, "modems", "wwan9", "no_audio", "true", "max_bitrate_kbps", "200", "zoom", "2"), buildDocument(1, "source", "udp://:1"),
	})
	require.NoError(t, err)
	local.Cameras[0].MinBitrateKbps, local.Cameras[0].MaxBitrateKbps = 200, 200
	assert.Equal(t, local, resolution.Vehicle)
	assert.Equal(t, [][]string{
		{"no_audio is locked on the vehicle", "modems is locked on the vehicle", `this agent does not know "zoom"`}, {"source is locked on the vehicle"},
	}, resolution.Ignored)
}

func TestLatestValueOfAVehicleSettingApplies(t *testing.T) {
	earlier, err := buildDocument(1, "dscp", "10").ApplyChange(Change{Set: map[string]string{"no_audio": "true"}}, 3)
	require.NoError(t, err)
	resolution, err := Resolve(buildVehicle(), []Document{earlier, buildDocument(2, "dscp", "20")})
	require.NoError(t, err)
	assert.EqualValues(t, 20, resolution.Vehicle.DSCP)
	assert.Equal(t, [][]string{{"another camera of the vehicle has a later value of dscp"}, nil}, resolution.Ignored)
}

func TestRevisionRisesAlthoughTheClockStepsBack(t *testing.T) {
	first := buildDocument(100, "dscp", "10", "min_bitrate_kbps", "500")
	next, err := first.ApplyChange(Change{Reset: []string{"dscp"}}, 50)
	require.NoError(t, err)
	assert.Equal(t, Document{Revision: Revision{2, 101}, Values: map[string]Value{"min_bitrate_kbps": {"500", 100}}}, next)
	assert.Len(t, first.Values, 2)
	_, err = next.ApplyChange(Change{Set: map[string]string{"max_bitrate_kbps": "400"}}, 200)
	assert.EqualError(t, err, "min_bitrate_kbps 500 is above max_bitrate_kbps 400")
}

func FuzzRemoteValue(f *testing.F) {
	for index, text := range []string{"rtsp://u:p@h/x", "srt://:1?mode=listener", "true", "1s", "300", "900", "a,b:1GB", "1GB", "3", "[::1]:1"} {
		f.Add(uint8(index), text)
	}
	f.Fuzz(func(t *testing.T, index uint8, text string) {
		name, local := Names[int(index)%len(Names)], buildVehicle()
		resolution, err := Resolve(local, []Document{buildDocument(1, name, text), {}})
		if err != nil {
			return
		}
		for _, location := range []string{resolution.Vehicle.Cameras[0].Source, resolution.Vehicle.Cameras[0].LowSource} {
			if location != "" && location != local.Cameras[0].Source {
				require.Regexp(t, `^[A-Za-z]+://`, location)
			}
		}
		require.NotContains(t, FormatValue(name, text), "@")
	})
}

func FuzzParseReport(f *testing.F) {
	f.Add(Report{Revision{1, 2}, Revision{3, 4}, StateUndone, strings.Repeat("é\x1b", 200)}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		report := ParseReport(data)
		require.NotContains(t, report.Detail, "\x1b")
		if len(report.Detail) <= maxDetailLength {
			require.Equal(t, report, ParseReport(report.Encode()))
		}
	})
}
