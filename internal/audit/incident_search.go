package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/media"
)

// IncidentQuery selects alerts and bookmarks.
type IncidentQuery struct {
	// Cameras, unless it is nil, limits the search.
	Cameras []media.CameraID
	// GetVisibleName returns the current name of a camera, or "" to leave it out. It is called concurrently, and only
	// for the cameras that the search meets.
	GetVisibleName func(media.CameraID) string
	// Period selects by the marked time. A zero End means no upper bound.
	Period media.TimeRange
	// Action is ActionAlert, ActionBookmark, or empty for both.
	Action string
	// Each word of Text must be a part of the marker's text, actor, or camera name at the event or now, under textmatch.Fold
	// and with or without its hyphens.
	Text string
	// Before is the IncidentPage.Next of an earlier search.
	Before []byte
}

// IncidentPage is a part of a search result, by descending marked time.
type IncidentPage struct {
	Markers []Marker
	// Related has the other markers of the presses in Markers, of any camera.
	Related []Marker
	// Next is the IncidentQuery.Before that continues the search on any node, or nil at its end.
	Next []byte
	// IsIndexing means that markers stored by an earlier release may be missing.
	IsIndexing bool
}

// SearchIncidents returns at most limit markers of this node's copy. Repeated events count toward limit, which must be positive.
func (l *Log) SearchIncidents(ctx context.Context, query IncidentQuery, limit int) (IncidentPage, error) {
	openCount := l.database.openCount.Load()
	page, err := l.database.searchIncidents(ctx, query, limit)
	if l.database.openCount.Load() != openCount {
		err = errReopened
	}
	if err != nil {
		return IncidentPage{}, fmt.Errorf("search alerts and bookmarks: %w", err)
	}
	return page, nil
}

func (d *database) searchIncidents(ctx context.Context, query IncidentQuery, limit int) (page IncidentPage, err error) {
	unindexedCount, err := d.countUnindexedEvents()
	if err != nil {
		return page, err
	}
	page.IsIndexing = unindexedCount > 0
	cursors, err := d.findIncidents(ctx, query, limit+1)
	if err != nil {
		return page, err
	}
	if len(cursors) > limit {
		cursors, page.Next = cursors[:limit], cursors[limit]
	}
	err = d.runOperation(func(db *pebble.DB) error {
		for _, cursor := range cursors {
			camera, number := decodeMarkerSuffix(cursor[8:])
			marker, err := readMarker(db, camera, number)
			if err != nil {
				return err
			}
			// A repeated event may have indexed the marker under a second time.
			if marker != nil && !marker.isRepeated && bytes.HasSuffix(encodeIncidentKey(&marker.Added), cursor) {
				page.Markers = append(page.Markers, *marker)
			}
		}
		page.Related, err = readRelatedMarkers(db, page.Markers)
		return err
	})
	return page, err
}

// readRelatedMarkers returns the markers that share a press with one of markers and are not among them.
func readRelatedMarkers(db *pebble.DB, markers []Marker) (related []Marker, err error) {
	camerasByPress := map[media.PressID][]media.CameraID{}
	for _, marker := range markers {
		if press := marker.Added.Marker.Press; press != 0 {
			camerasByPress[press] = append(camerasByPress[press], marker.Added.Camera)
		}
	}
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{keyPressMarker}, UpperBound: []byte{keyPressMarker + 1}})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for _, press := range slices.Sorted(maps.Keys(camerasByPress)) {
		prefix := encodePressKey(keyPressMarker, press)
		for iterator.SeekGE(prefix); iterator.Valid() && bytes.HasPrefix(iterator.Key(), prefix); iterator.Next() {
			camera, number := decodeMarkerSuffix(iterator.Key()[len(prefix):])
			if slices.Contains(camerasByPress[press], camera) {
				continue
			}
			marker, err := readMarker(db, camera, number)
			if err != nil {
				return nil, err
			}
			if marker != nil && !marker.isRepeated {
				related = append(related, *marker)
			}
		}
		if err := iterator.Error(); err != nil {
			return nil, err
		}
	}
	return related, nil
}

// findIncidents returns sorted cursors, among which are those of the first limit matches.
func (d *database) findIncidents(ctx context.Context, query IncidentQuery, limit int) ([][]byte, error) {
	var (
		scans   errgroup.Group
		matches [incidentPartitionCount][][]byte
	)
	for partition := range byte(incidentPartitionCount) {
		if query.Cameras == nil || slices.ContainsFunc(query.Cameras, func(camera media.CameraID) bool { return getIncidentPartition(camera) == partition }) {
			scans.Go(func() (err error) {
				matches[partition], err = d.scanIncidentPartition(ctx, query, partition, limit)
				return err
			})
		}
	}
	err := scans.Wait()
	return slices.SortedFunc(slices.Values(slices.Concat(matches[:]...)), bytes.Compare), err
}

func (q IncidentQuery) encodeBounds(partition byte) (lower, upper []byte) {
	latest := media.Timestamp(math.MaxInt64)
	if q.Period.End != 0 {
		latest = q.Period.End - 1
	}
	lower = encodeDescendingTime([]byte{keyIncident, partition}, latest)
	if bytes.Compare(q.Before, lower[incidentPrefixSize:]) > 0 {
		lower = append(lower[:incidentPrefixSize], q.Before...)
	}
	return lower, encodeIntegers(encodeDescendingTime([]byte{keyIncident, partition}, q.Period.Start), math.MaxUint64, math.MaxUint64)
}

func (d *database) scanIncidentPartition(ctx context.Context, query IncidentQuery, partition byte, limit int) (cursors [][]byte, err error) {
	lower, upper := query.encodeBounds(partition)
	if bytes.Compare(lower, upper) >= 0 {
		return nil, nil
	}
	matcher := newIncidentMatcher(query)
	err = d.scanRange(lower, upper, func(_ *pebble.DB, iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid() && len(cursors) < limit && ctx.Err() == nil; iterator.Next() {
			cursor := iterator.Key()[incidentPrefixSize:]
			if camera, _ := decodeMarkerSuffix(cursor[8:]); matcher.matchesEntry(camera, iterator.Value()) {
				cursors = append(cursors, slices.Clone(cursor))
			}
		}
		return ctx.Err()
	})
	return cursors, err
}
