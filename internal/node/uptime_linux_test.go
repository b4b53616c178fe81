package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUptimeIsThatOfTheKernel(t *testing.T) {
	var before, after unix.Sysinfo_t
	require.NoError(t, unix.Sysinfo(&before))
	bootID, uptime := readUptime()
	require.NoError(t, unix.Sysinfo(&after))
	require.NotEmpty(t, bootID)
	require.InDelta(t, before.Uptime, uptime.Seconds(), float64(after.Uptime-before.Uptime+2))
}
