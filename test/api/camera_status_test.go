package api_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestAgentReportsReachTheOperators(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera := f.addPatrolCamera(t, "214")
	stopAgent := startAgent(t, camera.StreamKey, t.TempDir())
	f.waitForFootage(t, camera.ID)

	t.Run("a source error shows with the agent's version", func(t *testing.T) {
		source := httptest.NewServer(http.NotFoundHandler())
		defer source.Close()
		w := f.newWorkstation(t)
		w.writeFile("camera.key", w.runCommand("camera add 215"))
		agent := w.newCommand("agent --key-file camera.key --spool-dir spool --source rtsp://" + source.Listener.Addr().String())
		require.NoError(t, agent.Start())
		t.Cleanup(func() { _ = agent.Wait() })
		var failing client.CameraDetail
		waitUntil(t, "the source error is reported", func() bool {
			failing, _ = f.admin.GetCamera(t.Context(), camera.ID+1)
			return failing.SourceError != ""
		})
		require.Equal(t, client.CameraNoVideo, failing.State)
		require.Equal(t, "fieldcam version "+failing.AgentVersion+"\n", w.runCommand("--version"))
	})

	t.Run("the modem history survives the owner", func(t *testing.T) {
		detail, err := f.admin.GetCamera(t.Context(), camera.ID)
		require.NoError(t, err)
		survivor := f.newClient(t, detail.ReplicaNode-1, f.Administrator.APIToken)
		var before client.ModemUsageList
		waitUntil(t, "bytes are counted", func() bool {
			before, _ = survivor.ListModemUsage(t.Context(), "", "214")
			return before.TotalBytes > 0
		})
		w := f.newWorkstation(t)
		w.waitForOutput("modem history 214 --since 1h", "100%")
		stopAgent()
		require.NoError(t, f.Kill(detail.OwnerNode-1))

		history, err := survivor.FetchModemHistory(t.Context(), camera.ID)
		require.NoError(t, err)
		require.GreaterOrEqual(t, history.Modems[0].Months[0].SentBytes, before.Modems[0].SentBytes)
		require.NotEmpty(t, history.Modems[0].Minutes)
		w.waitForOutput("modem usage", "214 patrol "+history.Modems[0].Name)
		// The share depends on the time since the agent stopped.
		require.Regexp(t, history.Modems[0].Name+` .* [1-9]\d*% +\d+ `, w.runCommand("modem history 214 --since 1h"))
	})
}
