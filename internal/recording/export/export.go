// Package export writes and verifies evidence exports: a ZIP archive of MP4 files, a report, a manifest and
// the manifest's signature.
//
// It imports only media, media/h264 and continuity, and starts no goroutine.
package export

import (
	"archive/zip"
	"cmp"
	"compress/flate"
	"crypto/ed25519"
	"fmt"
	"io"
	"iter"
	"time"

	"example.com/fieldcam/internal/media"
)

// MaxCameras is the largest number of cameras in one export.
const MaxCameras = 1000

// Camera identifies an exported camera.
type Camera struct {
	ID   media.CameraID `json:"id"`
	Name string         `json:"name"`
	// FormerNames are the other names that the camera has had since the start of the range.
	FormerNames []string `json:"former_names,omitempty"`
	Events      []Event  `json:"events,omitempty"`
}

// Event is an alert or a bookmark.
type Event struct {
	Time media.Timestamp `json:"time"`
	Kind string          `json:"kind"`
	Text string          `json:"text,omitempty"`
	// CreatedAt is the time at which the cluster learned of the event.
	CreatedAt media.Timestamp `json:"created_at,omitzero"`
	// CreatedBy is empty for an event of the camera itself.
	CreatedBy      string          `json:"created_by,omitempty"`
	AcknowledgedAt media.Timestamp `json:"acknowledged_at,omitzero"`
	AcknowledgedBy string          `json:"acknowledged_by,omitempty"`
}

// Request selects the footage of an export.
type Request struct {
	Cameras    []Camera
	Range      media.TimeRange
	ExportedBy string
	CaseNumber string
	OmitAudio  bool
	// Location is the time zone of the report. It defaults to that of this host.
	Location *time.Location
	// UnreachableNodes did not answer when the events of Cameras were read.
	UnreachableNodes []string
	// MayLackEvents makes all of Range a gap of each camera's event track.
	MayLackEvents bool
}

// TrackReader returns the recorded frames of the series of track in sequence order, from the keyframe at or
// before times. While they are read, it passes the track's gaps to addGap.
type TrackReader func(camera media.CameraID, track media.Track, times media.TimeRange, addGap func(Gap)) iter.Seq2[media.Frame, error]

func omitAudio(readTrack TrackReader) TrackReader {
	return func(camera media.CameraID, track media.Track, times media.TimeRange, addGap func(Gap)) iter.Seq2[media.Frame, error] {
		if track == media.TrackAudio {
			return func(func(media.Frame, error) bool) {}
		}
		return readTrack(camera, track, times, addGap)
	}
}

// Exporter holds what an export needs besides its Request.
type Exporter struct {
	ReadTrack TrackReader
	Key       ed25519.PrivateKey
	Now       media.Timestamp
}

// WriteArchive streams the export of one or more cameras to w. After an error, what was written is not a valid archive.
func (e Exporter) WriteArchive(w io.Writer, request Request) error {
	output := archiveWriter{zip.NewWriter(w), e.Now}
	// A streaming reader finds the end of an entry of unknown size only if it is deflated. Video does not compress.
	output.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.NoCompression) })
	manifest := Manifest{
		Version: manifestVersion, PublicKey: e.Key.Public().(ed25519.PublicKey), CreatedAt: e.Now,
		ExportedBy: request.ExportedBy, CaseNumber: request.CaseNumber, Range: request.Range, AudioOmitted: request.OmitAudio,
		UnreachableNodes: request.UnreachableNodes,
	}
	if request.OmitAudio {
		e.ReadTrack = omitAudio(e.ReadTrack)
	}
	for _, camera := range request.Cameras {
		entry, err := e.writeCamera(output, camera, request)
		if err != nil {
			return fmt.Errorf("export camera %q: %w", camera.Name, err)
		}
		manifest.Cameras = append(manifest.Cameras, entry)
	}
	report, err := writeReport(output, manifest, cmp.Or(request.Location, time.Local))
	if err != nil {
		return err
	}
	encoded, err := encodeManifest(manifest, *report)
	if err != nil {
		return fmt.Errorf("encode manifest: %w", err)
	}
	encoded = append(encoded, '\n')
	if err := output.writeFile(manifestName, encoded); err != nil {
		return err
	}
	if err := output.writeFile(signatureName, ed25519.Sign(e.Key, encoded)); err != nil {
		return err
	}
	return output.Close()
}

type archiveWriter struct {
	*zip.Writer
	now media.Timestamp
}

func (a archiveWriter) createFile(name string) (io.Writer, error) {
	return a.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: a.now.Time()})
}

func (a archiveWriter) writeFile(name string, content []byte) error {
	file, err := a.createFile(name)
	if err == nil {
		_, err = file.Write(content)
	}
	return err
}
