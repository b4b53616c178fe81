package cluster

import (
	"context"
	"log/slog"
	"sync"

	"filippo.io/age"

	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/config"
)

// Backup writes the current control state, with all its secrets, to a file, encrypted to any recipients.
func Backup(ctx context.Context, node config.Node, path string, recipients ...age.Recipient) error {
	return useCurrentState(ctx, node, func(s *store) error { return statedir.SaveBackup(path, s.exportState(), recipients...) })
}

// GetJoinToken returns a join token with the current nodes' addresses. With rotate, it first makes
// all earlier tokens invalid.
func GetJoinToken(ctx context.Context, node config.Node, rotate bool) (token string, err error) {
	err = useCurrentState(ctx, node, func(s *store) error {
		record, err := readClusterRecord(s.mirror)
		if rotate {
			record, err = clusterSchema.Modify(ctx, s, clusterRecordName, func(record *clusterRecord, _ bool) error {
				record.JoinSecret = newSecret()
				return nil
			})
		}
		if err == nil {
			token, err = formatJoinToken(record.Value, s.nodes.List())
		}
		return err
	})
	return token, err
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
