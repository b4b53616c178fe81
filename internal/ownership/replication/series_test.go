package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func newLiveDelivery(track media.Track, counter uint32) media.Delivery {
	delivery := newDelivery(watchedCamera, counter, true)
	delivery.Track, delivery.Sequence = track, media.NewSequence(firstIncarnation.WithSeries(track.Series()), counter)
	return delivery
}

// submitInterleaved submits two frames each of audio from counter 100, main video from 0 and low-rate video from 50.
func (c *testCluster) submitInterleaved(t *testing.T) {
	for offset := range uint32(2) {
		require.NoError(t, c.first.Submit(c.now, 1, newLiveDelivery(media.TrackAudio, 100+offset)))
		require.NoError(t, c.first.Submit(c.now, 1, newLiveDelivery(media.TrackVideo, offset)))
		require.NoError(t, c.first.Submit(c.now, 1, newLiveDelivery(media.TrackLowVideo, 50+offset)))
	}
}

func TestInterleavedSeriesStayLiveThroughALostMessage(t *testing.T) {
	c := newTestCluster(t)
	c.submitInterleaved(t)
	c.inFlight = slices.Delete(c.inFlight, 1, 2)
	c.runFor(2 * probeTimeout)
	assert.Equal(t, []uint32{100, 0, 50, 101, 1, 51}, c.first.published)

	c.first.commitAppended(nil)
	c.second.commitAppended(nil)
	c.deliverMessages()
	assert.EqualValues(t, 6, c.first.durable.Count())
}

func TestPromotedReplicaContinuesEverySeries(t *testing.T) {
	c := newTestCluster(t)
	c.submitInterleaved(t)
	c.deliverMessages()
	c.applyPair(2, c.second, c.third)
	c.deliverMessages()
	assert.Equal(t, []uint32{100, 101, 50, 51, 0, 1}, c.second.published)

	c.applyPair(3, c.third, c.first)
	grant, err := c.third.GrantSession(watchedCamera, wire.Hello{Run: 1, Incarnation: firstIncarnation})
	require.NoError(t, err)
	assert.Equal(t, firstIncarnation, grant.Incarnation)
	assert.Equal(t, media.SeriesSequences{
		media.SeriesMain:  newLiveDelivery(media.TrackVideo, 1).Sequence,
		media.SeriesLow:   newLiveDelivery(media.TrackLowVideo, 51).Sequence,
		media.SeriesAudio: newLiveDelivery(media.TrackAudio, 101).Sequence,
	}, grant.LastLive)
}

func TestEpochAboveTheLimitIssuesNoIncarnation(t *testing.T) {
	c := newTestCluster(t)
	c.applyPair(media.MaxEpoch, c.first, c.second)
	assert.Equal(t, media.MaxEpoch, c.first.grantIncarnation(t, 1, 0).Epoch())
	c.applyPair(media.MaxEpoch+1, c.first, c.second)
	_, err := c.first.GrantSession(watchedCamera, wire.Hello{Run: 2})
	assert.ErrorIs(t, err, ErrEpochLimit)
}
