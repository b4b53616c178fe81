package trial

import (
	"fmt"
	"maps"
	"slices"

	"example.com/fieldcam/internal/settings"
)

// causesBySignal has the settings that are blamed first for the failure of each signal.
var causesBySignal = [SignalCount][]string{{"modems", "dscp"}, {"source"}, {"low_source"}, {"spool_limit"}}

// ExcludedValue is a value that later revisions leave out. Otherwise each of them would repeat its outage, and be undone with it.
type ExcludedValue struct {
	// TimeMs is that of the settings.Value, or 0 for a reset.
	TimeMs   int64             `json:"t"`
	Revision settings.Revision `json:"revision"`
}

// listChanged returns an Attempt.Changed.
func listChanged(applied, next settings.Document) map[string]int64 {
	changed := map[string]int64{}
	for _, name := range settings.Names {
		if applied.Values[name].Text != next.Values[name].Text {
			changed[name] = next.Values[name].TimeMs
		}
	}
	return changed
}

// excludeChanged excludes the settings of the attempt that are among causes, or all of them if none is.
func (r *Record) excludeChanged(causes []string) {
	hasCause := slices.ContainsFunc(causes, func(name string) bool { _, isChanged := r.Attempt.Changed[name]; return isChanged })
	excluded := map[string]ExcludedValue{}
	maps.Copy(excluded, r.Excluded)
	for name, timeMs := range r.Attempt.Changed {
		if !hasCause || slices.Contains(causes, name) {
			excluded[name] = ExcludedValue{timeMs, r.Attempt.Revision}
		}
	}
	r.Excluded = excluded
}

// removeExcluded returns document with the applied value in place of each excluded one, and the exclusions that it has used. used
// has those of an earlier call for the same document.
func (r *Record) removeExcluded(document settings.Document, used map[string]ExcludedValue) (settings.Document, map[string]ExcludedValue) {
	if used != nil {
		return document, used
	}
	values := map[string]settings.Value{}
	maps.Copy(values, document.Values)
	used = map[string]ExcludedValue{}
	for name, excluded := range r.Excluded {
		if excluded.TimeMs != values[name].TimeMs || excluded.Revision.TimeMs < document.RetryTimeMs {
			continue
		}
		used[name] = excluded
		if delete(values, name); r.Applied.Values[name] != (settings.Value{}) {
			values[name] = r.Applied.Values[name]
		}
	}
	document.Values = values
	return document, used
}

func (r *Record) describeExcluded() (sentences []string) {
	for _, name := range slices.Sorted(maps.Keys(r.Excluded)) {
		sentences = append(sentences, fmt.Sprintf("%s has failed in revision %d, and is left out until it is set again or retried", name, r.Excluded[name].Revision.Number))
	}
	return sentences
}
