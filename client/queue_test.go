package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
)

func TestQueuedExportMovesToANodeThatBecomesFree(t *testing.T) {
	t.Parallel()
	for name, hangs := range map[string]bool{"its node stays full": false, "its node hangs": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isQueued atomic.Bool
			refuse := func(w http.ResponseWriter, position int) {
				w.WriteHeader(http.StatusServiceUnavailable)
				_ = json.NewEncoder(w).Encode(apierror.Error{Code: apierror.Unavailable, Queue: &apierror.Queue{Position: position, QueuedAt: 77}})
			}
			full := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if hangs && isQueued.Load() {
					<-r.Context().Done()
				} else if strings.HasSuffix(r.URL.Path, "/export") {
					refuse(w, 1)
				}
			}))
			defer full.Close()
			freed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if isExport := strings.HasSuffix(r.URL.Path, "/export"); isExport && !isQueued.Load() {
					refuse(w, 2)
				} else if isExport {
					assert.Equal(t, "*/*; wait=0; queued_at=77", r.Header.Get("Accept"))
				}
			}))
			defer freed.Close()
			c, err := New(Config{Addresses: []string{freed.URL, full.URL}, OnQueued: func(position int) {
				assert.Equal(t, 1, position)
				isQueued.Store(true)
			}})
			require.NoError(t, err)
			defer c.Close()
			download, err := c.Export(t.Context(), ExportRequest{})
			require.NoError(t, err)
			require.NoError(t, download.Close())
			require.True(t, isQueued.Load())
		})
	}
}
