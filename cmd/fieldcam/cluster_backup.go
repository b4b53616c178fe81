//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/bootstrap"
	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the control state: nodes, cameras, users, holds and the cluster's keys",
		Args:  cobra.ExactArgs(1),
	}
	readRecipients := addRecipientFlags(command)
	return runWithConfig(command, func(command *cobra.Command, node config.Node, arguments []string) error {
		recipients, err := readRecipients()
		if err != nil {
			return err
		}
		if err := cluster.Backup(command.Context(), node, arguments[0], recipients...); err != nil {
			return err
		}
		note := "It is encrypted; keep its key or passphrase off the nodes."
		if len(recipients) == 0 {
			note = "It holds the cluster's private keys unencrypted; keep it as safe as a node."
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s. %s\n", arguments[0], note)
		return err
	})
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore [FILE]",
		Short: "Restore a cluster, in quarantine, from a backup or this node's own state",
		Args:  cobra.MaximumNArgs(1),
	}
	overwrite := command.Flags().Bool("overwrite", false, "restore even if a node has a newer state")
	isDrill := command.Flags().Bool("drill", false, "refuse to replace the state of a real node; every restore is a drill until it is promoted")
	identity := addIdentityFlag(command)
	return runWithConfig(command, func(command *cobra.Command, node config.Node, arguments []string) error {
		tokenOp, apiToken := auth.NewRestoreToken()
		savedAt, err := cluster.Restore(command.Context(), node, cluster.RestoreOptions{
			BackupFile: cmp.Or(arguments...),
			Identities: []age.Identity{identity},
			Overwrite:  *overwrite,
			IsDrill:    *isDrill,
			Rules:      bootstrap.RestoreRules,
			Ops:        []control.Op{tokenOp},
			Logger:     node.Log.NewLogger(command.ErrOrStderr()),
		})
		if err != nil {
			return err
		}
		steps := `2. Run "fieldcam cluster promote" here. Nodes that have their state_directory then follow.
3. On each other node, run "fieldcam cluster join" with a new token from "fieldcam cluster token".
4. Once all disks are back, do what the alarms of "fieldcam status" say.`
		if *isDrill {
			steps = "2. Check the cameras, holds and footage. Do not promote a drill.\n3. Stop the node, and erase its state_directory and data directories."
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), `Restored the control state of %s, in quarantine:
the cluster saves no video and deletes nothing.
1. Start %s with %s.
%s
This administrator's API token is valid for a week, in case no earlier account is:
  %s
`, savedAt.Format(time.RFC1123), node.Name, startHint, steps, apiToken)
		return err
	})
}

func newPromoteCommand() *cobra.Command {
	return runWithConfig(&cobra.Command{
		Use: "promote", Short: "End the quarantine of a restored cluster, and make it the real one", Args: cobra.NoArgs,
	}, func(command *cobra.Command, node config.Node, _ []string) error {
		err := control.ErrUnavailable
		for start := time.Now(); errors.Is(err, control.ErrUnavailable) && time.Since(start) < joinTimeout && command.Context().Err() == nil; {
			err = cluster.Promote(command.Context(), node) // The node may still be starting.
		}
		if errors.Is(err, control.ErrUnavailable) {
			return fmt.Errorf("%w; run this on the restored node, once it has started", err)
		} else if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), `Promoted the cluster. It saves video once two nodes run. "fieldcam status" names the remaining steps.`)
		return err
	})
}

// addRecipientFlags declares the flags that encrypt a backup, and returns the function that reads them.
func addRecipientFlags(command *cobra.Command) func() ([]age.Recipient, error) {
	keys := command.Flags().StringSlice("recipient", nil, "encrypt to this age public `key` (age1...); repeat it for each key")
	path := command.Flags().String("recipients-file", "", "encrypt to the age public keys in this `file`")
	command.Flags().Bool("passphrase", false, "encrypt with a passphrase, read from standard input; this is the default")
	isUnencrypted := command.Flags().Bool("unencrypted", false, "write the cluster's private keys without encryption")
	command.MarkFlagsMutuallyExclusive("recipient", "recipients-file", "passphrase", "unencrypted")
	return func() ([]age.Recipient, error) {
		switch {
		case command.Flags().Changed("recipient"):
			return parseRecipients("--recipient", strings.Join(*keys, "\n"))
		case command.Flags().Changed("recipients-file"):
			text, err := os.ReadFile(*path)
			if err != nil {
				return nil, fmt.Errorf("read --recipients-file: %w", err)
			}
			return parseRecipients("--recipients-file", string(text))
		case *isUnencrypted:
			return nil, nil
		default:
			passphrase, err := readNewPassphrase(command)
			if err != nil {
				return nil, fmt.Errorf("a backup needs a passphrase, --recipient or --unencrypted: %w", err)
			}
			recipient, err := age.NewScryptRecipient(passphrase)
			return []age.Recipient{recipient}, err
		}
	}
}

func parseRecipients(flagName, text string) ([]age.Recipient, error) {
	recipients, err := age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // Older age-keygen makes only X25519 keys.
	if err != nil {
		return nil, fmt.Errorf("%s does not hold age public keys, which start with \"age1\": %w", flagName, err)
	}
	return recipients, nil
}

// readNewPassphrase asks twice on a terminal, since a typing error would make the backup unreadable.
func readNewPassphrase(command *cobra.Command) (string, error) {
	passphrase, err := readPassword(command, "Passphrase")
	if err != nil || !term.IsTerminal(int(os.Stdin.Fd())) {
		return passphrase, err
	}
	confirmation, err := readPassword(command, "Passphrase again")
	if err == nil && confirmation != passphrase {
		err = errors.New("the passphrase and its confirmation differ")
	}
	return passphrase, err
}

// backupIdentity is an age.Identity that reads its secret only if the backup is encrypted.
type backupIdentity struct {
	command *cobra.Command
	path    string
}

func addIdentityFlag(command *cobra.Command) age.Identity {
	identity := &backupIdentity{command: command}
	command.Flags().StringVar(&identity.path, "identity", "", "`file` with the age private key of an encrypted backup")
	return identity
}

func (b *backupIdentity) Unwrap(stanzas []*age.Stanza) (fileKey []byte, err error) {
	identities, err := b.readIdentities(stanzas)
	for _, identity := range identities {
		if fileKey, err = identity.Unwrap(stanzas); err == nil {
			break
		}
	}
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, errors.New("the passphrase or --identity is not the one that this backup was encrypted with")
	}
	return fileKey, err
}

func (b *backupIdentity) readIdentities(stanzas []*age.Stanza) ([]age.Identity, error) {
	if len(stanzas) == 1 && stanzas[0].Type == "scrypt" {
		passphrase, err := readPassword(b.command, "Passphrase")
		if err != nil {
			return nil, fmt.Errorf("the backup is encrypted with a passphrase: %w", err)
		}
		identity, err := age.NewScryptIdentity(passphrase)
		return []age.Identity{identity}, err
	}
	if b.path == "" {
		return nil, errors.New("the backup is encrypted; name the file of its private key with --identity")
	}
	file, err := os.Open(b.path)
	if err != nil {
		return nil, fmt.Errorf("read --identity: %w", err)
	}
	defer file.Close()
	return age.ParseIdentities(file)
}
