package controller

import "example.com/fieldcam/internal/bond"

const (
	minLimitKbps = bond.MinRateLimit / 1000
	// Each update multiplies the limit by slowGrowth or by decreaseFactor.
	slowGrowth     = 1.025
	decreaseFactor = 0.7
	// headroomShare is the part of the watched cameras' headroom that one update may also hand out.
	headroomShare = 0.2
)

// limit is the rate of each limited camera of a zone. Like CUBIC's window, it grows slowly only near
// the value at which a watched camera last lacked capacity.
type limit struct {
	kbps, congestedKbps float64
	isFalling           bool
}

// raise takes the headroom and the capacity, in kbit/s, of the watched camera with the least headroom.
func (l *limit) raise(headroom, capacity float64, limitedCount int) {
	l.isFalling = false
	l.kbps *= slowGrowth
	// A cell has at least the headroom free. It may have far more, which the camera's own modems hide.
	step := headroomShare * max(headroom/float64(limitedCount), l.kbps*headroom/capacity)
	if l.kbps > l.congestedKbps/decreaseFactor {
		l.kbps += step
	} else {
		l.kbps = max(l.kbps, min(l.kbps+step, l.congestedKbps/2))
	}
}

func (l *limit) lower() {
	if !l.isFalling {
		l.congestedKbps = l.kbps
	}
	l.isFalling = true
	l.kbps = max(decreaseFactor*l.kbps, minLimitKbps)
}
