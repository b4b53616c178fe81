package node

import (
	"path/filepath"

	"example.com/fieldcam/internal/audit"
)

// openAuditLog keeps the log with the recordings, so that it survives whenever they do.
func (n *node) openAuditLog() (*audit.Log, error) {
	config := audit.Config{
		FormerDirectories: []string{filepath.Join(n.settings.StateDirectory, "audit")},
		Now:               n.readClusterTime,
		Index:             n.index,
		Logger:            n.logger,
		Registerer:        n.registry,
	}
	for _, directory := range n.store.ListMountedDirectories() {
		config.Directories = append(config.Directories, filepath.Join(directory, "audit-log"))
	}
	return audit.Open(config)
}
