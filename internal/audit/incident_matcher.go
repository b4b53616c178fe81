package audit

import (
	"bytes"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/textmatch"
)

// incidentMatcher tests the entries of the incident index. It is not safe for concurrent use.
type incidentMatcher struct {
	query IncidentQuery
	words [][]byte
	// missingWords has, for each camera that was met, the words that its current name lacks. It is nil for a camera that is left out.
	missingWords map[media.CameraID][][]byte
	buffer       []byte
}

func newIncidentMatcher(query IncidentQuery) *incidentMatcher {
	matcher := &incidentMatcher{query: query, words: [][]byte{}, missingWords: map[media.CameraID][][]byte{}}
	for _, word := range textmatch.SplitWords(query.Text) {
		matcher.words = append(matcher.words, []byte(word))
	}
	return matcher
}

// matchesEntry takes the value of a keyIncident key.
func (m *incidentMatcher) matchesEntry(camera media.CameraID, value []byte) bool {
	if m.query.Action != "" && m.query.Action[0] != value[0] {
		return false
	}
	words, isKnown := m.missingWords[camera]
	if !isKnown {
		words = m.findMissingWords(camera)
		m.missingWords[camera] = words
	}
	return words != nil && !slices.ContainsFunc(words, func(word []byte) bool { return !m.containsWord(value[1:], word) })
}

func (m *incidentMatcher) findMissingWords(camera media.CameraID) [][]byte {
	if m.query.Cameras != nil && !slices.Contains(m.query.Cameras, camera) {
		return nil
	}
	name := m.query.GetVisibleName(camera)
	if name == "" {
		return nil
	}
	if len(m.words) == 0 {
		return m.words
	}
	folded := []byte(textmatch.Fold(name))
	return slices.DeleteFunc(slices.Clone(m.words), func(word []byte) bool { return m.containsWord(folded, word) })
}

// containsWord reports whether word occurs in text once that has no hyphens. A word that is a hyphen finds one.
func (m *incidentMatcher) containsWord(text, word []byte) bool {
	before, after, hasHyphen := bytes.Cut(text, []byte{'-'})
	if !hasHyphen || bytes.IndexByte(word, '-') >= 0 {
		return bytes.Contains(text, word)
	}
	for m.buffer = append(m.buffer[:0], before...); hasHyphen; m.buffer = append(m.buffer, before...) {
		before, after, hasHyphen = bytes.Cut(after, []byte{'-'})
	}
	return bytes.Contains(m.buffer, word)
}
