package api_test

import (
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster"
)

// startGPSD returns the address of a gpsd that reports one fix to its first client.
func startGPSD(t *testing.T, latitude, longitude float64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(func() {
		_ = listener.Close()
		server.Wait()
	})
	server.Go(func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		fmt.Fprintf(connection, `{"class":"TPV","mode":3,"time":%q,"lat":%f,"lon":%f}`+"\n",
			time.Now().Format(time.RFC3339Nano), latitude, longitude)
		_, _ = io.Copy(io.Discard, connection)
	})
	return listener.Addr().String()
}

func TestCommandsThatCollectTheFootageOfAnIncident(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera := f.addPatrolCamera(t, "214")
	agent := newAgentCommand(t, camera.StreamKey, "testsrc=size=160x120:duration=2",
		"--spool-dir", t.TempDir(), "--gpsd", startGPSD(t, 60, 10))
	output, err := agent.CombinedOutput()
	require.NoError(t, err, "agent: %s", output)

	t.Run("a search radius is a circle", func(t *testing.T) {
		w := f.newWorkstation(t)
		// The camera is 278 m south and 278 m west of this point, so 393 m away.
		const search = "position search --latitude 60.0025 --longitude 10.005 --start 1h --radius "
		w.waitForOutput(search+"400", "214 patrol")
		assert.NotContains(t, w.runCommand(search+"300"), "patrol")
	})

	t.Run("an export warns of a period without video", func(t *testing.T) {
		w := f.newWorkstation(t)
		assert.Contains(t, w.runRedirected("export 214 --start 1h -o partial.zip", "output.txt"), "Warning: 214 is missing video")
		for _, outputPath := range []string{"empty.zip", "-"} {
			assert.Contains(t, w.runRedirected("export 214 --start 2h --end 1h -o "+outputPath, "output.txt"),
				"Warning: 214 has no video in this period")
		}
	})

	t.Run("an export warns of video on nodes that are down", func(t *testing.T) {
		detail, err := f.admin.GetCamera(t.Context(), camera.ID)
		require.NoError(t, err)
		w := f.newWorkstation(t)
		w.writeFile("admin.token", f.Administrator.APIToken)
		require.NoError(t, f.Kill(detail.OwnerNode-1))
		require.NoError(t, f.Kill(detail.ReplicaNode-1))
		assert.Regexp(t, "Warning: 214 has no video in this period: .* in an archive or on nodes that do not answer",
			w.runRedirected("export 214 --start 1h -o unavailable.zip --token-file admin.token", "output.txt"))
	})
}
