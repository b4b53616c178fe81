// Package trial applies the cluster's settings on a vehicle, and undoes those that lose the connection or the video.
//
// A Manager is a state machine: time is a parameter, and its Host does all I/O. One goroutine uses it.
//
// Only a document that has passed its trial is saved, so a crash undoes a trial. The attempt is saved before it begins, so a
// document that crashes the agent is not tried for ever.
package trial

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
	"example.com/fieldcam/internal/wire"
)

const (
	// Timeout is how long a new configuration has to reconnect and to deliver a keyframe.
	Timeout = 15 * time.Second
	// PollInterval is how often Poll is due while it returns true.
	PollInterval   = 250 * time.Millisecond
	stableDuration = 3 * time.Second
	retryInterval  = time.Minute
	// maxAttemptCount limits the trials of one revision that interrupt something that worked, or that end in a stop of the agent.
	maxAttemptCount = 2
)

// Host is the agent of a Manager. Its slices are in the order of the vehicle's cameras.
type Host interface {
	// CheckVehicle returns an error, with no secret, if the agent cannot run with vehicle.
	CheckVehicle(vehicle config.Vehicle) error
	// ApplyVehicle changes nothing if it fails.
	ApplyVehicle(vehicle config.Vehicle) error
	ReadHealth() []Health
	// SaveRecords replaces the saved records atomically and durably.
	SaveRecords(Records) error
}

// Record is the saved state of one camera.
type Record struct {
	Applied settings.Document `json:"applied,omitzero"`
	// Attempt concerns a later revision than Applied.
	Attempt Attempt `json:"attempt,omitzero"`
	// Excluded has the values that have failed, by the names of their settings. Applied lacks them.
	Excluded map[string]ExcludedValue `json:"excluded,omitempty"`
}

// Attempt is the history of a revision that has not passed its trial.
type Attempt struct {
	Revision settings.Revision `json:"revision"`
	Count    int               `json:"count,omitempty"`
	State    settings.State    `json:"state"`
	Detail   string            `json:"detail,omitempty"`
	// Changed has the settings.Value.TimeMs of each setting that differs from the applied document, which is 0 for a reset.
	Changed map[string]int64 `json:"changed,omitempty"`
}

func (a Attempt) isFinal() bool {
	return a.State == settings.StateUndone || a.State == settings.StateRefused
}

// Records is indexed by a name of each camera that outlasts its key.
type Records map[string]Record

// Manager combines a vehicle's own configuration with the documents of its cameras.
type Manager struct {
	host    Host
	logger  *slog.Logger
	records Records
	local   config.Vehicle
	// cameras has the index into records of each camera of local.
	cameras []string
	// current is local with the applied documents, and is in effect except during a trial.
	current settings.Resolution
	pending map[string]*pendingDocument
	running *runningTrial
	// receivedRevisions has the latest argument of Receive for each camera.
	receivedRevisions map[string]uint64
	// loadedAt is when current was last put into effect without a trial.
	loadedAt media.Instant
	// failedLinks spares the other cameras of the vehicle the trial of the same modems, which would interrupt all of them again.
	failedLinks struct {
		vehicle config.Vehicle
		attempt Attempt
	}
}

// pendingDocument has been received, and is neither applied nor finally rejected.
type pendingDocument struct {
	// Document lacks the values of excluded.
	settings.Document
	excluded map[string]ExcludedValue
	retryAt  media.Instant
	// awaited, if set, ends the wait for retryAt once it works.
	awaited *condition
}

// NewManager returns a manager with the records that an earlier run has saved. Call Load before its other methods.
func NewManager(host Host, records Records, logger *slog.Logger) *Manager {
	m := &Manager{host: host, logger: logger, records: Records{}, pending: map[string]*pendingDocument{}, receivedRevisions: map[string]uint64{}}
	for camera, record := range records {
		if attempt := &record.Attempt; attempt.State == settings.StateTrial {
			attempt.State, attempt.Detail = getStateAfterFailure(attempt.Count), "the agent stopped during the trial"
			logger.Warn("remote settings are undone", "revision", attempt.Revision.Number, "reason", attempt.Detail)
			if attempt.isFinal() {
				record.excludeChanged(nil)
			}
		}
		m.records[camera] = record
	}
	return m
}

func getStateAfterFailure(attemptCount int) settings.State {
	if attemptCount >= maxAttemptCount {
		return settings.StateUndone
	}
	return settings.StateDeferred
}

// Load calls apply with local and the applied documents of cameras, which names each of its cameras. If that succeeds, a trial
// that was running starts again later.
func (m *Manager) Load(now media.Instant, local config.Vehicle, cameras []string, apply func(config.Vehicle) error) error {
	resolution := m.resolveApplied(local, cameras)
	if err := apply(resolution.Vehicle); err != nil {
		return err
	}
	if m.running != nil {
		m.abandonTrial("the agent was reloaded during the trial")
	}
	m.local, m.cameras, m.current, m.loadedAt = local, cameras, resolution, now
	maps.DeleteFunc(m.pending, func(camera string, document *pendingDocument) bool {
		document.awaited = nil // Its index is of the previous cameras.
		return !slices.Contains(cameras, camera)
	})
	maps.DeleteFunc(m.receivedRevisions, func(camera string, _ uint64) bool { return !slices.Contains(cameras, camera) })
	return nil
}

// resolveApplied leaves out each document that does not fit local, so that none can keep the agent from starting.
func (m *Manager) resolveApplied(local config.Vehicle, cameras []string) settings.Resolution {
	documents := m.listAppliedDocuments(cameras)
	resolution, err := m.resolve(local, documents)
	if err == nil {
		return resolution
	}
	fitting, errs := make([]settings.Document, len(cameras)), make([]error, len(cameras))
	for index := range fitting {
		fitting[index] = documents[index]
		if _, errs[index] = m.resolve(local, fitting); errs[index] != nil {
			fitting[index] = settings.Document{}
		}
	}
	resolution, _ = settings.Resolve(local, fitting) // Each of them has been resolved.
	for index, err := range errs {
		if err != nil && len(documents[index].Values) > 0 {
			resolution.Ignored[index] = []string{"no setting is in effect: " + err.Error()}
		}
	}
	return resolution
}

func (m *Manager) listAppliedDocuments(cameras []string) (documents []settings.Document) {
	for _, camera := range cameras {
		documents = append(documents, m.records[camera].Applied)
	}
	return documents
}

func (m *Manager) resolve(local config.Vehicle, documents []settings.Document) (settings.Resolution, error) {
	resolution, err := settings.Resolve(local, documents)
	if err != nil {
		return resolution, err
	}
	return resolution, m.host.CheckVehicle(resolution.Vehicle)
}

// Receive takes the cluster's encoded document for camera, which is empty if revision is 0. It ignores one that is older than
// another, as after a restore.
func (m *Manager) Receive(camera string, revision uint64, data []byte) {
	var document settings.Document
	if m.receivedRevisions[camera] = revision; revision != 0 && json.Unmarshal(data, &document) != nil {
		m.logger.Error("ignoring remote settings that cannot be decoded", "revision_time_ms", revision)
		return
	}
	record, timeMs := m.records[camera], document.Revision.TimeMs
	latestMs := record.Attempt.Revision.TimeMs
	if !slices.Contains(m.cameras, camera) || timeMs <= record.Applied.Revision.TimeMs || timeMs < latestMs || timeMs == latestMs && record.Attempt.isFinal() {
		return
	}
	if pending := m.pending[camera]; pending == nil || pending.Revision.TimeMs < timeMs {
		m.pending[camera] = &pendingDocument{Document: document}
	}
}

// Poll advances the trials, one at a time, and reports whether any is running or pending.
func (m *Manager) Poll(now media.Instant) (isActive bool) {
	if m.running == nil && len(m.pending) == 0 {
		return false
	}
	health := m.host.ReadHealth()
	if m.running != nil {
		m.pollTrial(now, health)
		return true
	}
	for index, camera := range m.cameras {
		document := m.pending[camera]
		if document != nil && m.running == nil && (now >= document.retryAt || document.awaited != nil && document.awaited.isWorking(now, health)) {
			m.startTrial(now, index, document, health)
		}
	}
	return true
}

// IsOnTrial reports whether a configuration is being observed.
func (m *Manager) IsOnTrial() bool { return m.running != nil }

// GetReport returns the report of the camera with an index. It is zero if the camera has never had a document.
func (m *Manager) GetReport(index int) settings.Report {
	record := m.records[m.cameras[index]]
	report := settings.Report{Applied: record.Applied.Revision, Latest: record.Applied.Revision}
	switch ignored := slices.Concat(record.describeExcluded(), m.current.Ignored[index]); {
	case record.Attempt.State != "":
		report.Latest, report.State, report.Detail = record.Attempt.Revision, record.Attempt.State, record.Attempt.Detail
	case len(ignored) > 0:
		report.State, report.Detail = settings.StatePartial, strings.Join(ignored, "; ")
	case report.Applied.TimeMs != 0:
		report.State = settings.StateApplied
	}
	return report
}

// GetTopicReport returns the encoded GetReport. Its revision makes the cluster send a document that this run needs, and no other.
func (m *Manager) GetTopicReport(index int) wire.TopicReport {
	record := m.records[m.cameras[index]]
	revision, isReceived := m.receivedRevisions[m.cameras[index]]
	if !isReceived {
		if revision = uint64(record.Applied.Revision.TimeMs); record.Attempt.isFinal() {
			revision = uint64(record.Attempt.Revision.TimeMs)
		}
	}
	return wire.TopicReport{Revision: revision, Data: m.GetReport(index).Encode()}
}

// ListSettings returns the values that are in effect for the camera with an index.
func (m *Manager) ListSettings(index int) []settings.Setting {
	if m.running != nil && m.running.failed == nil {
		return m.running.resolution.ListSettings(index)
	}
	return m.current.ListSettings(index)
}

func (m *Manager) editAttempt(camera string, edit func(*Attempt)) {
	record := m.records[camera]
	edit(&record.Attempt)
	m.records[camera] = record
}

// saveRecord changes nothing if it fails.
func (m *Manager) saveRecord(camera string, record Record) error {
	records := maps.Clone(m.records)
	records[camera] = record
	if err := m.host.SaveRecords(records); err != nil {
		return fmt.Errorf("the settings cannot be saved: %w", err)
	}
	m.records = records
	return nil
}

func isSameVehicle(a, b config.Vehicle) bool { return reflect.DeepEqual(a, b) }
