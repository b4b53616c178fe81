package api

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
)

func TestNearestIncompleteCamerasAreNamedAndAllAreCounted(t *testing.T) {
	incomplete := []client.IncompleteCamera{{Camera: 98, Reason: "no_contact"}, {Camera: 99, Reason: "lost"}}
	var latest []recording.Fix
	for id := range media.CameraID(30) {
		incomplete = append(incomplete, client.IncompleteCamera{Camera: id, Reason: "no_contact"})
		latest = append(latest, recording.Fix{Camera: id, Position: media.Position{Longitude: 150 + float64(id)}})
	}
	nearest, counts := selectNearestIncomplete(incomplete, latest, recording.Area{West: 179, South: -1, East: -179, North: 1})
	assert.Equal(t, map[string]int{"no_contact": 31, "lost": 1}, counts)
	assert.Equal(t, []media.CameraID{99, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20},
		convertSlice(nearest, func(camera client.IncompleteCamera) media.CameraID { return camera.Camera }))
}
