package source

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	srt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// watchErrors runs the source at location until the test ends, and returns its reported errors.
func watchErrors(t *testing.T, location string) <-chan error {
	reports := make(chan error, 1000)
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		config := Config{Location: location, Now: media.Now, Logger: slog.New(slog.DiscardHandler), OnError: func(err error) { reports <- err }}
		assert.ErrorIs(t, Run(t.Context(), config), context.Canceled)
		close(reports)
	})
	t.Cleanup(goroutine.Wait)
	return reports
}

func TestSRTOptionsAfterAStreamIDApplyAndRejectionsNameTheirCause(t *testing.T) {
	const streamID, passphrase = "#!::r=camera,u=a@b;c", "correct#passphrase"
	free, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, free.Close())
	address := free.LocalAddr().String()
	listener := "srt://" + address + "?mode=listener&streamid=" + streamID + "&passphrase=" + passphrase
	listenerErrors := watchErrors(t, listener)
	require.ErrorContains(t, <-listenerErrors, "the encoder has not connected")

	for options, expected := range map[string]string{
		"streamid=" + streamID:                                  "only one side has a passphrase",
		"streamid=" + streamID + "&passphrase=wrong-passphrase": "the passphrase is wrong",
		"streamid=other&passphrase=" + passphrase:               "the stream ID is unknown",
	} {
		t.Run(expected, func(t *testing.T) { assert.ErrorContains(t, <-watchErrors(t, "srt://"+address+"?"+options), expected) })
	}
	require.ErrorContains(t, <-listenerErrors, "refused the SRT caller")

	config := srt.DefaultConfig()
	config.StreamId, config.Passphrase = streamID, passphrase
	connection, err := srt.DialWithContext(t.Context(), "srt", address, config)
	require.NoError(t, err)
	connection.Close()
}

func TestMalformedSocketOptionsAreRefusedWithoutTheirValues(t *testing.T) {
	for location, expected := range map[string]string{
		"srt://:9000?pasphrase=secretsecret":                  `option "pasphrase" is unknown`,
		"srt://:9000?passphrase=long-enough&secret":           "option 2 of the URL is not NAME=VALUE",
		"srt://:9000?passphrase=":                             "option 1 of the URL is not NAME=VALUE",
		"srt://:9000?passphrase=secret":                       "between 10 and 80 bytes",
		"srt://:9000?passphrase=secretsecret&passphrase=1234": `option "passphrase" is given twice`,
		"srt://:9000?passphrase=100%secretsecret":             "write a % as %25",
		"srt://:9000?latency=200ms":                           "not an integer",
		"srt://:9000?rcvlatency=200000":                       "give it in milliseconds",
		"srt://:9000#passphrase=secretsecret":                 "the URL is malformed",
		"srt://:9000/passphrase=secretsecret":                 "has no path",
		"srt://user:secretsecret@127.0.0.1:9000":              "user name and password",
		"srt://127.0.0.1:9000?interface=lo":                   "needs mode=listener",
		"udp://127.0.0.1:9000?passphrase=secretsecret":        `option "passphrase" is unknown`,
		"udp://127.0.0.1:70000":                               "invalid port",
	} {
		_, _, err := collectFrames(t, Config{Location: location}, 0)
		require.ErrorContains(t, err, expected, location)
		assert.NotContains(t, err.Error(), "secret")
	}
}
