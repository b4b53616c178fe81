package export

import (
	"archive/zip"
	"bytes"
	"io"
	"io/fs"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// rewriteArchive copies archive, and passes each entry's header and compressed data through change.
func rewriteArchive(t *testing.T, archive []byte, change func(*zip.FileHeader, []byte) []byte) []byte {
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	for _, file := range openArchive(t, archive).File {
		input, err := file.OpenRaw()
		require.NoError(t, err)
		data, err := io.ReadAll(input)
		require.NoError(t, err)
		data = change(&file.FileHeader, data)
		entry, err := writer.CreateRaw(&file.FileHeader)
		require.NoError(t, err)
		_, err = entry.Write(data)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func TestVerifyRefusesAnArchiveThatExtractorsReadDifferently(t *testing.T) {
	archive := buildArchive(t, []media.Frame{newKeyframe(1, 0)})
	firstEntry := archive[:1+bytes.Index(archive[1:], []byte("PK\x03\x04"))]
	changeHeaders := func(change func(*zip.FileHeader)) []byte {
		return rewriteArchive(t, archive, func(header *zip.FileHeader, data []byte) []byte {
			change(header)
			return data
		})
	}
	changeByte := func(index int) []byte {
		return slices.Concat(archive[:index], []byte{archive[index] ^ 1}, archive[index+1:])
	}
	require.NoError(t, verifyArchive(t, changeHeaders(func(header *zip.FileHeader) { header.Flags = 0 })), "sizes in the local headers")
	for name, altered := range map[string][]byte{
		"Unicode path":   changeHeaders(func(header *zip.FileHeader) { header.Extra = []byte("up\x06\x00\x01CRC_x") }),
		"symbolic link":  changeHeaders(func(header *zip.FileHeader) { header.SetMode(fs.ModeSymlink) }),
		"local name":     bytes.Replace(archive, []byte(testFileName), []byte("X"+testFileName[1:]), 1),
		"directory size": changeByte(len(archive) - 10),
		"descriptor":     changeByte(len(firstEntry) - 1),
		"ZIP64 locator": changeHeaders(func(header *zip.FileHeader) {
			header.Extra = append([]byte("UT\x14\x00PK\x06\x07"), make([]byte, 16)...)
		}),
		"leading entry": slices.Concat(firstEntry, archive),
		"trailing data": slices.Concat(archive, firstEntry),
		"unlisted entry": rewriteArchive(t, archive, func(header *zip.FileHeader, data []byte) []byte {
			header.Flags = 0
			return append(data, firstEntry...)
		}),
		"entry after the deflate stream": rewriteArchive(t, archive, func(header *zip.FileHeader, data []byte) []byte {
			header.CompressedSize64 += uint64(len(firstEntry))
			return append(data, firstEntry...)
		}),
	} {
		t.Run(name, func(t *testing.T) { require.ErrorContains(t, verifyArchive(t, altered), "the archive was altered") })
	}
}

func TestLayoutWithZIP64EndRecordsIsAccepted(t *testing.T) {
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	for range math.MaxUint16 {
		_, err := writer.CreateHeader(&zip.FileHeader{Name: "a"})
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	archive := output.Bytes()
	require.NoError(t, checkZIPLayout(io.NewSectionReader(bytes.NewReader(archive), 0, int64(len(archive))), openArchive(t, archive).File))
}

func FuzzVerifyArchive(f *testing.F) {
	original := buildArchive(f, nil)
	f.Add(original)
	f.Fuzz(func(t *testing.T, archive []byte) {
		if verifyArchive(t, archive) == nil {
			require.Len(t, openArchive(t, archive).File, len(openArchive(t, original).File))
		}
	})
}
