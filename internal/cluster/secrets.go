package cluster

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
)

const secretSize = 32

// Secrets are the keys that all nodes share. They do not change.
type Secrets struct {
	// NoiseKey is the X25519 private key for the handshake with cameras.
	NoiseKey [secretSize]byte `json:"noise_key"`
	// ExportKey signs the manifests of exports.
	ExportKey ed25519.PrivateKey `json:"export_key"`
	// SignInKey is the HMAC key of sessions.
	SignInKey []byte `json:"sign_in_key"`
}

// GetArchiveSecret returns the value from which the archive's key and name derive.
func (s Secrets) GetArchiveSecret() []byte { return s.ExportKey.Seed() }

// clusterRecord is the one row that describes the cluster itself.
type clusterRecord struct {
	Secrets      Secrets `json:"secrets"`
	AuthorityPEM []byte  `json:"authority_pem"`
	JoinSecret   []byte  `json:"join_secret"`
	// LastNodeID is the highest node ID that may have been issued.
	LastNodeID control.NodeID `json:"last_node_id"`
}

const clusterRecordName = "record"

var clusterSchema = control.Schema[clusterRecord]{Prefix: "cluster/", Version: 1}

func newSecret() []byte {
	secret := make([]byte, secretSize)
	rand.Read(secret)
	return secret
}

func newClusterRecord() (clusterRecord, error) {
	authorityPEM, err := pki.NewAuthorityPEM(time.Now())
	return clusterRecord{
		Secrets: Secrets{NoiseKey: [secretSize]byte(newSecret()), ExportKey: ed25519.NewKeyFromSeed(newSecret()),
			SignInKey: newSecret()},
		AuthorityPEM: authorityPEM, JoinSecret: newSecret(),
	}, err
}

// readClusterRecord returns the last known cluster record.
func readClusterRecord(mirror *control.Mirror) (control.Row[clusterRecord], error) {
	row, err := clusterSchema.DecodeEntry(mirror.Lookup(clusterSchema.Key(clusterRecordName)))
	if err == nil && !row.Exists() {
		err = errors.New("the control state has no cluster record")
	}
	return row, err
}
