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
	"sync"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

// CameraHistory is the history of one camera's modems.
type CameraHistory struct {
	// Minutes has, by modem name and oldest first, each minute since the camera's first report in Window
	// that has a report or a second in which the cluster could have had one.
	Minutes map[string][]Minute
	Usage   Usage
	// UnreachableNodes did not answer. If one may have minutes, a minute without a report is unknown, and is left out.
	// If they include all index nodes, Usage is empty.
	UnreachableNodes []mesh.NodeID
}

// ReadCamera merges the minutes of camera's subclusters, and adds its usage from an index node.
func (h *History) ReadCamera(ctx context.Context, camera media.CameraID) (result CameraHistory, err error) {
	var (
		fetch    sync.WaitGroup
		counts   countList
		usageErr error
	)
	fetch.Go(func() { counts, usageErr = h.usage.fetchCamera(ctx, camera) })
	rows, unreachable := h.fetchMinuteRows(ctx, camera)
	fetch.Wait()
	now := h.config.Now()
	unknown := findUnknownSeconds(rows, now)
	if result.Minutes, err = computeMinutes(slices.DeleteFunc(rows, row.isService), unknown, now); len(unreachable) == 0 {
		for name, minutes := range result.Minutes {
			result.Minutes[name] = insertOutages(minutes, unknown, now)
		}
	}
	if errors.Is(usageErr, index.ErrNoIndexNode) && !h.config.Index.ReachesIndexNode() {
		unreachable, usageErr = append(unreachable, h.config.Index.ListIndexNodes()...), nil
	}
	slices.Sort(unreachable)
	result.Usage, result.UnreachableNodes = counts.groupByMonth(), slices.Compact(unreachable)
	return result, errors.Join(err, usageErr)
}

// fetchMinuteRows returns the newest version of each row of camera and of serviceCamera, in key order.
func (h *History) fetchMinuteRows(ctx context.Context, camera media.CameraID) (rows []row, unreachable []mesh.NodeID) {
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
	fetchRows := func(node mesh.NodeID) error {
		if node == h.config.Index.Self() {
			return h.scanCameraAndService(camera, func(r row) error { return keepNewest([]row{r}) })
		}
		return h.config.Mesh.SendRequest(ctx, node, http.MethodGet, fmt.Sprintf("%s?camera=%d", rowsPath, camera), nil,
			func(body io.Reader) error { return readBatches(body, keepNewest) })
	}
	var requests sync.WaitGroup
	for _, node := range h.config.ListCameraNodes(camera) {
		requests.Go(func() {
			if !h.config.Mesh.IsReachable(node) || fetchRows(node) != nil {
				mutex.Lock()
				defer mutex.Unlock()
				unreachable = append(unreachable, node)
			}
		})
	}
	requests.Wait()
	return slices.SortedFunc(maps.Values(rowByKey), func(a, b row) int { return bytes.Compare(a.Key, b.Key) }), unreachable
}
