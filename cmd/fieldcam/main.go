// Command fieldcam runs nodes, camera agents, the simulator and the administration commands. It
// holds flags and wiring only; each file registers one group of commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var rootCommand = &cobra.Command{
	Use:           "fieldcam",
	Short:         "Live video from moving cameras over bonded cellular links, saved on two nodes",
	Version:       version,
	SilenceUsage:  true,
	SilenceErrors: true,

	PersistentPreRun: restrictOutputFile,
}

// exitError is an error that ends the process with an exit code other than 1.
type exitError struct {
	error
	code int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	refuseRepeatedFlags(rootCommand)
	err := checkCryptographyMode()
	if err == nil {
		err = rootCommand.ExecuteContext(ctx)
	}
	stop()
	// Redirected output may be the only copy of a key, and some file systems report a full disk only here.
	if info, statErr := os.Stdout.Stat(); statErr == nil && info.Mode().IsRegular() {
		err = errors.Join(err, os.Stdout.Sync())
	}
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "fieldcam:", localizeTimes(err.Error()))
	if exit, ok := errors.AsType[exitError](err); ok {
		os.Exit(exit.code)
	}
	os.Exit(1)
}
