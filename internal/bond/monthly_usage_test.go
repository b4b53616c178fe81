package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestUsageRestartsOnceWhenTheMonthChanges(t *testing.T) {
	newYear := media.NewTimestamp(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC))
	usage := MonthlyUsage{Bytes: 5}
	usage.SetClusterTime(newYear - 1)
	assert.EqualValues(t, 5, usage.Bytes, "bytes from before the first cluster time count")
	december := usage
	usage.SetClusterTime(newYear)
	assert.Zero(t, usage.Bytes)

	usage.Bytes = 1
	usage.SetClusterTime(newYear.Add(-time.Second))
	usage.Merge(december)
	assert.Equal(t, MonthlyUsage{Month: december.Month + 1, Bytes: 1}, usage, "another camera's clock or saved count is behind")
	usage.SetClusterTime(newYear.Add(-24 * time.Hour))
	assert.Equal(t, december.Month, usage.Month, "a wrong cluster time was corrected")
}
