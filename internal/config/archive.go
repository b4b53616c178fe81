package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	minObjectDuration = time.Second
	maxObjectDuration = 10 * time.Minute
)

// fileOnlySettings have no environment variable.
var fileOnlySettings = []string{"archive.access_key_id", "archive.secret_access_key", "archive.secret_access_key_file"}

// Archive configures the S3-compatible store for footage. It is off while Endpoint is empty.
type Archive struct {
	Endpoint            string `yaml:"endpoint"`
	Bucket              string `yaml:"bucket"`
	Region              string `yaml:"region"`
	AccessKeyID         string `yaml:"access_key_id"`
	SecretAccessKey     string `yaml:"secret_access_key"`
	SecretAccessKeyFile string `yaml:"secret_access_key_file"`
	// CAFile holds the certificate authorities of Endpoint, instead of the system's.
	CAFile string `yaml:"ca_file"`
	// LocalRetention is how long archived footage stays on the nodes. With 0 it stays until its space is needed.
	LocalRetention time.Duration `yaml:"local_retention"`
	ObjectDuration time.Duration `yaml:"object_duration"`
	// DeletionDelay is how long an expired object stays in the bucket, so that a hold or another writer can stop its deletion.
	DeletionDelay time.Duration `yaml:"deletion_delay"`
}

// ReadSecretAccessKey returns the secret from either of its settings.
func (a Archive) ReadSecretAccessKey() (string, error) {
	if a.SecretAccessKeyFile == "" {
		return a.SecretAccessKey, nil
	}
	text, err := readText(a.SecretAccessKeyFile)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathError.Err // The path may be the secret itself, which can start with "/".
	}
	if err != nil {
		return "", fmt.Errorf("archive.secret_access_key_file: %w", err)
	}
	if text = strings.TrimSpace(text); text == "" || strings.ContainsAny(text, "\r\n\x00") {
		return "", fmt.Errorf("archive.secret_access_key_file: %q must hold only the secret, on one line", a.SecretAccessKeyFile)
	}
	return text, nil
}

// validateArchive quotes neither the credentials nor the endpoint, which may contain them.
func (d *decoder) validateArchive(archive *Archive) {
	if *archive == NewDefault().Archive {
		return
	}
	archive.Endpoint = strings.TrimSuffix(archive.Endpoint, "/")
	if parsed := parseHTTPURL(archive.Endpoint); parsed == nil || archive.Endpoint != parsed.Scheme+"://"+parsed.Host {
		d.reportProblem("archive.endpoint", "expected the server's URL with no user, bucket or path, such as https://s3.example.org")
	}
	if s3utils.CheckValidBucketName(archive.Bucket) != nil {
		d.reportProblem("archive.bucket", "expected only the bucket's name, with no s3:// or path, such as footage")
	}
	for _, setting := range [][2]string{{"region", archive.Region}, {"access_key_id", archive.AccessKeyID}} {
		if setting[1] == "" {
			d.reportProblem("archive."+setting[0], "not set; the archive requires it")
		}
	}
	if (archive.SecretAccessKey == "") == (archive.SecretAccessKeyFile == "") {
		d.reportProblem("archive.secret_access_key", "set either this or archive.secret_access_key_file")
	}
	for _, setting := range [][2]string{{"secret_access_key_file", archive.SecretAccessKeyFile}, {"ca_file", archive.CAFile}} {
		if setting[1] != "" && !filepath.IsAbs(setting[1]) {
			d.reportProblem("archive."+setting[0], "the value is not an absolute path; start it with /")
		}
	}
	if archive.DeletionDelay < 0 {
		d.reportProblem("archive.deletion_delay", "%v is negative", archive.DeletionDelay)
	}
	if duration := archive.ObjectDuration; duration < minObjectDuration || duration > maxObjectDuration {
		d.reportProblem("archive.object_duration", "%v is out of range; use %v to %v", duration, minObjectDuration, maxObjectDuration)
	}
}
