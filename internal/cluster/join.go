package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/wait"
)

const (
	joinAttemptTimeout = 15 * time.Second
	maxJoinRetryDelay  = time.Second
)

// Join adds the node to the cluster that issued token, and saves the control state for Open. It
// retries until ctx ends.
func Join(ctx context.Context, node config.Node, token string, logger *slog.Logger) (err error) {
	directory, err := statedir.Open(node.ControlDirectory())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := checkUnused(directory); err != nil && !errors.Is(err, statedir.ErrDamaged) {
		return err
	}
	_, err = joinCluster(ctx, directory, node, token, logger)
	return err
}

// checkUnused returns an error if directory belongs to a node of a cluster.
func checkUnused(directory *statedir.Directory) error {
	state, err := statedir.ReadState(directory.Path())
	if errors.Is(err, fs.ErrNotExist) || state.Removed {
		return nil
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("this host is already node %d of a cluster, with its state in %q; start it with `fieldcam node`", state.Node, directory.Path())
}

func loadOrJoin(ctx context.Context, directory *statedir.Directory, node config.Node, logger *slog.Logger) (statedir.State, error) {
	state, err := readOwnState(directory.Path())
	if node.Cluster.JoinToken != "" && (errors.Is(err, errNoState) || errors.Is(err, statedir.ErrDamaged)) {
		return joinCluster(ctx, directory, node, node.Cluster.JoinToken, logger)
	}
	return state, err
}

var errNoState = errors.New("this host is not a node of a cluster; run `fieldcam cluster init` on the first host and `fieldcam cluster join TOKEN` on the others")

// readOwnState reads the state of a node that belongs to a cluster.
func readOwnState(controlDirectory string) (statedir.State, error) {
	state, err := statedir.ReadState(controlDirectory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return state, fmt.Errorf("%q holds no state: %w", controlDirectory, errNoState)
	case errors.Is(err, statedir.ErrDamaged):
		return state, fmt.Errorf("%w; run `fieldcam cluster join TOKEN` to fetch it again", err)
	case state.Removed:
		return state, ErrRemoved
	}
	return state, err
}

func joinCluster(ctx context.Context, directory *statedir.Directory, node config.Node, tokenText string, logger *slog.Logger) (statedir.State, error) {
	token, err := parseJoinToken(tokenText)
	if err != nil {
		return statedir.State{}, err
	}
	client := rpc.NewClient(pki.NewPinnedClientTLS(token.Authority), getSourceIP(node))
	defer client.CloseIdleConnections()
	request := joinRequest{Secret: token.Secret, Node: applyConfig(control.NodeInfo{}, node), Protocol: pki.ProtocolServerName}
	addresses := slices.Concat(node.Cluster.JoinAddresses, token.Addresses)
	warnings := rate.Sometimes{Interval: warningInterval}
	lastError := ctx.Err()
	for delay := minRoundInterval; ; delay = min(delay*5/4, maxJoinRetryDelay) {
		for _, address := range addresses {
			attempt, cancel := context.WithTimeout(ctx, joinAttemptTimeout)
			state, err := joinMethod.Call(attempt, client, address, request)
			cancel()
			if err == nil {
				return state, directory.WriteState(state)
			}
			if _, refused := errors.AsType[*rpc.Refusal](err); refused || errors.Is(err, pki.ErrWrongAuthority) || errors.Is(err, pki.ErrOtherRelease) {
				return statedir.State{}, fmt.Errorf("join the cluster: %w", err)
			}
			if lastError == nil || ctx.Err() == nil {
				lastError = err
			}
		}
		if delay == maxJoinRetryDelay {
			warnings.Do(func() { logger.Warn("cannot join the cluster yet", "addresses", addresses, "error", lastError) })
		}
		if wait.Sleep(ctx, delay) != nil {
			return statedir.State{}, fmt.Errorf("join the cluster at %v; check that one of these nodes runs, has a quorum and has its control port open: %w", addresses, lastError)
		}
	}
}
