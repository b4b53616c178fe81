package trial

import (
	"fmt"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
)

// runningTrial observes a document, and after its failure the previous configuration. If that fails too, the document was not
// the cause, as in a tunnel or while the camera has no power.
type runningTrial struct {
	camera      int
	document    *pendingDocument
	resolution  settings.Resolution
	observation *observation
	// wasWorking has the conditions that worked before the trial.
	wasWorking []condition
	// failed is set once the document is undone.
	failed *condition
	reason string
}

func (m *Manager) startTrial(now media.Instant, index int, document *pendingDocument, health []Health) {
	camera, previous := m.cameras[index], m.current.Vehicle
	record := m.records[camera]
	if record.Attempt.Revision != document.Revision {
		record.Attempt = Attempt{Revision: document.Revision}
	}
	document.Document, document.excluded = record.removeExcluded(document.Document, document.excluded)
	record.Attempt.Changed = listChanged(record.Applied, document.Document)
	documents := m.listAppliedDocuments(m.cameras)
	documents[index] = document.Document
	resolution, err := m.resolve(m.local, documents)
	next := resolution.Vehicle
	all := listAllConditions(previous)
	working := slices.DeleteFunc(slices.Clone(all), func(c condition) bool { return !c.isWorking(now, health) })
	switch failed := m.failedLinks; {
	case err != nil:
		m.rejectDocument(index, document, settings.StateRefused, err.Error())
	case isSameVehicle(previous, next):
		_ = m.confirmDocument(now, index, document, resolution) // It defers the document if it fails.
	case failed.attempt.Revision.TimeMs == document.Revision.TimeMs && haveDifferentLinks(previous, next) && !haveDifferentLinks(failed.vehicle, next):
		m.records[camera] = record
		m.undoDocument(index, document, SignalConnection, failed.attempt.Detail)
	case !document.MayInterrupt && interruptsViewer(now, previous, next, health):
		m.deferDocument(index, document, now, "the change interrupts the video, so it waits until the camera has no viewer and no open alert")
	case now.Sub(m.loadedAt) < Timeout && len(working) < len(all): // The sources are still opening, so nothing shows yet what works.
	default:
		record.Attempt.Count, record.Attempt.State, record.Attempt.Detail = record.Attempt.Count+1, settings.StateTrial, ""
		if err := m.saveRecord(camera, record); err != nil {
			m.deferDocument(index, document, now.Add(retryInterval), err.Error())
		} else if err := m.host.ApplyVehicle(next); err != nil {
			m.rejectDocument(index, document, settings.StateRefused, err.Error())
		} else {
			m.logger.Info("remote settings are on trial", m.describeDocument(index, document)...)
			m.running = &runningTrial{
				camera: index, document: document, resolution: resolution, wasWorking: working,
				observation: newObservation(listConditions(now, previous, next, index, health)),
			}
		}
	}
}

func (m *Manager) pollTrial(now media.Instant, health []Health) {
	t := m.running
	if later := m.pending[m.cameras[t.camera]]; t.failed == nil && later != t.document && m.correctsTrial(later) {
		m.abandonTrial("a later revision has replaced it")
		m.restoreCurrent()
		m.loadedAt = now
		return
	}
	hasPassed, failed := t.observation.poll(now, health)
	switch {
	case !hasPassed && failed == nil:
	case t.failed != nil:
		m.concludeFailure(now, hasPassed)
	case hasPassed:
		if m.running = nil; m.confirmDocument(now, t.camera, t.document, t.resolution) != nil {
			m.editAttempt(m.cameras[t.camera], func(attempt *Attempt) { attempt.Count-- })
			m.restoreCurrent()
		}
	default:
		t.failed, t.reason = failed, fmt.Sprintf("after %v, %s", Timeout, failed.describeFailure(t.resolution.Vehicle, health))
		m.logger.Warn("remote settings are undone", append(m.describeDocument(t.camera, t.document), "reason", t.reason)...)
		m.restoreCurrent()
		control := *failed
		if !control.isConfigured(m.current.Vehicle) { // The main video shows whether the camera of a first low source has power.
			control.signal = SignalVideo
		}
		t.observation = newObservation([]condition{control})
	}
}

// correctsTrial reports whether later replaces a value that is on trial. An operator who sees the black picture need not wait for Timeout.
func (m *Manager) correctsTrial(later *pendingDocument) bool {
	for name, timeMs := range m.records[m.cameras[m.running.camera]].Attempt.Changed {
		if later.Values[name].TimeMs != timeMs {
			return true
		}
	}
	return false
}

// abandonTrial ends the running trial with no result. The caller applies another configuration.
func (m *Manager) abandonTrial(reason string) {
	m.editAttempt(m.cameras[m.running.camera], func(attempt *Attempt) {
		attempt.Count, attempt.State, attempt.Detail = attempt.Count-1, settings.StateDeferred, reason
	})
	m.running = nil
}

// concludeFailure blames the document only if the previous configuration worked both before and after its trial.
func (m *Manager) concludeFailure(now media.Instant, hasRecovered bool) {
	t, camera := m.running, m.cameras[m.running.camera]
	control := t.observation.conditions[0]
	wasWorking := slices.Contains(t.wasWorking, control)
	if m.running = nil; !wasWorking {
		m.editAttempt(camera, func(attempt *Attempt) { attempt.Count-- }) // The trial has interrupted nothing.
	}
	if (!wasWorking || !hasRecovered) && getStateAfterFailure(m.records[camera].Attempt.Count) == settings.StateDeferred {
		m.deferDocument(t.camera, t.document, now.Add(retryInterval), t.reason+"; the previous settings did not work either")
		t.document.awaited = &control
		_ = m.saveRecord(camera, m.records[camera]) // Otherwise a restart counts the attempt.
		return
	}
	if m.undoDocument(t.camera, t.document, t.failed.signal, t.reason); t.failed.signal == SignalConnection {
		m.failedLinks.vehicle, m.failedLinks.attempt = t.resolution.Vehicle, m.records[camera].Attempt
	}
}

// restoreCurrent ends the effect of a trial. That opens no spool or socket file, so it has no cause to fail.
func (m *Manager) restoreCurrent() {
	if err := m.host.ApplyVehicle(m.current.Vehicle); err != nil {
		m.logger.Error("the previous settings cannot be applied until the next reload or restart", "error", err)
	}
}

func (m *Manager) confirmDocument(now media.Instant, index int, document *pendingDocument, resolution settings.Resolution) error {
	if err := m.saveRecord(m.cameras[index], Record{Applied: document.Document, Excluded: document.excluded}); err != nil {
		m.deferDocument(index, document, now.Add(retryInterval), err.Error())
		return err
	}
	m.logger.Info("remote settings are applied", m.describeDocument(index, document)...)
	m.current = resolution
	m.removePending(index, document)
	return nil
}

func (m *Manager) deferDocument(index int, document *pendingDocument, retryAt media.Instant, reason string) {
	document.retryAt, document.awaited = retryAt, nil
	m.setOutcome(index, document, settings.StateDeferred, reason)
}

func (m *Manager) undoDocument(index int, document *pendingDocument, failed Signal, reason string) {
	record := m.records[m.cameras[index]]
	record.excludeChanged(causesBySignal[failed])
	m.records[m.cameras[index]] = record
	m.rejectDocument(index, document, settings.StateUndone, reason)
}

func (m *Manager) rejectDocument(index int, document *pendingDocument, state settings.State, reason string) {
	m.setOutcome(index, document, state, reason)
	m.removePending(index, document)
	_ = m.saveRecord(m.cameras[index], m.records[m.cameras[index]]) // Otherwise the next run comes to the same result.
}

func (m *Manager) setOutcome(index int, document *pendingDocument, state settings.State, reason string) {
	m.editAttempt(m.cameras[index], func(attempt *Attempt) {
		if attempt.Revision != document.Revision {
			*attempt = Attempt{Revision: document.Revision}
		}
		if attempt.State != state || attempt.Detail != reason {
			m.logger.Warn("remote settings are not applied", append(m.describeDocument(index, document), "state", state, "reason", reason)...)
		}
		attempt.State, attempt.Detail = state, reason
	})
}

// removePending keeps a later document that has arrived during the trial.
func (m *Manager) removePending(index int, document *pendingDocument) {
	if m.pending[m.cameras[index]] == document {
		delete(m.pending, m.cameras[index])
	}
}

// describeDocument returns log attributes, which hold no secret.
func (m *Manager) describeDocument(index int, document *pendingDocument) (attributes []any) {
	if name := m.local.Cameras[index].Name; name != "" {
		attributes = append(attributes, "name", name)
	}
	return append(attributes, "revision", document.Revision.Number, "settings", document.FormatValues())
}
