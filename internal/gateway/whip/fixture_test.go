package whip

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	validSecret   = "SECRET"
	frameInterval = 40 * time.Millisecond
	indexPrefix   = "index of picture"
	testTimeout   = time.Minute
)

// encodePictures returns one GOP, which is longer than any test waits for a keyframe.
var encodePictures = sync.OnceValues(func() ([][]byte, error) {
	delimiter := []byte{0, 0, 0, 1, 9}
	stream, err := exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=160x120:rate=25", "-frames:v", "1500", "-c:v", "libx264", "-threads", "1",
		"-preset", "ultrafast", "-b:v", "400k", "-x264-params", "aud=1:keyint=infinite:scenecut=0", "-f", "h264", "-").Output()
	var pictures [][]byte
	for _, picture := range bytes.Split(stream, delimiter)[1:] {
		pictures = append(pictures, picture[1:])
	}
	return pictures, err
})

// testCamera is a push.Session that keeps what it is given.
type testCamera struct {
	mutex        sync.Mutex
	frames       []source.Frame
	positions    []media.Position
	isDelayKnown atomic.Bool
	endCount     atomic.Int32
}

func (c *testCamera) GetCamera() media.CameraID  { return 1 }
func (c *testCamera) IsConnected() bool          { return true }
func (c *testCamera) SetDelayKnown(isKnown bool) { c.isDelayKnown.Store(isKnown) }

func (c *testCamera) CapturePosition(position media.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.positions = append(c.positions, position)
}

func (c *testCamera) Run(ctx context.Context, input *source.Input) error {
	defer c.endCount.Add(1)
	return source.Run(ctx, source.Config{Input: input, Now: media.Now, Logger: slog.New(slog.DiscardHandler), Emit: func(frame source.Frame) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.frames = append(c.frames, frame)
		return nil
	}})
}

func (c *testCamera) listFrames() []source.Frame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.frames)
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	require.Eventually(t, isTrue, testTimeout, 10*time.Millisecond, description)
}

type fixture struct {
	*Server
	url    string
	camera testCamera
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{}
	accept := func(_ context.Context, secret wire.PushSecret) (push.Session, error) {
		switch secret {
		case validSecret:
			return &f.camera, nil
		case "unavailable":
			return nil, context.DeadlineExceeded
		}
		return nil, push.ErrRefused
	}
	runPush := func(ctx context.Context, accepted push.Session, _ net.Addr, input *source.Input) {
		_ = accepted.Run(ctx, input)
	}
	// Another process may have the UDP port with the number of the free TCP port.
	waitUntil(t, "both ports are free", func() bool {
		f.Server, _ = New(Config{Listen: "127.0.0.1:0", Accept: accept, RunPush: runPush, OnRefusal: func(net.Addr, error) {}})
		return f.Server != nil
	})
	endpoint := httptest.NewServer(f.Server)
	t.Cleanup(func() {
		endpoint.Close()
		require.NoError(t, f.Close())
	})
	f.url = endpoint.URL
	return f
}

// sendRequest takes headers as names and values in turn, and returns the response with its body.
func (f *fixture) sendRequest(t *testing.T, method, path, body string, headers ...string) (status int, header http.Header, text string) {
	request, err := http.NewRequest(method, f.url+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", sdpContentType)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, string(data)
}
