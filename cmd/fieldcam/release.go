package main

import (
	"bytes"
	"debug/buildinfo"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"aead.dev/minisign"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/release"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("release", "Sign releases of the agent, and store them in the cluster",
		newReleaseKeyCommand(), newReleaseSignCommand(),
		newClientCommand("add FILE...", "Store signed releases in the cluster", cobra.MinimumNArgs(1), addReleases),
		newClientCommand("list", "List the releases in the cluster", cobra.NoArgs, func(in invocation) error {
			return in.printReleases(in.client.ListReleases(in.ctx))
		}),
		newClientCommand("delete VERSION", "Delete a release for all platforms", cobra.ExactArgs(1), func(in invocation) error {
			return in.printConfirmation(in.client.DeleteRelease(in.ctx, in.arguments[0]), "Deleted release %s.", in.arguments[0])
		}),
	))
}

func writeBytes(data []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}
}

func newReleaseKeyCommand() *cobra.Command {
	var hasNoPassword bool
	command := &cobra.Command{
		Use:   "create-key NAME",
		Short: "Write a signing key to NAME.key, and the vehicles' public key to NAME.pub",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			public, private, err := minisign.GenerateKey(nil)
			if err != nil {
				return err
			}
			privateText, err := private.MarshalText()
			if !hasNoPassword {
				privateText, err = encryptReleaseKey(command, private)
			}
			publicText, _ := public.MarshalText() // It never fails.
			privatePath, publicPath := arguments[0]+".key", arguments[0]+".pub"
			if err == nil {
				err = createFileAtomically(privatePath, writeBytes(append(privateText, '\n')))
			}
			if err != nil {
				return fmt.Errorf("create %q: %w", privatePath, err)
			}
			if err := createFileAtomically(publicPath, writeBytes(append(publicText, '\n'))); err != nil {
				return errors.Join(fmt.Errorf("create %q: %w", publicPath, err), os.Remove(privatePath))
			}
			fmt.Fprintf(command.OutOrStdout(), "Created the key %s. Keep %s away from the nodes, and install %s on each vehicle as %s.\n",
				release.FormatKeyID(public.ID()), privatePath, publicPath, defaultReleaseKeyFile)
			return os.Chmod(publicPath, 0o644)
		},
	}
	command.Flags().BoolVar(&hasNoPassword, "no-password", false, "do not encrypt the signing key")
	return command
}

const defaultReleaseKeyFile = "/etc/fieldcam/release.pub"

func encryptReleaseKey(command *cobra.Command, key minisign.PrivateKey) ([]byte, error) {
	password, err := readPassword(command, "Password for the signing key")
	if err != nil {
		return nil, err
	}
	if term.IsTerminal(int(os.Stdin.Fd())) { // A mistyped password would make the key useless.
		if repeated, err := readPassword(command, "Repeat the password"); err != nil || repeated != password {
			return nil, errors.Join(errors.New("the passwords differ"), err)
		}
	}
	return minisign.EncryptKey(password, key)
}

func readSigningKey(command *cobra.Command, path string) (key minisign.PrivateKey, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	if !minisign.IsEncrypted(text) {
		return key, key.UnmarshalText(text)
	}
	password, err := readPassword(command, "Password of the signing key")
	if err != nil {
		return key, err
	}
	return minisign.DecryptKey(password, text)
}

func newReleaseSignCommand() *cobra.Command {
	var keyFile, statedVersion string
	command := &cobra.Command{
		Use:     "sign EXECUTABLE...",
		Short:   "Write a signed, compressed release of each executable to EXECUTABLE.release",
		Example: "  fieldcam release sign --key-file publisher.key fieldcam-linux-arm64 fieldcam-linux-amd64",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			key, err := readSigningKey(command, keyFile)
			if err != nil {
				return fmt.Errorf("--key-file %q: %w", keyFile, err)
			}
			for _, path := range paths {
				header, err := signExecutable(path, release.Version(statedVersion), key)
				if err != nil {
					return fmt.Errorf("sign %q: %w", path, err)
				}
				fmt.Fprintf(command.OutOrStdout(), "Wrote %s.release: %s for %s, %s.\n", path, header.Version, header.Platform, formatByteCount(header.Payload.Size))
			}
			return nil
		},
	}
	command.Flags().StringVar(&keyFile, "key-file", "", "`file` with the signing key")
	command.Flags().StringVar(&statedVersion, "version", "", "the `version` that the executables print, if they are not of this program's commit")
	cobra.CheckErr(command.MarkFlagRequired("key-file"))
	return command
}

func signExecutable(path string, statedVersion release.Version, key minisign.PrivateKey) (release.Header, error) {
	executable, err := os.ReadFile(path)
	if err != nil {
		return release.Header{}, err
	}
	info, err := buildinfo.Read(bytes.NewReader(executable))
	if err != nil || !strings.HasSuffix(info.Path, "/cmd/fieldcam") {
		return release.Header{}, errors.New("it is not an executable of fieldcam")
	}
	settings := map[string]string{}
	for _, setting := range info.Settings {
		settings[setting.Key] = setting.Value
	}
	if settings["GOOS"] != "linux" {
		return release.Header{}, fmt.Errorf("it is for %s, and the agent runs only on linux", settings["GOOS"])
	}
	// The build information has the commit, but not the release number.
	if statedVersion == "" {
		if settings["vcs.revision"] == "" || formatVersion(info.Settings) != version {
			return release.Header{}, errors.New("it is not of this program's commit; give what its `fieldcam --version` prints with --version")
		}
		statedVersion = release.Version(version)
	}
	if err := statedVersion.Validate(); err != nil {
		return release.Header{}, err
	}
	file, err := release.Build(executable, statedVersion, settings["GOOS"]+"-"+settings["GOARCH"], key)
	if err == nil {
		err = writeFileAtomically(path+".release", writeBytes(file))
	}
	if err == nil {
		err = os.Chmod(path+".release", 0o644)
	}
	if err != nil {
		return release.Header{}, err
	}
	return release.ParseHeader(file)
}

func addReleases(in invocation) error {
	var releases []client.Release
	for _, path := range in.arguments {
		file, err := readReleaseFile(path)
		var added client.Release
		if err == nil {
			added, err = in.client.AddRelease(in.ctx, file)
		}
		if err != nil {
			return fmt.Errorf("add %q: %w", path, err)
		}
		releases = append(releases, added)
	}
	return in.printReleases(releases, nil)
}

// readReleaseFile refuses another kind of file before it is uploaded.
func readReleaseFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, release.MaxFileSize+1))
	if err == nil {
		_, err = release.ParseHeader(data)
	}
	return data, err
}

func (in invocation) printReleases(releases []client.Release, err error) error {
	if err != nil {
		return err
	}
	return in.printResult(releases, func(table textTable) {
		table.addRow("VERSION", "PLATFORM", "SIZE", "KEY", "ADDED", "BY", "NOTE")
		for _, r := range releases {
			table.addRow(r.Version, r.Platform, formatByteCount(r.Bytes), r.KeyID, formatTimestamp(r.AddedAt), r.AddedBy,
				joinConditions([]string{"not on this node yet"}, r.Missing))
		}
	})
}
