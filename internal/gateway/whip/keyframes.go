package whip

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// maxKeyframeInterval bounds what a viewer decodes to join. A browser sends keyframes only on request, and an encoder
	// with the usual interval of 2 s gets no request.
	maxKeyframeInterval = 2500 * time.Millisecond
	// minRequestInterval lets a requested keyframe cross a weak link before it is requested again.
	minRequestInterval = 500 * time.Millisecond
)

// keyframeRequester decides when to ask the sender for a keyframe. It does no I/O.
type keyframeRequester struct {
	// keyframeDue is when a keyframe is needed, and nextRequest is the earliest time of another request.
	keyframeDue, nextRequest media.Instant
}

func (k *keyframeRequester) addPicture(now media.Instant, isKeyframe, isDamaged bool) {
	if isKeyframe {
		k.keyframeDue = now.Add(maxKeyframeInterval)
	} else if isDamaged {
		k.keyframeDue = now
	}
}

func (k *keyframeRequester) takeRequest(now media.Instant, roundTrip time.Duration) (isDue bool) {
	if now < max(k.keyframeDue, k.nextRequest) {
		return false
	}
	k.nextRequest = now.Add(minRequestInterval + roundTrip)
	return true
}
