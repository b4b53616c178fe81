package audit

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
)

// maxRecentAlerts bounds recentAlerts. A follower that is further behind searches the log.
const maxRecentAlerts = 4096

// recentAlerts has the alerts whose events the database has stored since the follower last read. It is safe for concurrent use.
type recentAlerts struct {
	mutex        sync.Mutex // A leaf lock.
	references   []alertReference
	isIncomplete bool
}

// alertReference names an alert that an event has raised or acknowledged.
type alertReference struct {
	camera media.CameraID
	MarkerReference
}

func (r *recentAlerts) addEvents(events []Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range events {
		switch {
		case event.Action != ActionAlert && event.Action != ActionAcknowledge:
		case len(r.references) < maxRecentAlerts:
			r.references = append(r.references, alertReference{event.Camera, event.Marker})
		default:
			r.isIncomplete = true
		}
	}
}

func (r *recentAlerts) takeReferences() (references []alertReference, isIncomplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	references, isIncomplete, r.references, r.isIncomplete = r.references, r.isIncomplete, nil, false
	return references, isIncomplete
}

// AlertFollower reads each alert of this node's copy when it is raised or acknowledged, in whatever order the events arrive.
// One goroutine uses it, and a Log has at most one.
type AlertFollower struct {
	log *Log
	// isCurrent is set while the follower has read all that precedes recentAlerts, in the copy of openCount.
	isCurrent bool
	openCount uint64
}

// NewAlertFollower returns a follower that has read nothing.
func (l *Log) NewAlertFollower() *AlertFollower { return &AlertFollower{log: l} }

// ReadChanges returns the alerts that have changed since the last call, and a channel that is closed when more may have. At first and
// after a failure, those are all that have changed from start on.
func (f *AlertFollower) ReadChanges(ctx context.Context, start media.Timestamp) (_ []Marker, changed <-chan struct{}, _ error) {
	d := f.log.database
	changed, openCount := d.openAlerts.getChanged(), d.openCount.Load()
	references, isIncomplete := d.recentAlerts.takeReferences()
	needsSearch := !f.isCurrent || isIncomplete || openCount != f.openCount
	if f.isCurrent, f.openCount = false, openCount; needsSearch {
		for _, action := range []string{ActionAlert, ActionAcknowledge} {
			for event, err := range f.log.Search(ctx, Query{Action: action, Period: media.TimeRange{Start: start}, SkipsEarlierViewings: true}) {
				if err != nil {
					return nil, changed, err
				}
				references = append(references, alertReference{event.Camera, event.Marker})
			}
		}
	}
	markers, err := d.readAlerts(references)
	f.isCurrent = err == nil
	return markers, changed, err
}

// readAlerts returns, once each, the alerts of references and the others of their presses.
func (d *database) readAlerts(references []alertReference) (markers []Marker, err error) {
	isRead := map[alertID]bool{}
	for _, reference := range references {
		err := d.runOperation(func(db *pebble.DB) error {
			ids, err := listPressMarkers(db, reference.Press)
			for _, id := range append(ids, alertID{Camera: reference.camera, Number: reference.Number}) {
				if isRead[id] || err != nil {
					continue
				}
				isRead[id] = true
				var marker *Marker // An acknowledgement can arrive before its alert.
				if marker, err = readMarker(db, id.Camera, id.Number); marker != nil && !marker.isRepeated && marker.Added.Action == ActionAlert {
					markers = append(markers, *marker)
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return markers, nil
}
