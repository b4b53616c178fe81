package trial

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
)

// recencyLimit is the age up to which a frame or a datagram shows that its source or the connection works.
const recencyLimit = 3 * time.Second

// Signal is something that a change can break.
type Signal int

// The signals of a camera.
const (
	SignalConnection Signal = iota
	SignalVideo
	SignalLowVideo
	// SignalSpool works while the spool has room.
	SignalSpool
	SignalCount
)

var failureBySignal = [SignalCount]string{"no node answered", "the source gave no video", "the low source gave no video", "the spool was full"}

// Health is the state of one camera.
type Health struct {
	// WorkedAt is the latest evidence of each signal, or zero.
	WorkedAt [SignalCount]media.Instant
	// Errors say why a signal does not work, if that is known. They hold no secret.
	Errors [SignalCount]string
	// IsWatched says that the camera has a viewer or an open alert.
	IsWatched bool
}

// condition is one signal of the camera with an index.
type condition struct {
	camera int
	signal Signal
}

func (c condition) getWorkedAt(health []Health) media.Instant {
	return health[c.camera].WorkedAt[c.signal]
}

func (c condition) isWorking(now media.Instant, health []Health) bool {
	workedAt := c.getWorkedAt(health)
	return workedAt != 0 && now.Sub(workedAt) < recencyLimit
}

// isConfigured reports whether vehicle has what the signal needs.
func (c condition) isConfigured(vehicle config.Vehicle) bool {
	return c.signal != SignalLowVideo || vehicle.Cameras[c.camera].LowSource != ""
}

func (c condition) describeFailure(vehicle config.Vehicle, health []Health) string {
	text := failureBySignal[c.signal]
	if len(vehicle.Cameras) > 1 {
		text = fmt.Sprintf("camera %q: %s", vehicle.Cameras[c.camera].Name, text)
	}
	if cause := health[c.camera].Errors[c.signal]; cause != "" {
		text += ": " + cause
	}
	return text
}

// listAllConditions returns the conditions that vehicle is configured for.
func listAllConditions(vehicle config.Vehicle) (conditions []condition) {
	for camera := range vehicle.Cameras {
		for signal := range SignalCount {
			if c := (condition{camera, signal}); c.isConfigured(vehicle) {
				conditions = append(conditions, c)
			}
		}
	}
	return conditions
}

// listConditions returns what must work after the change from previous to next that the camera with index origin was given: what
// the change replaces, and what it can affect and works now. A gap in coverage thus undoes no change of a source.
func listConditions(now media.Instant, previous, next config.Vehicle, origin int, health []Health) []condition {
	hasNewLinks := haveDifferentLinks(previous, next)
	return slices.DeleteFunc(listAllConditions(next), func(c condition) bool {
		old, camera := previous.Cameras[c.camera], next.Cameras[c.camera]
		isReplaced, isAffected := false, hasNewLinks || c.camera == origin
		switch c.signal {
		case SignalConnection:
			isReplaced, isAffected = hasNewLinks && c.camera == origin, hasNewLinks
		case SignalVideo:
			isReplaced = old.Source != camera.Source
		case SignalLowVideo:
			isReplaced = old.LowSource != camera.LowSource
		case SignalSpool:
			isAffected = previous.SpoolLimit != next.SpoolLimit
		}
		return !isReplaced && (!isAffected || !c.isWorking(now, health))
	})
}

func haveDifferentLinks(a, b config.Vehicle) bool {
	return !slices.Equal(a.Modems, b.Modems) || a.DSCP != b.DSCP
}

// interruptsViewer reports whether the change from previous to next would interrupt working video that is watched.
func interruptsViewer(now media.Instant, previous, next config.Vehicle, health []Health) bool {
	for index, camera := range next.Cameras {
		old := previous.Cameras[index]
		isInterrupted := haveDifferentLinks(previous, next) || old.Source != camera.Source || old.LowSource != camera.LowSource ||
			old.NoAudio != camera.NoAudio || old.SourceDelay != camera.SourceDelay
		if isInterrupted && health[index].IsWatched && (condition{index, SignalConnection}).isWorking(now, health) &&
			(condition{index, SignalVideo}).isWorking(now, health) {
			return true
		}
	}
	return false
}

// observation follows conditions after a configuration was applied.
type observation struct {
	conditions []condition
	// startedAt is the first poll after the change, so later evidence is of the new configuration.
	startedAt media.Instant
	// workingSince has, for each condition, when its current run of evidence began, or zero.
	workingSince []media.Instant
}

func newObservation(conditions []condition) *observation {
	return &observation{conditions: conditions, workingSince: make([]media.Instant, len(conditions))}
}

// poll reports whether every condition has worked for stableDuration, or else the first that has failed for good.
func (o *observation) poll(now media.Instant, health []Health) (hasPassed bool, failed *condition) {
	o.startedAt, hasPassed = cmp.Or(o.startedAt, now), true
	for index, c := range o.conditions {
		workedAt := c.getWorkedAt(health)
		if workedAt > o.startedAt && c.isWorking(now, health) {
			o.workingSince[index] = cmp.Or(o.workingSince[index], workedAt)
			hasPassed = hasPassed && workedAt.Sub(o.workingSince[index]) >= stableDuration
			continue
		}
		if o.workingSince[index], hasPassed = 0, false; now.Sub(o.startedAt) >= Timeout {
			return false, &c
		}
	}
	return hasPassed, nil
}
