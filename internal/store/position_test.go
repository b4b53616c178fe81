package store

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestCircleExcludesTheCornersOfItsBox(t *testing.T) {
	for _, test := range []struct {
		center, position media.Position
		isInside         bool
	}{
		{media.Position{Latitude: 60, Longitude: 10}, media.Position{Latitude: 60.0026, Longitude: 10}, true},     // 289 m
		{media.Position{Latitude: 60, Longitude: 10}, media.Position{Latitude: 60, Longitude: 10.0053}, true},     // 295 m
		{media.Position{Latitude: 60, Longitude: 10}, media.Position{Latitude: 60.002, Longitude: 10.004}, false}, // 314 m
		{media.Position{Longitude: 179.999}, media.Position{Longitude: -179.999}, true},                           // 222 m
		{media.Position{Latitude: 89.999, Longitude: 0}, media.Position{Latitude: 89.999, Longitude: 180}, true},  // 222 m
	} {
		assert.Equal(t, test.isInside, NewCircle(test.center, 300).contains(test.position), "%+v", test)
	}
}
