// Package pki holds the cluster's certificate authority and the certificates that a node issues
// for itself. Every node has the authority's key, as it has every other cluster secret, so renewal
// needs no quorum and a node can return after any time offline.
//
// It imports only package control and starts no goroutine.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// PeerServerName is the name in every node's peer certificate. Nodes verify it instead of an
// address, so that addresses can change and connections can pass through NAT.
const PeerServerName = "node.fieldcam.internal"

const authorityLifetimeYears = 100

// beginningOfTime starts the validity of certificates that nodes verify, so that a node whose
// clock was reset still connects.
var beginningOfTime = time.Unix(0, 0)

// Fingerprint is the SHA-256 of the authority's certificate.
type Fingerprint [sha256.Size]byte

// Authority is the cluster's certificate authority.
type Authority struct {
	certificate tls.Certificate
	pool        *x509.CertPool
}

// NewAuthorityPEM creates an authority and returns its certificate and private key.
func NewAuthorityPEM(now time.Time) ([]byte, error) {
	certificate, err := createCertificate(&x509.Certificate{
		Subject:   pkix.Name{CommonName: "fieldcam cluster " + rand.Text()[:8]},
		NotBefore: beginningOfTime, NotAfter: now.AddDate(authorityLifetimeYears, 0, 0),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return encodeKeyPair(certificate)
}

// ParseAuthority parses the result of NewAuthorityPEM.
func ParseAuthority(keyPairPEM []byte) (*Authority, error) {
	certificate, err := tls.X509KeyPair(keyPairPEM, keyPairPEM)
	if err != nil {
		return nil, fmt.Errorf("parse the cluster's certificate authority: %w", err)
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate.Leaf)
	return &Authority{certificate: certificate, pool: pool}, nil
}

// CertificatePEM returns the authority's certificate, without its key.
func (a *Authority) CertificatePEM() []byte { return encodeCertificate(a.certificate.Leaf.Raw) }

// Pool returns a pool that holds only the authority. It must not be modified.
func (a *Authority) Pool() *x509.CertPool { return a.pool }

// Fingerprint returns the authority's fingerprint.
func (a *Authority) Fingerprint() Fingerprint { return sha256.Sum256(a.certificate.Leaf.Raw) }

// ErrWrongAuthority reports a server whose authority does not have the expected fingerprint.
var ErrWrongAuthority = errors.New("the server does not belong to the cluster that issued the join token")

// NewPinnedClientTLS returns a configuration for a client that has no certificate yet. It accepts
// only a node of the authority with the given fingerprint.
func NewPinnedClientTLS(fingerprint Fingerprint) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection verifies against the pinned authority instead.
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			if len(chain) != 2 || sha256.Sum256(chain[1].Raw) != fingerprint {
				return ErrWrongAuthority
			}
			roots := x509.NewCertPool()
			roots.AddCert(chain[1])
			if _, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: PeerServerName}); err != nil {
				return err
			}
			return CheckPeerRelease(state)
		},
	}
}

// createCertificate signs template for a new key. With a nil issuer it is self-signed.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate a key for %q: %w", template.Subject.CommonName, err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate for %q: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("parse the new certificate for %q: %w", template.Subject.CommonName, err)
	}
	return &tls.Certificate{Certificate: append([][]byte{der}, issuer.Certificate...), PrivateKey: key, Leaf: leaf}, nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func encodeKeyPair(certificate *tls.Certificate) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("encode a private key: %w", err)
	}
	return append(encodeCertificate(certificate.Leaf.Raw), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), nil
}
