package api

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAreaAroundAPoint(t *testing.T) {
	for rawQuery, expected := range map[string][]float64{
		"latitude=60&longitude=10&radius_m=1111.95":  {9.98, 59.99, 10.02, 60.01},
		"latitude=0&longitude=180&radius_m=1111.95":  {179.99, -0.01, -179.99, 0.01},
		"latitude=-90&longitude=10&radius_m=1111.95": {-180, -90, 180, -89.99},
		"bbox=-98.6,+39.8,-98.5,39.9":                {-98.6, 39.8, -98.5, 39.9},
	} {
		query, err := parseQuery(rawQuery)
		require.NoError(t, err)
		area := readArea(&query)
		require.NoError(t, query.err)
		require.InDeltaSlice(t, expected, []float64{area.West, area.South, area.East, area.North}, 1e-4, rawQuery)
	}
}

func FuzzReadQuery(f *testing.F) {
	const period = "&start=2027-01-01T00:00:00Z&end=2027-01-02T00:00:00Z"
	for _, seed := range []string{"bbox=1,2,3,4", "bbox=1,NaN,3,4", "bbox=1,4,3,2", "latitude=NaN&longitude=0&radius_m=1",
		"latitude=89&longitude=-180&radius_m=1e6"} {
		f.Add(seed + period)
	}
	f.Fuzz(func(t *testing.T, rawQuery string) {
		query, err := parseQuery(rawQuery)
		area, period := readArea(&query), query.readPeriod()
		if err == nil && query.err == nil {
			require.Less(t, period.Start, period.End)
			require.True(t, -90 <= area.South && area.South <= area.North && area.North <= 90 && math.Abs(area.West) <= 180 && math.Abs(area.East) <= 180, area)
		}
	})
}

func FuzzParseViewRequest(f *testing.F) {
	f.Add([]byte(`{"cameras":[1],"list":{"words":"a","limit":40},"area":{"west":170,"south":-1,"east":-170,"north":1}}`))
	f.Fuzz(func(t *testing.T, message []byte) {
		if view, err := parseViewRequest(message); err == nil && view.List != nil {
			require.True(t, view.List.Offset >= 0 && view.List.Limit > 0)
		}
	})
}
