package modemhistory

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// rowsPath takes and returns a CBOR sequence of minute rows. A GET returns those of the camera in its query, and of serviceCamera.
	rowsPath = "/modem-history/v2/rows"

	requestTimeout = 2 * time.Second
	rowsPerBatch   = 1000
)

func (h *History) listReachablePeers() (nodes []mesh.NodeID) {
	for _, peer := range h.config.Mesh.Peers() {
		if peer.Reachable {
			nodes = append(nodes, peer.Member.Node)
		}
	}
	return nodes
}

// flushRows stores the collected rows, and pushes each minute to one node of the subcluster. A minute whose push fails has one copy.
func (h *History) flushRows(ctx context.Context) {
	rows, readings, finalKeys := h.collector.takeRows()
	h.usage.putEntries(readings)
	h.usage.table.ReleaseKeys(finalKeys...)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var pushes sync.WaitGroup
	defer pushes.Wait()
	peers := h.listReachablePeers()
	for position, peer := range peers {
		var body bytes.Buffer
		for _, r := range rows {
			if r.isService() || int(r.getCamera())%len(peers) == position {
				_ = cbor.MarshalToBuffer(r, &body) // A row holds only bytes and a number.
			}
		}
		pushes.Go(func() {
			if err := h.config.Mesh.SendRequest(ctx, peer, http.MethodPost, rowsPath, &body, func(io.Reader) error { return nil }); err != nil {
				h.config.Logger.Debug("cannot replicate the modem history", "peer", peer, "error", err)
			}
		})
	}
	// The sync also covers the peers' rows. The monitor logs a failure.
	_, _, _ = h.database.mergeRows(rows), h.usage.saveChanges(), h.database.sync()
}

// readBatches passes the rows of a stream to consume, rowsPerBatch at a time.
func readBatches(stream io.Reader, consume func([]row) error) error {
	var batch []row
	for decoder := cbor.NewDecoder(stream); ; {
		var next row
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return consume(batch)
		} else if err != nil {
			return err
		}
		if batch = append(batch, next); len(batch) == rowsPerBatch {
			if err := consume(batch); err != nil {
				return err
			}
			batch = nil
		}
	}
}

func (h *History) handlePush(w http.ResponseWriter, r *http.Request) {
	if err := readBatches(r.Body, func(rows []row) error { return h.database.mergeRows(rows) }); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (h *History) handleRead(w http.ResponseWriter, r *http.Request) {
	encoder := cbor.NewEncoder(w)
	writeRow := func(r row) error { return encoder.Encode(r) }
	camera, err := strconv.ParseUint(r.FormValue("camera"), 10, 32)
	if err != nil || h.scanCameraAndService(media.CameraID(camera), writeRow) != nil {
		panic(http.ErrAbortHandler) // The peer must not take a part for the whole.
	}
}

func (h *History) scanCameraAndService(camera media.CameraID, visit func(row) error) error {
	return errors.Join(h.scanCamera(camera, visit), h.scanCamera(serviceCamera, visit))
}

// scanCamera calls visit for each of this node's rows of camera. A key may occur in several versions.
func (h *History) scanCamera(camera media.CameraID, visit func(row) error) error {
	for _, r := range h.collector.listUnflushedMinutes(camera) {
		if err := visit(r); err != nil {
			return err
		}
	}
	var prefixes [][]byte
	now := h.config.Now()
	for hour := now.Add(-Window); hour <= now; hour = hour.Add(time.Hour) {
		prefixes = append(prefixes, appendIntegers(encodeHourPrefix(hour), uint32(camera)))
	}
	return h.database.scanRows(prefixes, visit)
}
