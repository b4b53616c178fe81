//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/fieldcam/internal/bootstrap"
	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/config"
)

const (
	joinTimeout        = 20 * time.Second
	maxTokenInputBytes = 16 << 10
	startHint          = "`systemctl enable --now fieldcam-node` or `fieldcam node`"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("cluster", "Found, join, back up and restore a cluster; run these on a node's host",
		newInitCommand(), newJoinCommand(), newJoinTokenCommand(), newAuthorityCommand(), newBackupCommand(), newRestoreCommand(),
		newPromoteCommand(), newUnappliedChangesCommand()))
}

// addConfigFlag declares --config on command and returns the function that loads that file.
func addConfigFlag(command *cobra.Command) func() (config.Node, error) {
	path := command.Flags().String("config", config.DefaultPath, "the node's configuration `file`")
	return func() (config.Node, error) { return config.Load(*path) }
}

// runWithConfig makes command load the node's configuration and call run.
func runWithConfig(command *cobra.Command, run func(command *cobra.Command, node config.Node, arguments []string) error) *cobra.Command {
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node, err := loadConfig()
		if err != nil {
			return err
		}
		return run(command, node, arguments)
	}
	return command
}

func newInitCommand() *cobra.Command {
	return runWithConfig(&cobra.Command{
		Use: "init", Short: "Found a cluster on this host, and print its join token and first password", Args: cobra.NoArgs,
	}, func(command *cobra.Command, node config.Node, _ []string) error {
		initResult, err := bootstrap.Init(command.Context(), node, node.Log.NewLogger(command.ErrOrStderr()))
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), `Founded a cluster with %s as its first node.
Start it with %s.

Then run this on each other host:
  fieldcam cluster join %s

Sign in at %s (the password is shown only now):
  user:     %s
  password: %s

`, node.Name, startHint, initResult.JoinToken, node.API.PublicURL, initResult.Administrator.Username, initResult.Administrator.Password)
		path, err := saveProfile(profile{
			Addresses:            []string{node.API.PublicURL},
			AnnouncedAddresses:   []string{node.API.PublicURL},
			Token:                initResult.Administrator.APIToken,
			CertificateAuthority: string(initResult.AuthorityPEM),
			ControlDirectory:     node.ControlDirectory(),
		})
		if err != nil {
			return fmt.Errorf("the cluster is founded, but this account must run `fieldcam login`: %w", err)
		}
		fmt.Fprintf(command.OutOrStdout(), "This account's fieldcam commands are signed in through %s.\n", path)
		return nil
	})
}

func newJoinCommand() *cobra.Command {
	return runWithConfig(&cobra.Command{
		Use: "join [TOKEN]", Short: "Add this host to a cluster; with no TOKEN, read it from standard input",
	}, func(command *cobra.Command, node config.Node, arguments []string) error {
		token := cmp.Or(strings.Join(arguments, ""), node.Cluster.JoinToken)
		if token == "" && !term.IsTerminal(int(os.Stdin.Fd())) {
			input, err := io.ReadAll(io.LimitReader(command.InOrStdin(), maxTokenInputBytes))
			if err != nil {
				return fmt.Errorf("read the join token: %w", err)
			}
			token = string(input)
		}
		ctx, cancel := context.WithTimeout(command.Context(), joinTimeout)
		defer cancel()
		if err := cluster.Join(ctx, node, token, node.Log.NewLogger(command.ErrOrStderr())); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Joined the cluster as %s.\nStart it with %s.\n", node.Name, startHint)
		return nil
	})
}

func newJoinTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Print the join token", Args: cobra.NoArgs}
	rotate := command.Flags().Bool("rotate", false, "make all earlier join tokens invalid first")
	return runWithConfig(command, func(command *cobra.Command, node config.Node, _ []string) error {
		token, err := cluster.GetJoinToken(command.Context(), node, *rotate)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
		}
		return err
	})
}

func newAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ca",
		Short: "Print a root certificate for browsers and clients, valid only in the nodes' domains and subnets",
		Args:  cobra.NoArgs,
	}
	additions := command.Flags().StringSlice("permit", nil, "further `domains and subnets` in which nodes will be, such as 10.1.0.0/16")
	return runWithConfig(command, func(command *cobra.Command, node config.Node, _ []string) error {
		certificate, scope, err := cluster.IssueBrowserRoot(node, *additions)
		if err != nil {
			return err
		}
		command.PrintErrf("This certificate is valid only for: %s.\n", &scope)
		_, err = command.OutOrStdout().Write(certificate)
		return err
	})
}
