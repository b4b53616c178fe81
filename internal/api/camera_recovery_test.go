package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

func TestPlaceholderGetsNoKeyBeforeItIsMoved(t *testing.T) {
	placeholder, _ := fleet.ParseCameraOp(fleet.NewPlaceholderOp(7, media.NewTimestamp(time.Now())))
	_, err := (&Server{}).issueKey(t.Context(), &placeholder)
	require.ErrorContains(t, err, "camera move")
}
