//go:build knownissues

package bucket_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/wait"
)

// The handler is a proxy that reads the whole request at once, and answers when it has forwarded it.
func TestKnownIssueUploadThroughABufferingProxyOutlastsTheRequestTimeout(t *testing.T) {
	const timeout, forwardingDuration = time.Second, 10 * time.Second
	b := openFakeBucket(t, timeout, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			fmt.Fprint(w, "<LifecycleConfiguration/>")
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_ = wait.Sleep(r.Context(), forwardingDuration)
	})
	require.NoError(t, b.Put(t.Context(), "key", strings.NewReader("footage")), "Put through the proxy")
}
