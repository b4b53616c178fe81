//go:build knownissues

package gateway_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func TestKnownIssueVideoOfACallerAfterTheEndOfTheLinkIsNotSaved(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	gateway := f.startGateway("only")
	link, pushURL := f.claimCallerLink(gateway, 600)
	camera, ended := client.CameraKey{ID: link.Camera, Name: link.Name}, f.startEncoder(pushURL, gateway)
	f.waitForHolder(camera, gateway)

	gateway.Signal(syscall.SIGSTOP) // It hears of nothing, and the caller's video waits in its socket.
	_, err := f.admin.EndCallerLink(t.Context(), link.Camera)
	require.NoError(t, err)
	endedAt := time.Now()
	for index := range f.Nodes() {
		require.NoError(t, f.Pause(index))
	}
	gateway.Signal(syscall.SIGCONT)
	time.Sleep(4 * time.Second)
	for index := range f.Nodes() {
		require.NoError(t, f.Resume(index))
	}
	waitForEnd(t, "the call", ended)
	afterEnd := client.NewTimeRange(endedAt.Add(time.Second), time.Now())
	require.Never(t, func() bool { return f.countPictures(camera, afterEnd) > 0 }, 20*time.Second, 200*time.Millisecond)
}
