package node

import (
	"os"
	"os/exec"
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

func TestTimeNamespaceWithAnotherUptimeHasAnotherBootID(t *testing.T) {
	const variable = "FIELDCAM_TEST_PARENT_BOOT_ID"
	bootID, _ := readUptime()
	if parentID := os.Getenv(variable); parentID != "" {
		require.NotEqual(t, parentID, bootID)
		return
	}
	arguments := []string{"--time", "--boottime", "3600", "--fork"}
	if err := exec.CommandContext(t.Context(), "unshare", append(arguments, "true")...).Run(); err != nil {
		t.Skipf("create a time namespace: %v", err)
	}
	child := exec.CommandContext(t.Context(), "unshare", append(arguments, os.Args[0], "-test.run", t.Name())...)
	child.Env = append(os.Environ(), variable+"="+bootID)
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
