package rollout

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
)

const (
	// ReleaseKeyPrefix precedes the version.
	ReleaseKeyPrefix = "agent-releases/"
	directoryName    = "releases"
	// maxFileCount bounds the space that the releases take on each node.
	maxFileCount = 16
	// reservedBytes of the state disk are left to the control state.
	reservedBytes = 256 << 20
)

// storedFile describes the release file of one platform. Each node has the file itself in its state directory.
type storedFile struct {
	Header  []byte          `json:"header"`
	AddedAt media.Timestamp `json:"added_at"`
	AddedBy string          `json:"added_by"`
}

var releaseSchema = control.Schema[[]storedFile]{Prefix: ReleaseKeyPrefix, Version: 1}

func (f storedFile) parseHeader() release.Header {
	header, _ := release.ParseHeader(f.Header) // AddRelease has checked it.
	return header
}

// formatLocalName names a file by its header, which has the hash of the rest.
func formatLocalName(header []byte) string {
	hash := sha256.Sum256(header)
	return hex.EncodeToString(hash[:])
}

func (s *Service) getLocalPath(name string) string {
	return filepath.Join(s.config.StateDirectory, directoryName, name)
}

func (s *Service) listFiles() (files []storedFile) {
	for _, row := range s.releases.Rows() {
		files = append(files, row.Value...)
	}
	return files
}

func (s *Service) describeFile(file storedFile) client.Release {
	header := file.parseHeader()
	_, err := os.Stat(s.getLocalPath(formatLocalName(file.Header)))
	return client.Release{
		Version: string(header.Version), Platform: header.Platform, Bytes: header.Payload.Size, KeyID: header.KeyID,
		AddedAt: file.AddedAt, AddedBy: file.AddedBy, Missing: err != nil,
	}
}

// ListReleases returns the releases, the newest first.
func (s *Service) ListReleases() []client.Release {
	releases := []client.Release{}
	for _, file := range s.listFiles() {
		releases = append(releases, s.describeFile(file))
	}
	slices.SortFunc(releases, func(a, b client.Release) int {
		return cmp.Or(release.Version(b.Version).Compare(release.Version(a.Version)), cmp.Compare(a.Version, b.Version), cmp.Compare(a.Platform, b.Platform))
	})
	return releases
}

// findPlatform returns the index of the file for the platform of header, or -1, and an error if that is another file.
func findPlatform(files []storedFile, header release.Header) (int, error) {
	index := slices.IndexFunc(files, func(file storedFile) bool { return file.parseHeader().Platform == header.Platform })
	if index >= 0 && !bytes.Equal(files[index].Header, header.Encoded) {
		return index, apierror.Errorf(apierror.Conflict, "the cluster has another file of release %s for %s; delete that release first", header.Version, header.Platform)
	}
	return index, nil
}

// AddRelease lists a release file once this node and another have synced it.
func (s *Service) AddRelease(ctx context.Context, data []byte, actor string) (client.Release, error) {
	header, err := release.ParseHeader(data)
	if err == nil {
		err = header.Payload.Verify(bytes.NewReader(data[len(header.Encoded):]))
	}
	if err != nil {
		return client.Release{}, apierror.Errorf(apierror.Invalid, "read the release file: %v", err)
	}
	if err := s.config.Store.Sync(ctx); err != nil {
		return client.Release{}, err
	}
	row, _ := s.releases.Get(string(header.Version))
	if index, err := findPlatform(row.Value, header); err != nil {
		return client.Release{}, err
	} else if index < 0 && len(s.listFiles()) >= maxFileCount {
		return client.Release{}, apierror.Errorf(apierror.Conflict, "the cluster has the limit of %d release files; delete an old release first", maxFileCount)
	}
	if err := s.saveFile(header, bytes.NewReader(data[len(header.Encoded):])); err != nil {
		return client.Release{}, apierror.Errorf(apierror.Unavailable, "store the release on this node: %v", err)
	}
	if err := s.requestSecondCopy(ctx, header); err != nil {
		return client.Release{}, apierror.Errorf(apierror.Unavailable, "store the release on a second node: %v", err)
	}
	added := storedFile{Header: header.Encoded, AddedAt: s.config.Now(), AddedBy: actor}
	_, err = releaseSchema.Modify(ctx, s.config.Store, string(header.Version), func(files *[]storedFile, _ bool) error {
		index, err := findPlatform(*files, header)
		if index < 0 {
			*files = append(*files, added)
		} else {
			added = (*files)[index]
		}
		return err
	})
	return s.describeFile(added), err
}

// DeleteRelease removes a version for all platforms. Each node then deletes its files.
func (s *Service) DeleteRelease(ctx context.Context, version string) error {
	return s.commitPlan(ctx, func() ([]control.Op, error) {
		row, err := s.findRelease(version)
		if err != nil {
			return nil, err
		}
		for _, user := range s.rollouts.Rows() {
			if string(user.Value.Version) == version && !user.Value.hasEnded() {
				return nil, apierror.Errorf(apierror.Conflict, "rollout %s uses release %s; cancel that first", user.Name, version)
			}
		}
		return []control.Op{releaseSchema.DeleteOp(version).IfRevision(row.Revision)}, nil
	})
}

// saveFile verifies payload, and syncs the file.
func (s *Service) saveFile(header release.Header, payload io.Reader) error {
	path := s.getLocalPath(formatLocalName(header.Encoded))
	if !s.config.HasFreeBytes(header.Payload.Size + reservedBytes) {
		return fmt.Errorf("state_directory has less than %d MiB free", (header.Payload.Size+reservedBytes)>>20)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // removeUnlistedFiles deletes what is left.
	if _, err := file.Write(header.Encoded); err != nil {
		return err
	}
	if err := header.Payload.Verify(io.TeeReader(payload, syncingWriter{file.File})); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return errors.Join(statedir.SyncParent(path), statedir.SyncParent(filepath.Dir(path)))
}

// syncingWriter syncs each mebibyte. One sync of a whole release would delay those of etcd on the same disk.
type syncingWriter struct{ file *os.File }

func (w syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if end, _ := w.file.Seek(0, io.SeekCurrent); err == nil && end>>20 != (end-int64(count))>>20 {
		err = w.file.Sync()
	}
	return count, err
}

// OpenFile returns this node's copy of the release called name, if camera is being offered that. contentID is the same on each node.
func (s *Service) OpenFile(camera media.CameraID, name string) (file *os.File, size int64, contentID uint64, err error) {
	offered := s.assignments.Load().findOffer(camera)
	if offered == nil || offered.headers[name].Encoded == nil {
		return nil, 0, 0, fmt.Errorf("the camera is not offered the release %.64q", name)
	}
	header := offered.headers[name]
	if file, err = os.Open(s.getLocalPath(formatLocalName(header.Encoded))); err != nil {
		return nil, 0, 0, errors.New("the camera's node has no copy of the release yet")
	}
	return file, int64(len(header.Encoded)) + header.Payload.Size, xxhash.Sum64(header.Encoded), nil
}
