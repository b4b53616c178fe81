package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func encodeMessage(m *message) []byte {
	return slices.Concat(m.appendHeader(nil), m.frame.Payload, m.entries)
}

func FuzzHandleMessage(f *testing.F) {
	for kind := range messageTypeCount {
		m := message{kind: kind, camera: watchedCamera, epoch: 1, attempt: 1, sequences: newRange(0, 1)}
		switch delivery := (media.Delivery{Frame: media.Frame{Payload: []byte{1, 2, 3}}}); kind {
		case typeLive, typeHistory:
			m.entries = slices.Repeat(slices.Concat(appendEntryHeader(nil, &delivery, 1), delivery.Payload, []byte{0}), 2)
		case typeBackfill:
			m.frame = delivery.Frame
		}
		f.Add(encodeMessage(&m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseMessage(data); err == nil {
			reparsed, err := parseMessage(encodeMessage(&parsed))
			require.NoError(t, err)
			require.Equal(t, parsed, reparsed)
		}
		c := newThreeMemberCluster(t)
		c.submitLive(t, 0, 2)
		c.first.HandleMessage(c.now, c.second.config.Self, data)
		c.second.HandleMessage(c.now, c.first.config.Self, data)
		c.applyConfiguration(c.newConfiguration(1).AtEpoch(2), c.second, c.third)
		c.runFor(sweepInterval)
		for _, p := range c.listProcesses() {
			p.RemoveCamera(watchedCamera)
			p.RemoveCamera(unwatchedCamera)
			require.Zero(t, p.Statistics().MemoryBytes)
		}
	})
}
