package api

import (
	"context"
	"crypto/ed25519"
	"io"
	"iter"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/recording/export"
)

// Recording is the part of recording.Service that the API uses.
type Recording interface {
	Replay(ctx context.Context, camera media.CameraID, period media.TimeRange, series ...media.Series) iter.Seq2[recording.Item, error]
	Timeline(ctx context.Context, camera media.CameraID, period media.TimeRange, series ...media.Series) ([]recording.Interval, error)
	ListFixes(ctx context.Context, camera media.CameraID, period media.TimeRange) ([]recording.Fix, error)
	FindCameras(ctx context.Context, area recording.Area, period media.TimeRange) ([]recording.Sighting, error)
	Export(ctx context.Context, output io.Writer, request export.Request) error
	EstimateExportSize(ctx context.Context, request export.Request) (int64, error)
	ExportPublicKey() ed25519.PublicKey
	AddHold(ctx context.Context, hold recording.Hold) (recording.Hold, error)
	ReleaseHold(ctx context.Context, id string) error
	ListHolds() []recording.Hold
	SetRetention(ctx context.Context, rule recording.RetentionRule) error
	ListRetention() []recording.RetentionRule
	Status() recording.Status
}
