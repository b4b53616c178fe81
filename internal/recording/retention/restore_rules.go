package retention

import (
	"strings"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// ShortensRetention reports whether a change of the existing entry before to after releases a hold or shortens a rule.
func ShortensRetention(before, after control.Entry) bool {
	if strings.HasPrefix(before.Key, RuleSchema.Prefix) && after.Exists() {
		oldRule, oldErr := RuleSchema.DecodeEntry(before)
		newRule, newErr := RuleSchema.DecodeEntry(after)
		return oldErr != nil || newErr != nil || newRule.Value.Period < oldRule.Value.Period
	}
	return strings.HasPrefix(before.Key, HoldSchema.Prefix) && !after.Exists()
}

// ListHeldCameras returns the cameras of the hold in entry, or nil for any other entry.
func ListHeldCameras(entry control.Entry) []media.CameraID {
	if !strings.HasPrefix(entry.Key, HoldSchema.Prefix) {
		return nil
	}
	hold, _ := HoldSchema.DecodeEntry(entry) // A hold that cannot be decoded names no camera.
	return hold.Value.Cameras
}
