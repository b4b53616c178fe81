package modemhistory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

const (
	// rowsPath takes and returns a CBOR sequence of rows. A GET returns all rows of the camera in its
	// query, or else the usage rows of all cameras. With "service", a camera's rows include those of serviceCamera.
	rowsPath = "/modem-history/v1/rows"

	requestTimeout = 2 * time.Second
	syncTimeout    = time.Minute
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

// flushRows stores the collected rows and pushes them. Usage rows that a peer has missed are pushed once more; a longer
// absence changes its link, and it calls syncUsage. A minute whose push fails has one copy.
func (h *History) flushRows(ctx context.Context) {
	rows, peers := h.collector.takeRows(), h.listReachablePeers()
	pushedRows := slices.Concat(h.unconfirmedRows, rows)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var pushes sync.WaitGroup
	var confirmedCount atomic.Int64
	for index, peer := range peers {
		var body bytes.Buffer
		for _, r := range pushedRows {
			if r.Key[0] == keyUsage || r.isService() || int(r.getCamera())%len(peers) == index {
				_ = cbor.MarshalToBuffer(r, &body) // A row holds only bytes and a number.
			}
		}
		pushes.Go(func() {
			if err := h.config.Mesh.SendRequest(ctx, peer, http.MethodPost, rowsPath, &body,
				func(io.Reader) error { return nil }); err != nil {
				h.config.Logger.Debug("cannot replicate the modem history", "peer", peer, "error", err)
			} else {
				confirmedCount.Add(1)
			}
		})
	}
	_, _ = h.database.mergeRows(rows), h.database.sync() // The sync also covers the peers' rows. The monitor logs a failure.
	pushes.Wait()
	if h.unconfirmedRows = nil; int(confirmedCount.Load()) < len(h.config.Mesh.Peers()) {
		h.unconfirmedRows = slices.DeleteFunc(rows, func(r row) bool { return r.Key[0] != keyUsage })
	}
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

func (h *History) mergeStream(stream io.Reader) error {
	return readBatches(stream, func(rows []row) error { return h.database.mergeRows(rows) })
}

func (h *History) handlePush(w http.ResponseWriter, r *http.Request) {
	if err := h.mergeStream(r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (h *History) handleRead(w http.ResponseWriter, r *http.Request) {
	encoder := cbor.NewEncoder(w)
	writeRow := func(r row) error { return encoder.Encode(r) }
	camera, err := strconv.ParseUint(r.FormValue("camera"), 10, 32)
	switch {
	case err != nil:
		err = h.database.scanRows([][]byte{{keyUsage}}, writeRow)
	case r.Form.Has("service"):
		err = h.scanCameraAndService(media.CameraID(camera), writeRow)
	default:
		err = h.scanCamera(media.CameraID(camera), writeRow)
	}
	if err != nil {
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
	return h.database.scanRows(append(prefixes, encodeUsagePrefix(camera)), visit)
}

func (h *History) isSynced() bool { return h.syncedOpenCount.Load() == h.database.openCount.Load() }

// syncUsage merges the usage rows of each reachable peer whose pushes this node may have missed: all of them for a newly
// opened database, and otherwise those with a new link. It reports whether the database has had a peer's rows.
func (h *History) syncUsage(ctx context.Context) bool {
	openCount, peers := h.database.openCount.Load(), h.config.Mesh.Peers()
	if !h.isSynced() {
		clear(h.syncedLinks)
	}
	for _, peer := range peers {
		if node := peer.Member.Node; peer.Reachable && h.syncedLinks[node] != peer.GetLink() {
			attempt, cancel := context.WithTimeout(ctx, syncTimeout)
			if h.config.Mesh.SendRequest(attempt, node, http.MethodGet, rowsPath, nil, h.mergeStream) == nil {
				h.syncedLinks[node] = peer.GetLink()
			}
			cancel()
		}
	}
	if len(h.syncedLinks) > 0 || len(peers) == 0 {
		h.syncedOpenCount.Store(openCount)
	}
	return h.isSynced()
}

// CameraHistory is the history of one camera's modems.
type CameraHistory struct {
	// Minutes has, by modem name and oldest first, each minute since the camera's first report in Window
	// that has a report or a second in which the cluster could have had one.
	Minutes map[string][]Minute
	Usage   Usage
	// UnreachableNodes did not answer. If there is one, a minute without a report is unknown, and is left out.
	UnreachableNodes []mesh.NodeID
}

// ReadCamera merges what all nodes know of camera.
func (h *History) ReadCamera(ctx context.Context, camera media.CameraID) (result CameraHistory, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var mutex sync.Mutex
	rowByKey := map[string]row{}
	keepNewest := func(rows []row) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, r := range rows {
			if r.Version > rowByKey[string(r.Key)].Version {
				rowByKey[string(r.Key)] = r
			}
		}
		return nil
	}
	peers := slices.Clone(h.config.Mesh.Peers())
	var requests sync.WaitGroup
	for index, peer := range peers {
		requests.Go(func() {
			path := fmt.Sprintf("%s?camera=%d&service", rowsPath, camera)
			readBody := func(body io.Reader) error { return readBatches(body, keepNewest) }
			peers[index].Reachable = peer.Reachable && h.config.Mesh.SendRequest(ctx, peer.Member.Node, http.MethodGet, path, nil,
				readBody) == nil
		})
	}
	err = h.scanCameraAndService(camera, func(r row) error { return keepNewest([]row{r}) })
	requests.Wait()
	if err != nil {
		return result, err
	}
	rows := slices.SortedFunc(maps.Values(rowByKey), func(a, b row) int { return bytes.Compare(a.Key, b.Key) })
	now := h.config.Now()
	unknown := findUnknownSeconds(rows, now)
	result, err = decodeHistory(slices.DeleteFunc(rows, row.isService), unknown, now)
	for _, peer := range peers {
		if !peer.Reachable {
			result.UnreachableNodes = append(result.UnreachableNodes, peer.Member.Node)
		}
	}
	if len(result.UnreachableNodes) == 0 {
		for name, minutes := range result.Minutes {
			result.Minutes[name] = insertOutages(minutes, unknown, now)
		}
	}
	return result, err
}

func decodeHistory(rows []row, unknown secondSet, now media.Timestamp) (CameraHistory, error) {
	minuteCount, _ := slices.BinarySearchFunc(rows, []byte{keyUsage}, func(r row, key []byte) int { return bytes.Compare(r.Key, key) })
	minutes, minutesErr := computeMinutes(rows[:minuteCount], unknown, now)
	usage, err := decodeUsage(rows[minuteCount:])
	return CameraHistory{Minutes: minutes, Usage: usage.settleRuns(len(usage.runs), now)}, errors.Join(minutesErr, err)
}
