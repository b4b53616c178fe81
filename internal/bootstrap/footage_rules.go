package bootstrap

import (
	"strconv"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/recording/retention"
)

// ShortensRetention is the value for cluster.Config.ShortensRetention.
func ShortensRetention(before, after control.Entry) bool {
	return strings.HasPrefix(before.Key, fleet.CameraKeyPrefix) && !after.Exists() || retention.ShortensRetention(before, after)
}

// ListRequiredKeys is the value for cluster.Config.ListRequiredKeys.
func ListRequiredKeys(entry control.Entry) (keys []string) {
	for _, camera := range retention.ListHeldCameras(entry) {
		keys = append(keys, fleet.CameraKeyPrefix+strconv.FormatUint(uint64(camera), 10))
	}
	return keys
}
