package management

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const testCamera = 7

// fixture is a node that owns one camera, and that camera's agent.
type fixture struct {
	*Service
	// answer returns the result of a method, or a failure of the owner. With neither, the agent is silent.
	answer func(read wire.Read) ([]byte, wire.ReadFailure)

	mutex  sync.Mutex
	record *record.Record
	chunks []wire.Chunk
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{record: record.New(testCamera, wire.PublicKey{1})}
	f.record.EnrolledSpool, f.record.Configuration = 1, record.Configuration{Epoch: 1, Owner: f.Self(), Replica: mesh.Member{Node: 2, Process: 1}}
	f.Service = New(Config{Mesh: f, Agents: f, LookupRecord: f.lookupRecord, Registerer: prometheus.NewRegistry(),
		RenewKey: func(_ context.Context, holder *record.Record, key wire.PublicKey) (bool, error) {
			return false, f.editRecord(record.RenewKey(1, holder.PublicKey, holder.EnrolledSpool, key))
		},
	})
	go func() { assert.NoError(t, f.Run(t.Context())) }()
	return f
}

func (*fixture) Self() mesh.Member                           { return mesh.Member{Node: 1, Process: 1} }
func (*fixture) Send(mesh.NodeID, mesh.Kind, ...[]byte) bool { return true }
func (*fixture) Handle(mesh.Kind, mesh.Handler)              {}
func (*fixture) ReviewCameras([]media.CameraID)              {}

func (f *fixture) lookupRecord(media.CameraID) (*record.Record, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.record, true
}

func (f *fixture) editRecord(edit record.Edit) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.record = f.record.Clone()
	_, err := edit(f.record)
	return err
}

func (f *fixture) SendRead(camera media.CameraID, read wire.Read) {
	answer, failure := f.answer(read)
	for _, offset := range read.ListOffsets(int64(len(answer))) {
		if answer != nil || failure != 0 {
			data := answer[offset:min(offset+wire.ChunkSize, int64(len(answer)))]
			f.HandleAgentMessage(camera, wire.Chunk{ID: read.ID, Offset: offset, Size: int64(len(answer)), Data: data, Failure: failure}.Encode())
		}
	}
}

func (f *fixture) SendChunk(_ media.CameraID, chunk wire.Chunk) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.chunks = append(f.chunks, chunk)
}

func (f *fixture) takeChunks() (chunks []wire.Chunk) {
	time.Sleep(100 * time.Millisecond)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	chunks, f.chunks = f.chunks, nil
	return chunks
}

func compressText(text string) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte(text))
	writer.Close()
	return compressed.Bytes()
}

func TestCallEndsWithTheReasonInTime(t *testing.T) {
	for failure, expected := range map[wire.ReadFailure]struct {
		err     error
		timeout time.Duration
	}{
		0: {ErrSilent, silenceTimeout}, wire.ReadOffline: {ErrOffline, offlineTimeout},
		wire.ReadUnsupported: {ErrUnsupported, 0}, wire.ReadUnapproved: {ErrUnapproved, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, start := newFixture(t), time.Now()
			f.answer = func(wire.Read) ([]byte, wire.ReadFailure) { return nil, failure }
			_, err := f.Call(t.Context(), testCamera, "log", nil)
			require.Equal(t, expected.err, err)
			require.WithinRange(t, time.Now(), start.Add(expected.timeout), start.Add(expected.timeout+2*time.Second))
		})
	}
}

func TestLogOfAHostileAgentIsHarmless(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		fetchLog := func(answer []byte) (string, error) {
			f.answer = func(wire.Read) ([]byte, wire.ReadFailure) { return answer, 0 }
			return f.FetchLog(t.Context(), testCamera, 0)
		}
		text, err := fetchLog(compressText("a\x1b[2J\tb\xff\n"))
		require.NoError(t, err)
		require.Equal(t, "a\ufffd[2J\tb\ufffd\n", text)
		for _, answer := range [][]byte{compressText(strings.Repeat("a", 8*wire.MaxAnswerSize)), []byte("text"), make([]byte, wire.MaxAnswerSize+1)} {
			_, err = fetchLog(answer)
			require.Error(t, err)
		}
	})
}

func TestRotationReplacesAKeyFromAnEarlierAttemptToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.answer = func(read wire.Read) ([]byte, wire.ReadFailure) {
			return wire.PreparedKey{PublicKey: wire.PublicKey{read.SessionKey[0] + 1}, IsReused: read.SessionKey[0] == 1}.Encode(), 0
		}
		rotation, err := f.RotateKey(t.Context(), testCamera)
		require.NoError(t, err)
		require.Equal(t, Rotation{IsReplaced: true, IsConfirmed: true}, rotation)
		require.Equal(t, wire.PublicKey{3}, f.record.PublicKey)
	})
}

func TestRevocationDuringARotationWins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.answer = func(wire.Read) ([]byte, wire.ReadFailure) {
			require.NoError(t, f.editRecord(record.Revoke(1)))
			return wire.PreparedKey{PublicKey: wire.PublicKey{2}}.Encode(), 0
		}
		_, err := f.RotateKey(t.Context(), testCamera)
		require.Equal(t, ErrRevoked, err)
		require.True(t, f.record.Revoked)
		require.Equal(t, wire.PublicKey{1}, f.record.PublicKey)
	})
}

func TestFileIsOpenedOnceForATransferAndClosedAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, content := newFixture(t), bytes.Repeat([]byte("0123456789"), 300)
		var events []string
		f.ServeFiles("release/", func(_ context.Context, _ media.CameraID, name string) (File, error) {
			if events = append(events, "open "+name); name != "2.0" {
				return File{}, errors.New("no such release")
			}
			return File{Content: bytes.NewReader(content), Size: int64(len(content)), Close: func() { events = append(events, "close") }}, nil
		})
		f.HandleAgentMessage(testCamera, wire.Read{ID: 1, Name: "release/2.0", Mask: 1}.Encode())
		f.HandleAgentMessage(testCamera, wire.Read{ID: 1, Name: "release/2.0", Mask: 0xfffe}.Encode())
		chunks := f.takeChunks()
		require.Len(t, chunks, 3)
		require.Equal(t, content, slices.Concat(chunks[0].Data, chunks[1].Data, chunks[2].Data))

		for name, expected := range map[string]string{"release/3.0": "no such release", "/etc/passwd": "the cluster has no file"} {
			f.HandleAgentMessage(testCamera, wire.Read{ID: 2, Name: name, Mask: 1}.Encode())
			chunks = f.takeChunks()
			require.Equal(t, wire.ReadFailed, chunks[0].Failure)
			require.Contains(t, string(chunks[0].Data), expected)
		}
		time.Sleep(2 * fileIdleTimeout)
		synctest.Wait()
		require.Equal(t, []string{"open 2.0", "close", "open 3.0"}, events)
		require.Empty(t, f.downloads)
	})
}
