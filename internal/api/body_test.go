package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
)

func TestLongListIsRefusedBeforeItIsDecoded(t *testing.T) {
	newBody := func(length int) []byte { return []byte(`{"cameras":[` + strings.Repeat("{},", length-1) + "{}]}") }
	var request client.AddCamerasRequest
	require.True(t, apierror.HasCode(decodeBody(newBody(maxListLength+1), &request), apierror.TooLarge))
	require.Error(t, decodeBody(append(newBody(maxListLength+1), '}'), &request))
	require.Empty(t, request.Cameras)
	require.NoError(t, decodeBody(newBody(maxListLength), &request))
}

func FuzzDecodeBody(f *testing.F) {
	for _, body := range []string{``, `[]`, `{"cameras":[{"name":1e999}]}`, `{"cameras":[{"name":"a"}]}]`} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if err := decodeBody(body, new(client.AddCamerasRequest)); err != nil {
			require.NotEqual(t, apierror.Unavailable, classifyError(err).Code)
		}
	})
}
