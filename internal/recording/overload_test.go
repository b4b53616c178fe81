package recording

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store/storetest"
)

// overloadNode makes the peers of the node at index suspect it during each of their requests.
func (c *testCluster) overloadNode(index int) {
	c.meshes.DelayHeartbeats(index, 700*time.Millisecond)
	mux := c.meshes.Meshes[index].Mux()
	// A pattern with a host takes precedence.
	mux.HandleFunc("POST 127.0.0.1"+peercall.PathPrefix, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(450 * time.Millisecond)
		r.Host = ""
		mux.ServeHTTP(w, r)
	})
}

func TestReplayWaitsForASuspectedHolderWhileTheOtherIsStopped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, Config{RepairDelay: time.Hour})
	stream := storetest.NewStream(1)
	c.storeFrames(stream.Frames(0, 30), 2, 3)
	c.stopNode(3)
	c.overloadNode(2)
	frames, gaps := c.collectReplay(0, stream.Times(12, 25))
	require.Equal(t, stream.Frames(10, 25), frames)
	require.Empty(t, gaps)
}
