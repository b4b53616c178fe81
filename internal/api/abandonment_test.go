package api

import (
	"context"
	"crypto/rand"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit/outbox"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

func TestChangeThatMayBeLateIsDroppedIfItsClientHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{Config: Config{Store: controltest.NewStore()}}
		// The client's cancellation arrives one round trip after its request.
		startAbandonedChange := func(source connection) *change {
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), connectionKey{}, source), 100*time.Millisecond)
			t.Cleanup(cancel)
			c := &call{server: s, ctx: ctx, request: httptest.NewRequestWithContext(ctx, http.MethodPatch, "/", nil)}
			c.change = &change{call: c, id: rand.Text(), start: time.Now(), getBaseRevision: func() control.Revision { return math.MaxInt64 }}
			return c.change
		}
		commitChange := func(source connection) error {
			return startAbandonedChange(source).call.commitClaims([]string{userKeys + "desk1"})
		}
		require.NoError(t, commitChange(connection{id: "first"}))
		require.NoError(t, commitChange(connection{id: "first"}), "the same connection")
		require.Error(t, commitChange(connection{id: "second"}), "a connection from before the last change")
		require.NoError(t, commitChange(connection{id: "third", revision: math.MaxInt64}), "a later connection")

		_, err := startAbandonedChange(connection{id: "third"}).checkRelease(t.Context(), []outbox.Camera{{Group: "patrol"}})
		require.Error(t, err)
	})
}
