package archive

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadBackOfAFullManifestEndsOverASlowLink(t *testing.T) {
	const objectReadTime, callTimeout = 2 * time.Second, time.Minute
	readBack := func(_ context.Context, objects []Object) ([]bool, error) {
		if time.Duration(len(objects))*objectReadTime > callTimeout {
			return nil, context.DeadlineExceeded
		}
		return make([]bool, len(objects)), nil
	}
	rejected, err := new(Archive).publishObjects(t.Context(), make([]Object, objectsPerManifest), readBack)
	require.ErrorIs(t, err, errReadBackFailed)
	require.Len(t, rejected, objectsPerManifest)
}
