package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/ownership"
)

func TestErrorForACameraWithoutAKeyNamesTheCauseAndTheRemedy(t *testing.T) {
	err := classifyError(ownership.ErrUnknownCamera)
	require.ErrorContains(t, err, "recovered from the archive")
	require.ErrorContains(t, err, "camera rotate")
	require.Equal(t, apierror.Conflict, err.Code)
}
