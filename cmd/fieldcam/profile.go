package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

const (
	profileVersion = 1
	// savedAddressTimeout is how long a command tries only the saved addresses.
	savedAddressTimeout = time.Second
)

// profile is the saved connection that administration commands use by default.
type profile struct {
	Version   int      `json:"version"`
	Addresses []string `json:"addresses"`
	Token     string   `json:"token"`
	// CertificateAuthority is PEM text, trusted in addition to the system's authorities.
	CertificateAuthority string `json:"certificate_authority,omitempty"`
	// AnnouncedAddresses are those of Addresses that the cluster last announced.
	AnnouncedAddresses []string `json:"announced_addresses,omitempty"`
	// ControlDirectory belongs to the node on this host that bootstrapped the cluster.
	ControlDirectory string `json:"control_directory,omitempty"`
}

// clientFlags holds the flags that addClientFlags declares. One command runs per process.
var clientFlags struct {
	server, tokenFile, authorityFile string
	json                             bool
}

// addClientFlags declares the connection and output flags on command and its subcommands.
func addClientFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&clientFlags.server, "server", "",
		"comma-separated base `URLs` of nodes (default $FIELDCAM_SERVER, or the saved profile)")
	flags.StringVar(&clientFlags.tokenFile, "token-file", "",
		"`file` with an API token (default the token in $FIELDCAM_TOKEN, or the saved profile)")
	flags.StringVar(&clientFlags.authorityFile, "ca-file", "",
		"PEM `file` with the nodes' certificate authority (default $FIELDCAM_CA_FILE, or the saved profile)")
	flags.BoolVar(&clientFlags.json, "json", false, "print JSON instead of text")
}

// connectClient returns a client for the connection given by flags, environment and saved profile.
// It tries the saved addresses first, because addLocalAddresses decodes the whole control state.
func connectClient(ctx context.Context) (*client.Client, error) {
	saved, err := loadProfile()
	if err != nil {
		return nil, err
	}
	if connection, err := applyOverrides(saved); err == nil && connection.Token != "" {
		ctx, cancel := context.WithTimeout(ctx, savedAddressTimeout)
		defer cancel()
		if apiClient, err := connection.openClient(ctx); err == nil {
			return apiClient, nil
		}
	}
	connection, err := resolveSignedInProfile()
	if err != nil {
		return nil, err
	}
	return connection.openClient(ctx)
}

// openClient returns a client whose token a node has accepted.
func (p profile) openClient(ctx context.Context) (*client.Client, error) {
	apiClient, err := p.newClient()
	if err != nil {
		return nil, err
	}
	if err := refreshProfile(ctx, p, apiClient); err != nil {
		apiClient.Close()
		return nil, err
	}
	return apiClient, nil
}

func resolveSignedInProfile() (profile, error) {
	connection, err := resolveProfile()
	if err == nil && connection.Token == "" {
		err = errors.New("no credential: run `fieldcam login`, pass --token-file, or set FIELDCAM_TOKEN")
	}
	return connection, err
}

func (p profile) newClient() (*client.Client, error) {
	config, err := p.buildClientConfig()
	if err != nil {
		return nil, err
	}
	var printedWarnings sync.Map
	config.OnWarning = func(message string) {
		if _, isPrinted := printedWarnings.LoadOrStore(message, nil); !isPrinted {
			fmt.Fprintf(os.Stderr, "Warning: %s.\n", message)
		}
	}
	var printedPosition atomic.Int64
	config.OnQueued = func(position int) {
		if printedPosition.Swap(int64(position)) != int64(position) {
			fmt.Fprintf(os.Stderr, "The nodes are busy. This request is number %d in the queue.\n", position)
		}
	}
	return client.New(config)
}

func (p profile) buildClientConfig() (client.Config, error) {
	config := client.Config{Addresses: p.Addresses, Token: p.Token, VideoCodecs: []client.VideoCodec{client.CodecH265}}
	if p.CertificateAuthority != "" {
		authorities, err := x509.SystemCertPool()
		if err != nil {
			return config, fmt.Errorf("load the system's certificate authorities: %w", err)
		}
		if !authorities.AppendCertsFromPEM([]byte(p.CertificateAuthority)) {
			return config, errors.New("the certificate authority file contains no PEM certificate")
		}
		config.TLS = &tls.Config{RootCAs: authorities}
	}
	return config, nil
}

// resolveProfile returns the saved profile with the local node's addresses and the overrides.
func resolveProfile() (profile, error) {
	connection, err := loadProfile()
	if err != nil {
		return profile{}, err
	}
	connection.addLocalAddresses()
	return applyOverrides(connection)
}

// applyOverrides applies the flags and the environment to connection.
func applyOverrides(connection profile) (profile, error) {
	if server := cmp.Or(clientFlags.server, os.Getenv("FIELDCAM_SERVER")); server != "" {
		addresses := strings.FieldsFunc(server, func(r rune) bool { return r == ',' || r == ' ' })
		// The saved token must not be sent to a server that it was not issued by.
		if slices.ContainsFunc(addresses, func(address string) bool {
			return !slices.Contains(connection.Addresses, strings.TrimSuffix(address, "/"))
		}) {
			connection.Token = ""
		}
		connection.Addresses = addresses
	}
	if len(connection.Addresses) == 0 {
		return profile{}, errors.New("no server address: run `fieldcam login --server URL`, or set FIELDCAM_SERVER")
	}
	connection.Token = cmp.Or(os.Getenv("FIELDCAM_TOKEN"), connection.Token)
	if clientFlags.tokenFile != "" {
		token, err := os.ReadFile(clientFlags.tokenFile)
		if err != nil {
			return profile{}, fmt.Errorf("read --token-file: %w", err)
		}
		connection.Token = strings.TrimSpace(string(token))
	}
	if path := cmp.Or(clientFlags.authorityFile, os.Getenv("FIELDCAM_CA_FILE")); path != "" {
		authority, err := os.ReadFile(path)
		if err != nil {
			return profile{}, fmt.Errorf("read --ca-file: %w", err)
		}
		connection.CertificateAuthority = string(authority)
	}
	return connection, nil
}

func getProfilePath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "fieldcam", "profile.json"), err
}

// loadProfile returns an empty profile if none is saved.
func loadProfile() (profile, error) {
	var saved profile
	path, err := getProfilePath()
	if err != nil {
		return saved, nil // A service without a home directory uses flags or the environment.
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil {
		return profile{}, fmt.Errorf("read profile %q: %w", path, err)
	}
	if saved.Version != profileVersion {
		return profile{}, fmt.Errorf("read profile %q: format version %d is not the supported version %d",
			path, saved.Version, profileVersion)
	}
	return saved, nil
}

// saveProfile writes the current user's profile, readable by that user only, and returns its path.
func saveProfile(connection profile) (string, error) {
	path, err := getProfilePath()
	if err != nil {
		return "", fmt.Errorf("save profile: %w", err)
	}
	connection.Version = profileVersion
	data, err := json.MarshalIndent(connection, "", "  ")
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err == nil {
		err = writeFileAtomically(path, func(file io.Writer) error {
			_, err := file.Write(append(data, '\n'))
			return err
		})
	}
	if err != nil {
		return "", fmt.Errorf("save profile: %w", err)
	}
	return path, nil
}
