package client

import (
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strconv"
	"time"
)

const (
	// readinessTimeout bounds the search for a ready node.
	readinessTimeout = 2 * time.Second
	readinessPath    = "/readyz"
)

// EstimatedSizeHeader is the response header with the approximate size of an export in bytes.
const EstimatedSizeHeader = "Fieldcam-Estimated-Size"

// ExportRequest selects the footage of an export.
type ExportRequest struct {
	Cameras []CameraID
	Period  TimeRange
	// CaseNumber is optional. It goes into the manifest and the audit log.
	CaseNumber string
	// OmitAudio leaves out the sound. The manifest, the report and the audit log say so.
	OmitAudio bool
	// Zone is the IANA time zone of the report. It defaults to that of the node.
	Zone string
}

// ExportKey is the public key that verifies the cluster's export manifests.
type ExportKey struct {
	// PublicKey is an Ed25519 key in base64.
	PublicKey string `json:"public_key"`
	// Fingerprint is the SHA-256 of the key's 32 bytes, in groups of hexadecimal digits.
	Fingerprint string `json:"fingerprint"`
}

// Download is a file that is being received. A read fails if the node could not complete the file.
// The caller closes it.
type Download struct {
	io.ReadCloser
	// FileName is the name that the node suggests.
	FileName string
	// EstimatedBytes is 0 if the size is unknown.
	EstimatedBytes int64
}

// Export streams a ZIP archive with one MP4 file per camera, a report and a signed manifest. While every node is busy, it waits for its turn.
func (c *Client) Export(ctx context.Context, export ExportRequest) (*Download, error) {
	query := encodePeriod(export.Period)
	setParameter(query, "case_number", export.CaseNumber)
	setParameter(query, "omit_audio", export.OmitAudio)
	setParameter(query, "zone", export.Zone)
	for _, camera := range export.Cameras {
		query.Add("camera", fmt.Sprint(camera))
	}
	return c.startDownload(ctx, newQuery("/export", query))
}

// GetExportKey returns the key for `fieldcam verify`.
func (c *Client) GetExportKey(ctx context.Context) (ExportKey, error) {
	return fetchJSON[ExportKey](ctx, c, newQuery("/export-key", nil))
}

// preferReadyNode makes a ready node the first address, for a request that goes to one node only. If
// none is ready, the order stays.
func (c *Client) preferReadyNode(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	_ = c.sendCommand(ctx, request{method: http.MethodGet, path: readinessPath, idempotent: true})
}

func (c *Client) startDownload(ctx context.Context, r request) (*Download, error) {
	c.preferReadyNode(ctx)                       // A node that is cut off has only part of the data.
	r.idempotent, r.accept = false, "*/*"        // Each node that received it would record an export.
	response, err := c.sendQueuedRequest(ctx, r) //nolint:bodyclose // The Download owns the body.
	if err != nil {
		return nil, err
	}
	_, disposition, _ := mime.ParseMediaType(response.Header.Get("Content-Disposition"))
	estimatedBytes, _ := strconv.ParseInt(response.Header.Get(EstimatedSizeHeader), 10, 64)
	return &Download{ReadCloser: response.Body, FileName: disposition["filename"], EstimatedBytes: estimatedBytes}, nil
}
