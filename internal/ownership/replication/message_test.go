package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzHandleMessage(f *testing.F) {
	for kind := range messageTypeCount {
		m := message{kind: kind, camera: watchedCamera, epoch: 1, attempt: 1, sequences: newRange(0, 1), demand: 1}
		if kind.hasFrame() {
			m.frame.Payload = []byte{1, 2, 3}
		}
		f.Add(append(m.appendHeader(nil), m.frame.Payload...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseMessage(data); err == nil {
			reparsed, err := parseMessage(parsed.appendTrailer(append(parsed.appendHeader(nil), parsed.frame.Payload...)))
			require.NoError(t, err)
			require.Equal(t, parsed, reparsed)
		}
		c := newTestCluster(t)
		c.submitLive(t, 0, 2)
		c.first.HandleMessage(c.now, c.second.config.Self, data)
		c.second.HandleMessage(c.now, c.first.config.Self, data)
		c.deliverMessages()
		for _, p := range c.listProcesses() {
			p.RemoveCamera(watchedCamera)
			p.RemoveCamera(unwatchedCamera)
			require.Zero(t, p.Statistics().MemoryBytes)
		}
	})
}
