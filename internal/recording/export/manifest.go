package export

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"

	"example.com/fieldcam/internal/media"
)

const (
	manifestVersion = 1
	manifestName    = "manifest.json"
	// signatureName holds the 64-byte Ed25519 signature of the manifest file's bytes.
	signatureName = "manifest.sig"
)

// States of a Gap that this package acts on. The others are those of a recording's timeline.
const (
	// StateNotUploaded marks pending backfill: a later export may contain this range.
	StateNotUploaded = "not_uploaded"
	// StateUndecodable marks recorded frames that are left out because they are malformed or a frame they depend on is missing.
	StateUndecodable = "undecodable"

	stateNeverCaptured = "never_captured"
	stateUnknown       = "unknown"
	stateUnavailable   = "unavailable"
)

// Manifest describes an export.
type Manifest struct {
	Version    int               `json:"version"`
	PublicKey  ed25519.PublicKey `json:"public_key"`
	CreatedAt  media.Timestamp   `json:"created_at"`
	ExportedBy string            `json:"exported_by"`
	CaseNumber string            `json:"case_number,omitempty"`
	Range      media.TimeRange   `json:"range"`
	Cameras    []CameraEntry     `json:"cameras"`
	// AudioOmitted means that the export was requested without audio.
	AudioOmitted bool `json:"audio_omitted,omitempty"`
	// UnreachableNodes did not answer, so the export lacks any events and acknowledgements that only they have.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
	// Report is nil in an export of an earlier release.
	Report *File `json:"-"`
}

// encodeManifest lists report as the last file of the first camera. The verifiers of earlier releases
// would call a file that is listed anywhere else an alteration.
func encodeManifest(manifest Manifest, report File) ([]byte, error) {
	manifest.Cameras = slices.Clone(manifest.Cameras)
	manifest.Cameras[0].Files = append(slices.Clip(manifest.Cameras[0].Files), report)
	return json.MarshalIndent(manifest, "", "  ")
}

// decodeManifest is the inverse of encodeManifest.
func decodeManifest(encoded []byte) (manifest Manifest, err error) {
	if err := json.Unmarshal(encoded, &manifest); err != nil || len(manifest.Cameras) == 0 {
		return manifest, err
	}
	files := manifest.Cameras[0].Files
	if last := len(files) - 1; last >= 0 && files[last].Name == reportName {
		manifest.Cameras[0].Files, manifest.Report = slices.Clip(files[:last]), &files[last]
	}
	return manifest, nil
}

// listFiles returns every file whose hash the manifest has.
func (m Manifest) listFiles() (files []File) {
	for _, camera := range m.Cameras {
		files = append(files, camera.Files...)
	}
	if m.Report != nil {
		files = append(files, *m.Report)
	}
	return files
}

// CameraEntry describes the export of one camera.
type CameraEntry struct {
	Camera
	Files []File `json:"files"`
	// Gaps are the parts of the range that each track lacks, by start time.
	Gaps []Gap `json:"gaps"`
	// TimesWithoutPosition are the parts of the range of over maxFixInterval that have no position, or all of it if there is
	// none. They are no Gaps, because the camera may have had no receiver or no fix.
	TimesWithoutPosition []media.TimeRange `json:"times_without_position,omitempty"`
	// PendingBackfill is set if any gap has StateNotUploaded.
	PendingBackfill bool `json:"pending_backfill"`
	// UndecodableFrameCount counts the recorded video frames that are in no file.
	UndecodableFrameCount int `json:"undecodable_frame_count"`
	// LowRateTimes are the capture times of the low-rate files' pictures, in runs. Only the report has them.
	LowRateTimes []media.TimeRange `json:"-"`
}

// HasVideo reports whether any file has main or low-rate video.
func (c CameraEntry) HasVideo() bool {
	return slices.ContainsFunc(c.Files, func(file File) bool { return file.Track.IsVideo() })
}

// HasH265 reports whether any file has H.265 video.
func (m Manifest) HasH265() bool { return slices.ContainsFunc(m.listFiles(), File.IsH265) }

// MayLackEvents reports whether the event track has a gap.
func (c CameraEntry) MayLackEvents() bool {
	return slices.ContainsFunc(c.Gaps, func(gap Gap) bool { return gap.Track == media.TrackEvent })
}

// Gap is a time range that one track lacks. A gap of TrackVideo also stands for the positions.
type Gap struct {
	media.TimeRange
	State string      `json:"state"`
	Track media.Track `json:"track"`
}

// File describes one file. Its frames are those of Track.
type File struct {
	Name  string      `json:"name"`
	Track media.Track `json:"track"`
	// VideoCodec is that of a file of video. The manifest omits it for H.264.
	VideoCodec media.VideoCodec `json:"video_codec,omitempty"`
	// Talk is nil unless the file has a dispatcher's speech.
	Talk   *Talk  `json:"talk,omitempty"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	// FirstCaptureTime is the capture time of the picture at playback position 0.
	FirstCaptureTime media.Timestamp `json:"first_capture_time"`
	LastCaptureTime  media.Timestamp `json:"last_capture_time"`
	FirstSequence    media.Sequence  `json:"first_sequence,string"`
	LastSequence     media.Sequence  `json:"last_sequence,string"`
	FrameCount       int             `json:"frame_count"`
	// MaxTimeUncertaintyMs bounds the error of the capture times that are not estimated.
	MaxTimeUncertaintyMs    int64 `json:"max_time_uncertainty_ms"`
	EstimatedTimeFrameCount int   `json:"estimated_time_frame_count"`
	ProvisionalFrameCount   int   `json:"provisional_frame_count"`
	AudioFrameCount         int   `json:"audio_frame_count"`
	// InvalidAudioFrameCount counts the recorded audio frames that an MP4 track cannot hold.
	InvalidAudioFrameCount int `json:"invalid_audio_frame_count,omitempty"`
	// IncompleteFrameCount is the number of pictures that are correct only in part, while an intra refresh follows a gap.
	IncompleteFrameCount int `json:"incomplete_frame_count,omitempty"`
}

// IsH265 reports whether f has H.265 video.
func (f File) IsH265() bool { return f.VideoCodec == media.CodecH265 }

func (f *File) addFrame(frame *media.Frame) {
	if f.FrameCount == 0 {
		f.FirstCaptureTime, f.FirstSequence = frame.CaptureTime, frame.Sequence
	}
	f.LastCaptureTime, f.LastSequence = frame.CaptureTime, frame.Sequence
	f.FrameCount++
	if frame.Flags&media.FlagEstimatedTime != 0 {
		f.EstimatedTimeFrameCount++
	} else {
		f.MaxTimeUncertaintyMs = max(f.MaxTimeUncertaintyMs, frame.TimeUncertainty.Milliseconds())
	}
	if frame.Flags&media.FlagProvisional != 0 {
		f.ProvisionalFrameCount++
	}
}
