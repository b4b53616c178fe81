// Package s3test starts S3 servers in tests.
package s3test

import (
	"cmp"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/sim/s3server"
)

// ProgramVariable names an environment variable with the s3server.Program to test instead of versitygw.
const ProgramVariable = "FIELDCAM_TEST_S3_SERVER"

// Start starts a server that ends with the test.
func Start(t testing.TB) *s3server.Server {
	t.Helper()
	server, err := s3server.Start(t.Context(), cmp.Or(s3server.Program(os.Getenv(ProgramVariable)), s3server.VersityGW), "")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return server
}

// OpenBucket returns a client that is closed with the test.
func OpenBucket(t testing.TB, options bucket.Options) *bucket.S3 {
	t.Helper()
	client, err := bucket.New(options)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}
