package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/internal/recording/export"
)

// exitCodeSignerUnknown is separate from success because anyone can sign an altered export with a key
// of their own.
const exitCodeSignerUnknown = 2

func init() { rootCommand.AddCommand(newVerifyCommand()) }

func newVerifyCommand() *cobra.Command {
	var keyText string
	command := &cobra.Command{
		Use:   "verify ARCHIVE|DIRECTORY",
		Short: "Check offline that an export is unaltered and signed by the cluster",
		Long: "Check offline that an export is unaltered and signed by the cluster.\n\n" +
			"The exit code is 0 if it is, 1 if it is not, and 2 if its files match its signed manifest\n" +
			"but no public key was given to identify the signer.",
		Example: `  fieldcam verify incident.zip --public-key "$(cat county-export-key.txt)"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var trustedKey ed25519.PublicKey
			if text := strings.TrimSpace(keyText); text != "" {
				if trustedKey, err = export.ParseKey(text); err != nil {
					return err
				}
			}
			manifest, err := export.Verify(arguments[0], trustedKey)
			if err != nil {
				return fmt.Errorf("verify %q: %w", arguments[0], err)
			}
			fmt.Fprint(command.OutOrStdout(), formatManifest(manifest))
			if trustedKey == nil {
				return exitError{errors.New("the signer is not verified: pass --public-key with the key that `fieldcam export-key` prints"), exitCodeSignerUnknown}
			}
			fmt.Fprintln(command.OutOrStdout(), "Verified: the export is unaltered and signed by the given key.")
			return nil
		},
	}
	command.Flags().StringVar(&keyText, "public-key", "", "the cluster's export `key`, in base64")
	return command
}

func formatManifest(manifest export.Manifest) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Footage from %v to %v\nExported by %q at %v", manifest.Range.Start, manifest.Range.End, manifest.ExportedBy, manifest.CreatedAt)
	if manifest.CaseNumber != "" {
		fmt.Fprintf(&text, " for case %q", manifest.CaseNumber)
	}
	for _, camera := range manifest.Cameras {
		fmt.Fprintf(&text, "\n\nCamera %q", camera.Name)
		for _, file := range camera.Files {
			fmt.Fprintf(&text, "\n  file %q: %d %s frames from %v, %s",
				file.Name, file.FrameCount, file.Track, file.FirstCaptureTime, formatByteCount(file.Bytes))
			if file.AudioFrameCount > 0 && file.Track.IsVideo() {
				text.WriteString(", with audio")
			}
			if file.EstimatedTimeFrameCount > 0 || file.ProvisionalFrameCount > 0 {
				fmt.Fprintf(&text, " (%d with an estimated time, %d provisional)", file.EstimatedTimeFrameCount, file.ProvisionalFrameCount)
			}
		}
		for _, event := range camera.Events {
			fmt.Fprintf(&text, "\n  %q at %v: %q", event.Kind, event.Time, event.Text)
		}
		for _, gap := range camera.Gaps {
			fmt.Fprintf(&text, "\n  %s gap of %v from %v: %q", gap.Track, gap.End.Sub(gap.Start).Round(time.Millisecond), gap.Start, gap.State)
		}
	}
	fmt.Fprintf(&text, "\n\nEvery file matches the manifest, which is signed by key %s\n", export.FormatKey(manifest.PublicKey))
	return text.String()
}
