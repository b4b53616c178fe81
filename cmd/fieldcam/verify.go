package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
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
	var keyText, fingerprint string
	command := &cobra.Command{
		Use:   "verify ARCHIVE|DIRECTORY",
		Short: "Check offline that an export is unaltered and signed by the cluster",
		Long: "Check offline that an export is unaltered and signed by the cluster.\n\n" +
			"The exit code is 0 if it is, 1 if it is not, and 2 if its files match its signed manifest\n" +
			"but no public key or fingerprint was given to identify the signer.",
		Example: `  fieldcam verify incident.zip --public-key "$(cat county-export-key.txt)"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return verifyExport(command.OutOrStdout(), arguments[0], strings.TrimSpace(keyText), strings.TrimSpace(fingerprint))
		},
	}
	command.Flags().StringVar(&keyText, "public-key", "", "the cluster's export `key`, in base64")
	command.Flags().StringVar(&fingerprint, "fingerprint", "", "the `fingerprint` of that key, in place of the key")
	return command
}

func verifyExport(output io.Writer, path, keyText, fingerprint string) (err error) {
	var trustedKey ed25519.PublicKey
	if keyText != "" {
		if trustedKey, err = export.ParseKey(keyText); err != nil {
			return err
		}
	}
	if fingerprint != "" {
		if fingerprint, err = export.NormalizeFingerprint(fingerprint); err != nil {
			return err
		}
	}
	manifest, err := export.Verify(path, trustedKey)
	if err != nil {
		return fmt.Errorf("verify %q: %w", path, err)
	}
	if actual := export.FormatFingerprint(manifest.PublicKey); fingerprint != "" && actual != fingerprint {
		return fmt.Errorf("verify %q: the signer has fingerprint %s, not the trusted fingerprint %s", path, actual, fingerprint)
	}
	fmt.Fprint(output, formatManifest(manifest))
	if trustedKey == nil && fingerprint == "" {
		const message = "the signer is not verified: pass --public-key or --fingerprint with the value that `fieldcam export-key` prints"
		return exitError{errors.New(message), exitCodeSignerUnknown}
	}
	fmt.Fprintln(output, "Verified: the export is unaltered and signed by the given key.")
	return nil
}

func formatManifest(manifest export.Manifest) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Footage from %v to %v\nExported by %q at %v", manifest.Range.Start, manifest.Range.End, manifest.ExportedBy, manifest.CreatedAt)
	if manifest.CaseNumber != "" {
		fmt.Fprintf(&text, " for case %q", manifest.CaseNumber)
	}
	if manifest.AudioOmitted {
		text.WriteString("\nSound was left out of this export on request.")
	}
	for _, camera := range manifest.Cameras {
		fmt.Fprintf(&text, "\n\nCamera %q", camera.Name)
		for _, file := range camera.Files {
			content := fmt.Sprintf("%d %s frames", file.FrameCount, file.Track)
			if file.Talk != nil {
				content = fmt.Sprintf("speech of %q to the unit", file.Talk.Speaker)
			}
			fmt.Fprintf(&text, "\n  file %q: %s from %v, %s", file.Name, content, file.FirstCaptureTime, formatByteCount(file.Bytes))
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
