package webhook

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func TestAcknowledgementFollowsAnAlertThatTwoNodesHaveDatedDifferently(t *testing.T) {
	m := newModel()
	m.runFor(time.Second)
	raised := m.addEvent(subjectAlert, 1)
	acknowledged := &event{ID: newEventID("acknowledged"), Subject: raised.Subject, Type: client.WebhookAlertAcknowledged, Time: raised.Time.Add(-20 * time.Millisecond)}
	m.inTransit = append(m.inTransit, newEventEntry(acknowledged))
	m.runFor(time.Second)
	require.Len(t, m.history, 2)
	require.Equal(t, client.WebhookAlertRaised, m.history[0].event.Type)
}
