package pebblemonitor

import (
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sizeFileName is the file with the name and the synced size of the last manifest. A manifest that was cut between two
// records is valid for Pebble, which then drops the later tables. The file is only a lower bound, so it is not synced.
const sizeFileName = "SYNCED-SIZE"

func formatManifestSize(name string, size int64) string {
	text := fmt.Sprintf("%s %d", name, size)
	return fmt.Sprintf("%s %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// readManifestSize returns 0 unless the size file is intact and describes the manifest at path.
func readManifestSize(fileSystem vfs.FS, path string) (size int64) {
	file, err := fileSystem.Open(fileSystem.PathJoin(fileSystem.PathDir(path), sizeFileName))
	if err != nil {
		return 0
	}
	defer file.Close()
	name := fileSystem.PathBase(path)
	content, _ := io.ReadAll(io.LimitReader(file, 1<<10))
	if _, err := fmt.Sscanf(string(content), name+" %d", &size); err != nil || string(content) != formatManifestSize(name, size) {
		return 0
	}
	return size
}

// manifestFile updates the size file after each sync. An error in that leaves an earlier or an invalid size.
type manifestFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
	size       int64
}

func (f *manifestFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.size += int64(count)
	return count, err
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	if file, err := f.fileSystem.Create(f.fileSystem.PathJoin(f.fileSystem.PathDir(f.path), sizeFileName), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write([]byte(formatManifestSize(f.fileSystem.PathBase(f.path), f.size)))
		_ = file.Close()
	}
	return nil
}
