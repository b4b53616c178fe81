package config

import (
	"fmt"
	"slices"
	"strings"
)

// LockAll in a list of locks stands for every setting.
const LockAll = "all"

// The names of the settings that the cluster can change unless they are locked. None of them can name a file.
var (
	RemoteCameraSettings  = []string{"source", "low_source", "no_audio", "source_delay", "min_bitrate_kbps", "max_bitrate_kbps"}
	RemoteVehicleSettings = []string{"modems", "spool_limit", "dscp", "gpsd"}
)

// Locks has the names of settings that the cluster cannot change.
type Locks = []string

// IsLocked reports whether the vehicle, or its camera with index cameraIndex, locks the setting called name.
func (v Vehicle) IsLocked(cameraIndex int, name string) bool {
	locks := v.Locked
	if slices.Contains(RemoteCameraSettings, name) {
		locks = slices.Concat(locks, v.Cameras[cameraIndex].Locked)
	}
	return slices.Contains(locks, name) || slices.Contains(locks, LockAll)
}

// CheckVehicleLocks returns an error for a name in locks that would lock nothing.
func CheckVehicleLocks(locks Locks) error {
	return checkLocks(locks, slices.Concat(RemoteCameraSettings, RemoteVehicleSettings))
}

func checkLocks(locks Locks, names []string) error {
	for _, name := range locks {
		if name != LockAll && !slices.Contains(names, name) {
			return fmt.Errorf("expected %s or any of %s, not %q", LockAll, strings.Join(names, ", "), name)
		}
	}
	return nil
}
