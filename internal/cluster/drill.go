package cluster

import (
	"errors"
	"fmt"
	"net/http"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
)

func isDrillState(snapshot control.Update) bool {
	history, err := readHistory(snapshot)
	return err == nil && history.restore.IsDrill
}

// checkDrill refuses a drill that would replace a real node, and a real restore of a drill's state. replaced holds the
// states in the directories of node.
func checkDrill(node config.Node, options RestoreOptions, restored control.Update, replaced ...control.Update) error {
	restoresDrill := isDrillState(restored)
	if !options.IsDrill {
		if restoresDrill && !options.Overwrite {
			return errors.New("the state to restore is that of a drill; pass --drill, or --overwrite to make it the real one")
		}
		return nil
	}
	for _, state := range replaced {
		if state.Revision != 0 && !isDrillState(state) {
			return errors.New("--drill needs a state_directory and data directories that no real node has used; run it on a spare host")
		}
	}
	for _, row := range listNodes(restored) {
		if row.ControlAddress == node.Cluster.Advertise && !restoresDrill {
			return fmt.Errorf("--drill cannot use %s, the address of node %q; run it on a spare host", row.ControlAddress, row.Name)
		}
	}
	return nil
}

// IsDrill reports whether the cluster's last restore was a declared drill.
func (c *Cluster) IsDrill() bool { return c.store.isDrill.Load() }

// isRealProbeOfDrill reports whether this node runs a drill and r is a probe from a node that does not. Any answer but a
// failure could make that node follow the drill, or erase its state as a removed node.
func (c *Cluster) isRealProbeOfDrill(r *http.Request) bool {
	return r.URL.Path == statusMethod.Path && c.IsDrill() && !parseLineageHeader(r).IsDrill
}
