package main

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
)

func TestVerifySucceedsOnlyWithTheSignersKey(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	var archive bytes.Buffer
	exporter := export.Exporter{Key: privateKey}
	exporter.ReadTrack = func(_ media.CameraID, track media.Track, times media.TimeRange, addGap func(export.Gap)) iter.Seq2[media.Frame, error] {
		addGap(export.Gap{TimeRange: times, State: export.StateNotUploaded, Track: track})
		return func(func(media.Frame, error) bool) {}
	}
	require.NoError(t, exporter.WriteArchive(&archive, export.Request{Cameras: []export.Camera{{ID: 1, Name: "Unit 214"}}, Range: media.TimeRange{End: 2e6}}))
	path := filepath.Join(t.TempDir(), "incident.zip")
	require.NoError(t, os.WriteFile(path, archive.Bytes(), 0o600))
	runVerify := func(key string, flags ...string) (string, error) {
		var output bytes.Buffer
		command := newVerifyCommand()
		command.SetOut(&output)
		command.SetErr(&output)
		command.SetArgs(append([]string{path, "--public-key", key}, flags...))
		err := command.Execute()
		return output.String(), err
	}

	output, err := runVerify(export.FormatKey(publicKey) + "\r\n")
	require.NoError(t, err)
	require.Contains(t, output, "video gap of 2s")
	require.Contains(t, output, "audio gap of 2s")
	require.Contains(t, output, "Verified")
	output, err = runVerify("")
	exit, _ := errors.AsType[exitError](err)
	require.Equal(t, exitCodeSignerUnknown, exit.code)
	require.NotContains(t, output, "Verified")
	_, err = runVerify(export.FormatKey(make([]byte, ed25519.PublicKeySize)))
	require.ErrorContains(t, err, "not by the trusted key")
	_, err = runVerify("key.txt")
	require.ErrorContains(t, err, "base64")

	fingerprint := export.FormatFingerprint(publicKey)
	output, err = runVerify("", "--fingerprint", strings.ToLower(strings.ReplaceAll(fingerprint, " ", ":")))
	require.NoError(t, err)
	require.Contains(t, output, "Verified")
	_, err = runVerify("", "--fingerprint", export.FormatFingerprint(nil))
	require.ErrorContains(t, err, "not the trusted fingerprint")
	_, err = runVerify("", "--fingerprint", fingerprint[:9])
	require.ErrorContains(t, err, "64 hexadecimal digits")

	t.Run("after the documented check with OpenSSL", func(t *testing.T) {
		document, err := os.ReadFile("../../docs/export.md")
		require.NoError(t, err)
		recipe := exec.Command("bash", "-ec", regexp.MustCompile(`(    .*\n)+    openssl .*\n(    .*\n)*`).FindString(string(document)))
		recipe.Dir = filepath.Dir(path)
		require.NoError(t, os.WriteFile(filepath.Join(recipe.Dir, "county-export-key.txt"), []byte(export.FormatKey(publicKey)+"\n"), 0o600))
		output, err := recipe.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "Signature Verified Successfully")
		path = filepath.Join(recipe.Dir, "incident")
		_, err = runVerify(export.FormatKey(publicKey))
		require.NoError(t, err)
	})
}
