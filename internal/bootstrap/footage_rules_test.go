package bootstrap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
)

func encodeEntry[T any](key string, value T) control.Entry {
	return control.Entry{Key: key, Value: control.Codec[T]{Version: 1}.Encode(value), Revision: 1}
}

func TestMergeRulesRecognizeTheRecordsThatKeepFootage(t *testing.T) {
	hold := encodeEntry("recording/holds/a", retention.Hold{Cameras: []media.CameraID{7}})
	camera := encodeEntry("fleet/cameras/7", fleet.Camera{ID: 7})
	shortRule := encodeEntry("recording/retention/patrol", retention.Rule{Period: time.Minute})
	longRule := encodeEntry(shortRule.Key, retention.Rule{Period: time.Hour})
	for name, test := range map[string]struct {
		before, after control.Entry
		expected      bool
	}{
		"hold released":   {hold, control.Entry{}, true},
		"hold kept":       {hold, hold, false},
		"camera deleted":  {camera, control.Entry{}, true},
		"rule shortened":  {longRule, shortRule, true},
		"rule lengthened": {shortRule, longRule, false},
		"rule deleted":    {shortRule, control.Entry{}, false},
		"token revoked":   {encodeEntry("auth/tokens/a", ""), control.Entry{}, false},
	} {
		assert.Equal(t, test.expected, ShortensRetention(test.before, test.after), name)
	}
	assert.Equal(t, []string{camera.Key}, ListRequiredKeys(hold))
	assert.Empty(t, ListRequiredKeys(camera))
}
