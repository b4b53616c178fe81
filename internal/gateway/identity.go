package gateway

import (
	"context"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const (
	identityFileName   = "identity.json"
	assignmentFileName = "cameras.json"
	enrolRetryInterval = 2 * time.Second
)

// ErrNotEnrolled is wrapped by the errors that only a new enrolment token can end.
var ErrNotEnrolled = errors.New(`run "fieldcam gateway add NAME", and set enrolment_token to its output`)

// identity is the gateway's own key, with the token that it enrols with. The key never leaves the host.
type identity struct {
	Token      string `json:"token"`
	Key        []byte `json:"key"`
	IsEnrolled bool   `json:"enrolled"`

	token wire.EnrolmentToken
}

func readStateFile(directory, name string, value any) error {
	path := filepath.Join(directory, name)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return fmt.Errorf("read %q: %w", path, err)
	}
	return nil
}

func writeStateFile(directory, name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, name), data, 0o600)
}

// loadIdentity draws a new key if settings has a token that the state directory does not.
func loadIdentity(settings config.Gateway) (*identity, error) {
	own := new(identity)
	if err := readStateFile(settings.StateDirectory, identityFileName, own); err != nil {
		return nil, fmt.Errorf(`%w; if it is damaged, delete it, run "fieldcam gateway add NAME", and set enrolment_token to its output`, err)
	}
	stored, storedErr := wire.ParseEnrolmentToken(own.Token)
	given, err := wire.ParseEnrolmentToken(settings.EnrolmentToken)
	if err != nil && storedErr != nil {
		return nil, fmt.Errorf("this gateway is not enrolled; %w", ErrNotEnrolled)
	}
	if err != nil || given.Secret == stored.Secret {
		own.token = stored
		return own, nil
	}
	own = &identity{Token: given.Encode(), Key: make([]byte, sha256.Size), token: given}
	rand.Read(own.Key)
	// The key must be durable before the cluster binds it, and the cameras may be another cluster's.
	return own, errors.Join(writeStateFile(settings.StateDirectory, assignmentFileName, client.GatewayAssignment{}),
		writeStateFile(settings.StateDirectory, identityFileName, own))
}

func (own *identity) deriveKey(purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, own.Key, nil, purpose, sha256.Size) // It fails only for a much longer key.
	return key
}

// deriveCredential returns the bearer token for the nodes' API.
func (own *identity) deriveCredential() string {
	return own.token.Name + "/" + hex.EncodeToString(own.deriveKey("credential"))
}

// deriveCameraKey returns the private stream key for one secret of camera. A spool tells by its key which frames a revoked secret brought.
func (own *identity) deriveCameraKey(camera media.CameraID, secretDigest wire.PublicKey) wire.PrivateKey {
	return wire.PrivateKey(own.deriveKey(fmt.Sprintf("camera %d %x", camera, secretDigest[:])))
}

// newClient returns a client that trusts the system's authorities, the cluster's own and those of authorityFile.
func (own *identity) newClient(authorityFile string) (*client.Client, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if authority, err := x509.ParseCertificate(own.token.Authority); err == nil {
		roots.AddCert(authority)
	}
	if authorityFile != "" {
		text, err := os.ReadFile(authorityFile)
		if err != nil {
			return nil, fmt.Errorf("cluster_authority_file: %w", err)
		}
		if !roots.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("cluster_authority_file: %q has no certificate in PEM", authorityFile)
		}
	}
	return client.New(client.Config{Addresses: own.token.Addresses, Token: own.deriveCredential(), TLS: &tls.Config{RootCAs: roots}})
}

// enrol returns once the cluster knows the key, or has refused the token.
func (own *identity) enrol(ctx context.Context, cluster *client.Client, directory string, logger *slog.Logger) error {
	digest := sha256.Sum256([]byte(own.deriveCredential()))
	for !own.IsEnrolled {
		attempt, cancel := context.WithTimeout(ctx, requestTimeout)
		err := cluster.EnrolGateway(attempt, client.GatewayEnrolment{Name: own.token.Name, Secret: own.token.Secret, CredentialDigest: digest[:]})
		switch cancel(); {
		case err == nil:
			own.IsEnrolled = true
			logger.Info("enrolled with the cluster", "gateway", own.token.Name)
			return writeStateFile(directory, identityFileName, own)
		case apierror.HasCode(err, apierror.Unauthenticated), apierror.HasCode(err, apierror.Conflict):
			return fmt.Errorf("the cluster refused the enrolment token: %w; %w", err, ErrNotEnrolled)
		}
		logger.Warn("cannot enrol yet", "error", err)
		if err := wait.Sleep(ctx, enrolRetryInterval); err != nil {
			return err
		}
	}
	return nil
}
