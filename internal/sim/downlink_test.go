package sim

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDownlinkLimitsReadRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := net.Pipe()
		go func() {
			_, _ = writer.Write(make([]byte, 1_000_000))
			writer.Close()
		}()
		start := time.Now()
		count, err := io.Copy(io.Discard, limitedConnection{reader, newDownlink(800, nil).limiter})
		require.NoError(t, err)
		assert.InEpsilon(t, 800, float64(count)*8/1000/time.Since(start).Seconds(), 0.01)
	})
}
