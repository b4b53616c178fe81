package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"filippo.io/age"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/config"
)

// Backup writes the current control state, with all its secrets, to a file, encrypted to any recipients.
func Backup(ctx context.Context, node config.Node, path string, recipients ...age.Recipient) error {
	detail := path + ", encrypted"
	if len(recipients) == 0 {
		detail = path + ", unencrypted"
	}
	return useCurrentState(ctx, node, func(s *store) error {
		if err := statedir.SaveBackup(path, s.exportState(), recipients...); err != nil {
			return err
		}
		written := control.BackupSchema.PutOp("", control.Backup{SavedAt: time.Now()})
		if _, err := s.Commit(ctx, written, newCommandEventOp(node, ActionBackup, detail)); err != nil {
			return fmt.Errorf("%q is written, but the audit log may lack that: %w", path, err)
		}
		return nil
	})
}

// GetJoinToken returns a join token with the current nodes' addresses. With rotate, it first makes
// all earlier tokens invalid.
func GetJoinToken(ctx context.Context, node config.Node, rotate bool) (token string, err error) {
	err = useCurrentState(ctx, node, func(s *store) error {
		for {
			record, err := readClusterRecord(s.mirror)
			if err != nil {
				return err
			}
			ops := []control.Op{newCommandEventOp(node, ActionShowToken, "")}
			if rotate {
				record.Value.JoinSecret = newSecret()
				ops = []control.Op{
					newCommandEventOp(node, ActionRotateToken, ""), clusterSchema.PutOp(clusterRecordName, record.Value).IfRevision(record.Revision),
				}
			}
			if _, err = s.Commit(ctx, ops...); err == nil {
				token, err = formatJoinToken(record.Value, s.endpoints.self, s.nodes.List())
			}
			if !errors.Is(err, control.ErrConflict) {
				return err
			}
		}
	})
	if !rotate && errors.Is(err, control.ErrUnavailable) && ctx.Err() == nil {
		return getSavedJoinToken(node)
	}
	return token, err
}

// getSavedJoinToken needs no quorum, which may itself be waiting for a node to join. The node commits the audit event later.
func getSavedJoinToken(node config.Node) (string, error) {
	s, err := loadStore(node)
	if err != nil {
		return "", err
	}
	record, err := readClusterRecord(s.mirror)
	if err != nil {
		return "", err
	}
	if err := statedir.AddPendingOp(node.ControlDirectory(), newCommandEventOp(node, ActionShowToken, "without a quorum")); err != nil {
		return "", fmt.Errorf("save the audit event: %w", err)
	}
	return formatJoinToken(record.Value, s.endpoints.self, s.nodes.List())
}

// ReadSecrets returns the cluster's secrets.
func ReadSecrets(ctx context.Context, node config.Node) (secrets Secrets, err error) {
	err = useCurrentState(ctx, node, func(s *store) error {
		record, err := readClusterRecord(s.mirror)
		secrets = record.Value.Secrets
		return err
	})
	return secrets, err
}

func loadStore(node config.Node) (*store, error) {
	state, err := readOwnState(node.ControlDirectory())
	if err != nil {
		return nil, err
	}
	return newStore(state, node, slog.Default())
}

// useCurrentState connects to the voters with the identity of the node on this host, which may be
// running, and calls use once the store has caught up.
func useCurrentState(ctx context.Context, node config.Node, use func(*store) error) error {
	s, err := loadStore(node)
	if err != nil {
		return err
	}
	defer s.endpoints.client.CloseIdleConnections()
	s.endpoints.selfAddress = node.Cluster.Advertise
	var group sync.WaitGroup
	defer group.Wait()
	following, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() { s.followChanges(following) })
	if err := s.Sync(ctx); err != nil {
		return err
	}
	return use(s)
}
