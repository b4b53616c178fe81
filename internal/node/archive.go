package node

import (
	"context"
	"crypto/x509"
	"fmt"
	"os"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/bootstrap"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/recording/retention"
)

func (n *node) buildArchive() (driver.Settings, error) {
	settings := n.settings.Archive
	archiveConfig := archive.Config{
		Secret: n.cluster.Secrets().GetArchiveSecret(), Control: n.cluster.Store(), Self: n.mesh.Self().Node, Store: n.store, Logger: n.logger,
		IsQuarantined: n.cluster.IsQuarantined, DeletionDelay: settings.DeletionDelay,
		AdvanceCounters: func(ctx context.Context, elapsed time.Duration) error {
			return bootstrap.AdvanceStoredCounters(ctx, n.cluster.Store(), elapsed)
		},
	}
	if settings.Endpoint != "" && !n.settings.VoterOnly {
		opened, err := openBucket(settings)
		if err != nil {
			return driver.Settings{}, err
		}
		n.addCleanup(opened.Close)
		archiveConfig.Bucket, archiveConfig.CheckBucket = opened, opened.Check
	}
	archived := archive.New(archiveConfig)
	n.addCleanup(archived.Close)
	return driver.Settings{
		Archive: archived, ObjectDuration: settings.ObjectDuration, LocalRetention: settings.LocalRetention,
		MemoryBytes: n.budget.archive, CameraPrefix: fleet.CameraKeyPrefix, NewPlaceholderOp: fleet.NewPlaceholderOp,
		MergePolicy: func(ctx context.Context, entries []control.Entry) error {
			return bootstrap.RestoreRules.MergePolicy(ctx, n.cluster.Store(), entries, retention.RuleSchema.Prefix)
		},
	}, nil
}

// openBucket reads the files that settings name. It sends no request. The caller closes the result.
func openBucket(settings config.Archive) (*bucket.S3, error) {
	secret, err := settings.ReadSecretAccessKey()
	if err != nil {
		return nil, err
	}
	options := bucket.Options{Endpoint: settings.Endpoint, Bucket: settings.Bucket, Region: settings.Region,
		AccessKeyID: settings.AccessKeyID, SecretAccessKey: secret}
	if settings.CAFile != "" {
		text, err := os.ReadFile(settings.CAFile)
		if err != nil {
			return nil, fmt.Errorf("archive.ca_file: %w", err)
		}
		if options.RootCAs = x509.NewCertPool(); !options.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("archive.ca_file: %q has no certificate in PEM", settings.CAFile)
		}
	}
	opened, err := bucket.New(options)
	if err != nil {
		return nil, fmt.Errorf("archive: %w", err)
	}
	return opened, nil
}
