package recording

import (
	"slices"
	"sync"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// maxKnownSpeechRanges is 1 MiB. Beyond it, knownSpeech starts empty again.
const maxKnownSpeechRanges = 1 << 16

// knownSpeech remembers which sequences of the event series are speech. A timeline reads that series for its losses and pauses, and
// a console repeats its timeline every 2 s, which would cost two disk reads for each second of speech each time. The zero value is empty.
type knownSpeech struct {
	mutex      sync.Mutex // A leaf lock.
	byCamera   map[media.CameraID]media.SequenceSet
	rangeCount int
}

func (k *knownSpeech) addFrame(frame *media.Frame) {
	if frame.Track != media.TrackSpeech {
		return
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.byCamera == nil || k.rangeCount >= maxKnownSpeechRanges {
		k.byCamera, k.rangeCount = map[media.CameraID]media.SequenceSet{}, 0
	}
	known := k.byCamera[frame.Camera]
	k.rangeCount -= len(known)
	known.AddSequence(frame.Sequence)
	k.byCamera[frame.Camera], k.rangeCount = known, k.rangeCount+len(known)
}

// omitSpans returns a copy of c without the readable spans that are known to have only speech.
func (k *knownSpeech) omitSpans(c coverage) *coverage {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if known := k.byCamera[c.camera]; len(known) > 0 {
		c.Readable = slices.DeleteFunc(slices.Clone(c.Readable), func(span store.Span) bool {
			return known.Intersect(span.Sequences).Count() == span.Sequences.Len()
		})
	}
	return &c
}
