package media

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDistanceFollowsTheGreatCircle(t *testing.T) {
	for name, test := range map[string]struct {
		from, to       Position
		expectedMeters float64
	}{
		"Paris to London":         {Position{Latitude: 48.8566, Longitude: 2.3522}, Position{Latitude: 51.5074, Longitude: -0.1278}, 343_560},
		"across the antimeridian": {Position{Longitude: 179.995}, Position{Longitude: -179.995}, 1112},
		"across the pole":         {Position{Latitude: 89.995}, Position{Latitude: 89.995, Longitude: 180}, 1112},
	} {
		assert.InEpsilon(t, test.expectedMeters, test.from.DistanceTo(test.to), 0.001, name)
	}
}
