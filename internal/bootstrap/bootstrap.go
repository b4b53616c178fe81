// Package bootstrap creates and restores a cluster together with the records of the components that
// keep control state, which package cluster does not know.
package bootstrap

import (
	"context"
	"log/slog"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/fleet"
)

// InitResult describes a new cluster and its first administrator.
type InitResult struct {
	cluster.InitResult
	Administrator auth.Credentials
}

// Init makes node the first node of a new cluster with one administrator and no cameras.
func Init(ctx context.Context, node config.Node, logger *slog.Logger) (InitResult, error) {
	seed, administrator := auth.NewFirstAdministrator()
	initResult, err := cluster.Init(ctx, node, append(seed, fleet.NewSeedOp()), logger)
	return InitResult{InitResult: initResult, Administrator: administrator}, err
}
