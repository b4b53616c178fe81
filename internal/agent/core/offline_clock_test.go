package core

import (
	"slices"
	"testing"
	"time"
)

func TestOfflineRunGetsItsTrueTime(t *testing.T) {
	const noBattery, day = -57 * 365 * 24 * time.Hour, 24 * time.Hour
	type clockErrors = []time.Duration
	for name, test := range map[string]struct {
		initialError   time.Duration
		gps, wallClock clockErrors
	}{
		"first fix is a rollover early": {noBattery, clockErrors{-gpsRolloverPeriod, 0}, nil},
		"every fix is a rollover early": {noBattery, clockErrors{-gpsRolloverPeriod, -gpsRolloverPeriod}, nil},
		"first fix is late":             {noBattery, clockErrors{gpsRolloverPeriod, 0}, nil},
		"last fix is wrong":             {noBattery, clockErrors{0, 0, time.Minute}, nil},
		"only fix is in the past":       {0, clockErrors{-1000 * day}, nil},
		"only fix is in the future":     {0, clockErrors{1000 * day}, nil},
		"leap seconds arrive late":      {noBattery, append(slices.Repeat(clockErrors{18 * time.Second}, 30), make(clockErrors, 10)...), nil},
		"wall clock becomes right":      {noBattery, nil, clockErrors{0}},
		"wall clock is set twice":       {noBattery, nil, clockErrors{day, 0}},
		"wall clock resets":             {0, nil, clockErrors{noBattery}},
		"wall clock jumps ahead":        {0, nil, clockErrors{1000 * day}},
		"wall clock contradicts GPS":    {noBattery, clockErrors{0}, clockErrors{time.Minute}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.captureRun(false, 0)
			first, _ := f.captureRun(true, test.initialError)
			for _, gpsError := range test.gps {
				f.core.SetGPSTime(f.now, f.owner.ToClusterTime(f.now).Add(gpsError))
				f.advanceTime(frameInterval)
			}
			for _, wallClockError := range test.wallClock {
				f.core.SetWallClock(f.now, f.owner.ToClusterTime(f.now).Add(wallClockError))
				f.advanceTime(frameInterval)
			}
			end, _ := f.captureRun(false, 0)
			f.drainSpool()
			f.requireCaptureTimes(f.frames[first:end], 50*time.Millisecond, true)
		})
	}
}
