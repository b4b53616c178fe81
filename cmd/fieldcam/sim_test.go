//go:build linux

package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/report"
)

func getSimExitCode(err error) int {
	exit, _ := errors.AsType[exitError](err)
	return exit.code
}

func TestSimRefusesBadInputWithExitCode2(t *testing.T) {
	const smoke = "../../scenarios/smoke.json"
	invalid := filepath.Join(t.TempDir(), "invalid.json")
	require.NoError(t, os.WriteFile(invalid, []byte(`{"duration": 5}`), 0o600))
	for _, arguments := range [][]string{
		{}, {invalid}, {invalid + ".missing"}, {smoke, "--scale", "0"}, {smoke, "--seed", "x"}, {smoke, "--report", filepath.Join(invalid, "report.json")},
		{"load", smoke, "--share", "3/2"}, {"load", smoke, "--share", "1/2x"}, {"load", smoke, "--share", "1/2"}, {"merge"}, {"merge", smoke},
	} {
		command := newSimCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(arguments)
		assert.Equal(t, 2, getSimExitCode(command.Execute()), arguments)
	}
}

func TestSimExitCodeReflectsViolationsAndLag(t *testing.T) {
	result := report.New()
	result.Simulator.LagMs = &report.Percentiles{P99: 100}
	require.NoError(t, checkSimResult(result))
	result.Simulator.LagMs.P99 = 100.1
	assert.Equal(t, 3, getSimExitCode(checkSimResult(result)))
	result.AddViolation(report.Order, "duplicate")
	assert.Equal(t, 1, getSimExitCode(checkSimResult(result)))
}
