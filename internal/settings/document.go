// Package settings defines the agent settings that the cluster can change: their names and text forms, the Document that a
// camera should follow, the Report of its agent, and how documents combine with a vehicle's own configuration.
//
// It does no I/O and starts no goroutine. Package trial applies documents on a vehicle, and package desired keeps them in the cluster.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/fieldcam/internal/config"
)

// Revision identifies one version of a camera's Document.
type Revision struct {
	// Number counts the camera's changes. A restore can repeat a number, so it is only for display.
	Number uint32 `json:"n"`
	// TimeMs is the Unix time of the change, raised if necessary to exceed that of the previous one. It orders revisions.
	TimeMs int64 `json:"t"`
}

// Value is one setting of a Document.
type Value struct {
	// Text may hold a password. Show it only through FormatValue.
	Text string `json:"text"`
	// TimeMs is that of the revision that set it. Of the cameras of a vehicle, the latest value of a vehicle setting applies.
	TimeMs int64 `json:"t"`
}

// Document has the settings of one camera that replace those of its vehicle's configuration. It is immutable once shared.
type Document struct {
	Revision Revision         `json:"revision"`
	Values   map[string]Value `json:"values,omitempty"`
	// RetryTimeMs is that of the latest revision that made the agent try the values again which it had undone.
	RetryTimeMs int64 `json:"retry_t,omitempty"`
	// MayInterrupt lets this revision interrupt video that someone watches.
	MayInterrupt bool `json:"may_interrupt,omitempty"`
}

// Change is an edit of a Document. One with no values makes the agent try those again that it has undone.
type Change struct {
	// Set has texts by the names of their settings.
	Set map[string]string
	// Reset names the settings that return to the vehicle's own values.
	Reset        []string
	MayInterrupt bool
}

// Validate returns an error, which holds no secret, for each name or text that no agent would accept.
func (c Change) Validate() (err error) {
	for _, name := range slices.Sorted(maps.Keys(c.Set)) {
		if err = errors.Join(err, checkValue(name, c.Set[name])); slices.Contains(c.Reset, name) {
			err = errors.Join(err, fmt.Errorf("%s is both set and reset", name))
		}
	}
	for _, name := range c.Reset {
		err = errors.Join(err, checkName(name))
	}
	return err
}

// String holds no secret.
func (c Change) String() string {
	var parts []string
	for _, name := range Names {
		if text, isSet := c.Set[name]; isSet {
			parts = append(parts, name+" "+FormatValue(name, text))
		} else if slices.Contains(c.Reset, name) {
			parts = append(parts, name+" reset")
		}
	}
	description := cmp.Or(strings.Join(parts, "; "), "no new value")
	if c.MayInterrupt {
		description += " (may interrupt watched video)"
	}
	return description
}

// FormatValues holds no secret.
func (d Document) FormatValues() string {
	if len(d.Values) == 0 {
		return "the vehicle's own values"
	}
	change := Change{Set: map[string]string{}}
	for name, value := range d.Values {
		change.Set[name] = value.Text
	}
	return change.String()
}

// ApplyChange returns the next revision of d. change must be valid.
func (d Document) ApplyChange(change Change, timeMs int64) (Document, error) {
	next := Document{Revision{d.Revision.Number + 1, max(timeMs, d.Revision.TimeMs+1)}, map[string]Value{}, d.RetryTimeMs, change.MayInterrupt}
	if len(change.Set)+len(change.Reset) == 0 {
		next.RetryTimeMs = next.Revision.TimeMs
	}
	maps.Copy(next.Values, d.Values)
	for _, name := range change.Reset {
		delete(next.Values, name)
	}
	for name, text := range change.Set {
		next.Values[name] = Value{text, next.Revision.TimeMs}
	}
	var camera config.Camera
	for _, name := range []string{minBitrateName, maxBitrateName} {
		_ = fields[name].parse(next.Values[name].Text, nil, &camera) // An absent one stays 0.
	}
	if camera.MinBitrateKbps > cmp.Or(camera.MaxBitrateKbps, maxBitrateKbps) {
		return d, fmt.Errorf("%s %d is above %s %d", minBitrateName, camera.MinBitrateKbps, maxBitrateName, camera.MaxBitrateKbps)
	}
	return next, nil
}
