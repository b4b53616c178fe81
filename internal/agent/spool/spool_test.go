package spool

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBacklogSurvivesARestartInOrder(t *testing.T) {
	f := newOpenFixture(t)
	id := f.ID()
	f.appendFrames(100)
	f.uploadFrames(40)
	require.NoError(t, f.Close())
	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.startRun()
	f.appendFrames(10)

	assert.Equal(t, id, f.ID())
	assert.Equal(t, listNumbers(40, 110), f.uploadAll())
}

func TestAcknowledgementFreesSpace(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(300)
	require.Greater(t, len(f.listSegments()), 5)
	f.uploadAll()
	assert.LessOrEqual(t, len(f.listSegments()), 1)
	assert.Less(t, f.Status().DiskBytes, int64(minSegmentSize))
	require.NoError(t, f.Close())
	assert.Empty(t, f.listSegments())
}

func TestFullSpoolKeepsTheOldestAndTheNewestFramesAndCountsTheRest(t *testing.T) {
	f := newFixture(t)
	f.limit, f.payloadSize = 1_010_000, 100_000
	f.startRun()
	f.appendFrames(120)

	const onDisk, inMemory = 10, maxQueuedBytes / 100_000
	assert.True(t, f.Status().Full)
	assert.Equal(t, 120-onDisk-inMemory, f.Status().LostFrames)
	assert.Equal(t, append(listNumbers(0, onDisk), listNumbers(120-inMemory, 120)...), f.uploadAll())
}

func TestCloseReportsFramesThatDoNotFit(t *testing.T) {
	f := newFixture(t)
	f.limit = 20_000
	f.startRun()
	f.appendFrames(5)
	assert.EqualError(t, f.Close(), `close spool "spool": 3 frames could not be written`)
}

func TestBacklogIsNeverGivenToAnotherCamera(t *testing.T) {
	f := newOpenFixture(t)
	f.SetMetadata(Metadata{HighestEpoch: 9})
	f.appendFrames(3)
	f.settings.Camera = "camera 2"
	require.ErrorContains(t, f.tryStartRun(), "3 unacknowledged frames of camera 1, but the stream key is for camera 2")

	f.settings.Camera = "camera 1"
	f.startRun()
	assert.Len(t, f.uploadAll(), 3)
	require.NoError(t, f.Close())
	f.settings.Camera = "camera 2"
	f.startRun()
	assert.Zero(t, f.Metadata(), "an empty spool starts afresh")
}

func TestNewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(3)
	f.editFile(stateFileNames[0], func(data []byte) []byte {
		data[len(stateMagic)]++
		body := data[stateHeaderSize:][:binary.BigEndian.Uint32(data[4:])]
		binary.BigEndian.PutUint32(data[8:], checksumState(data[:8], body))
		return data
	})
	assert.EqualError(t, f.tryStartRun(), `open spool "spool": format version 4 is newer than supported version 3`)
	assert.Len(t, f.listSegments(), 1)
}

func TestSpoolOfFormatVersion1KeepsItsSequencesAndAcknowledgements(t *testing.T) {
	f := newOpenFixture(t)
	f.appendFrames(50)
	type cborMap = map[int]any
	savedRun := cborMap{1: 0, 2: f.settings.Run, 3: plainCipher{}.WrappedKey(), 4: []cborMap{{1: 0, 2: 1000, 3: 7 << 32}}, 5: 10}
	body, err := cbor.Marshal(cborMap{1: f.ID(), 2: f.settings.Camera, 4: []cborMap{savedRun}})
	require.NoError(t, err)
	f.editFile(stateFileNames[0], func([]byte) []byte {
		header := binary.BigEndian.AppendUint32([]byte("FCS\x01"), uint32(len(body)))
		return append(binary.BigEndian.AppendUint32(header, checksumState(header, body)), body...)
	})
	f.startRun()
	assert.EqualValues(t, uint64(7<<32+10), f.Sendable()[0].Start)
	assert.Equal(t, listNumbers(10, 50), f.uploadAll())
}

func TestLockExcludesASecondAgent(t *testing.T) {
	directory := t.TempDir() + "/new/spool"
	lock, err := Lock(vfs.Default, directory)
	require.NoError(t, err)
	defer lock.Close()
	_, err = Lock(vfs.Default, directory)
	assert.ErrorContains(t, err, "another agent may be using it")
}

func FuzzParseSegment(f *testing.F) {
	header := encodeSegmentHeader(1, &run{WrappedKey: []byte("key")})
	f.Add(appendRecord(header, Record{Index: 7}, func(buffer []byte) []byte { return append(buffer, "payload"...) }))
	f.Fuzz(func(t *testing.T, data []byte) {
		records := parseSegment(data, 0).records
		for i := 1; i < len(records); i++ {
			require.Less(t, records[i-1].Index, records[i].Index)
		}
	})
}

func FuzzParseSegmentName(f *testing.F) {
	f.Add("00000001-00000000000000ff-00000002.open")
	f.Add("00000001-00000000000000ff-00000002-00000009.segment")
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, ok := parseSegmentName(name); ok {
			require.Regexp(t, `^[0-9a-f-]{34}(\.open|-[0-9a-f]{8}\.segment)(\.[1-3])?$`, name)
			require.LessOrEqual(t, parsed.first, parsed.end)
		}
	})
}

func FuzzParseState(f *testing.F) {
	f.Add((&state{ID: 1, Runs: []*run{{ID: 2, Logs: [4]frameLog{{Bindings: []binding{{0, 5, 9}}}}}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseState(data); err == nil {
			again, err := parseState(parsed.encode())
			require.NoError(t, err)
			require.Equal(t, parsed, again)
		}
	})
}
