package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
)

func TestCLIDistinguishesZeroValuesFromOmittedArguments(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 2})
	w := f.newWorkstation(t)
	f.addPatrolCamera(t, "214")
	f.addUser(t, "desk1", client.RoleViewer, "patrol")

	assert.Contains(t, w.runCommand("user update desk1 --no-groups=false"), "patrol")
	for _, test := range []struct{ command, lastArgument, expected string }{
		{"camera rename id:1", "", "must not be empty"},
		{"camera move id:1", "", "must not be empty"},
		{"event bookmark id:1 --time", "1970-01-01T00:00:00Z", "--time must be after"},
	} {
		command := w.newCommand(test.command)
		command.Args = append(command.Args, test.lastArgument)
		output, err := command.CombinedOutput()
		assert.Error(t, err, test.command)
		assert.Contains(t, string(output), test.expected)
	}
}
