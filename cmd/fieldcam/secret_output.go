package main

import (
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// secretCommands may print a stream key, a token, a password or a sign-in link.
var secretCommands = []string{"caller link", "camera add", "camera import", "camera rotate", "cluster init", "cluster token", "console", "demo", "gateway add", "share create", "token create", "webhook add", "webhook rotate"}

// restrictOutputFile makes a redirected standard output private before one of secretCommands runs.
// The shell creates that file readable by all users.
func restrictOutputFile(command *cobra.Command, _ []string) {
	if _, name, _ := strings.Cut(command.CommandPath(), " "); !slices.Contains(secretCommands, name) {
		return
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Stdout.Chmod(0o600); err != nil {
			command.PrintErrf("Warning: other users may be able to read the output file: %v\n", err)
		}
	}
}
