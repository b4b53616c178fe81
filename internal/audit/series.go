package audit

// Series is a viewing that consists of short steps. All of its events have the Detail and the end of its latest step, so a
// step need not repeat them. The zero value has no steps.
type Series struct{ id viewingID }

// RecordStep adds step, of which only Time and Detail count, and its new events to series.
func (l *Log) RecordStep(series *Series, step Event, events []Event) {
	l.viewings.mutex.Lock()
	defer l.viewings.mutex.Unlock()
	switch {
	case series.id != viewingID{}:
		l.Record(Event{Time: l.config.Now(), Action: actionHeartbeat, Viewing: series.id, Detail: step.Detail})
	case len(events) == 0:
		return
	default:
		l.viewings.lastID.Number++
		series.id = l.viewings.lastID
	}
	for _, event := range events {
		event.Viewing = series.id
		l.Record(event)
	}
	l.Record(Event{Time: step.Time, Action: actionViewingEnd, Viewing: series.id})
}
