// Package footagetest holds fixtures for tests of stored footage.
package footagetest

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// CollectSpans returns the spans of a store that holds frames.
func CollectSpans(frames ...[]media.Frame) (spans store.SpanSet) {
	for _, frame := range slices.Concat(frames...) {
		spans = spans.Add(store.NewSpan(&frame))
	}
	return spans
}
