package bond

import (
	"time"

	"example.com/fieldcam/internal/media"
)

// monthChangeTolerance keeps cameras whose clocks differ slightly from moving a modem back to the previous month.
const monthChangeTolerance = time.Hour

// MonthlyUsage is a modem's traffic in one calendar month of UTC, over all cameras of its vehicle.
type MonthlyUsage struct {
	// Month is twelve times the year plus the month, or zero before the first cluster time.
	Month int
	Bytes int64
}

func computeMonth(now media.Timestamp) int {
	year, month, _ := now.Time().UTC().Date()
	return 12*year + int(month)
}

// SetClusterTime restarts the count when the month changes.
func (u *MonthlyUsage) SetClusterTime(now media.Timestamp) {
	switch month := computeMonth(now); {
	case u.Month == 0:
		u.Month = month
	case u.Month != month && u.Month != computeMonth(now.Add(monthChangeTolerance)):
		*u = MonthlyUsage{Month: month}
	}
}

// Merge takes the later of u and a saved count of the same modem.
func (u *MonthlyUsage) Merge(saved MonthlyUsage) {
	if saved.Month > u.Month || saved.Month == u.Month && saved.Bytes > u.Bytes {
		*u = saved
	}
}
