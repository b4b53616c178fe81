package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
)

// The actions of events that have a MarkerReference.
const (
	ActionAlert       = "alert.raise"
	ActionAcknowledge = "alert.acknowledge"
	ActionBookmark    = "bookmark.add"
)

// ActionByMarkerKind holds the action that adds a marker.
var ActionByMarkerKind = map[media.MarkerKind]string{media.MarkerAlert: ActionAlert, media.MarkerBookmark: ActionBookmark}

// MarkerReference names an alert or a bookmark of the event's camera.
type MarkerReference struct {
	// Number is unique for the camera. Events that repeat it, as after a failover, add no further marker.
	Number uint64 `json:"number"`
	// Time is the marked moment, which is earlier than the event if the camera was offline.
	Time media.Timestamp `json:"time"`
	// Press is set by an agent. The markers that share it are acknowledged together, and a camera shows only the first of its own.
	Press media.PressID `json:"press,omitempty"`
}

// Marker is the event that added an alert or a bookmark, and the first that acknowledged it, if any.
type Marker struct {
	Added        Event
	Acknowledged *Event
	// isRepeated means that the camera has an earlier marker of the same press.
	isRepeated bool
}

func encodeCameraKey(kind byte, camera media.CameraID, values ...uint64) []byte {
	return encodeIntegers(binary.BigEndian.AppendUint32([]byte{kind}, uint32(camera)), values...)
}

// indexMarker gives the same result for any order of events, so every index node shows the same markers.
func indexMarker(writes *pebble.Batch, event *Event, id []byte) error {
	encodeKey := func(kind byte) []byte { return encodeCameraKey(kind, event.Camera, event.Marker.Number) }
	if event.Action == ActionAcknowledge {
		return errors.Join(closeAlert(writes, event.Camera, event.Marker.Number, id), indexPressAcknowledgement(writes, event, id))
	}
	acknowledgement, err := readValue(writes, encodeKey(keyAcknowledgement))
	if err == nil && acknowledgement == nil && event.Action == ActionAlert {
		err = writes.Set(encodeKey(keyOpenAlert), nil, nil)
	}
	timeKey := encodeCameraKey(keyMarkerTime, event.Camera, uint64(event.Marker.Time), event.Marker.Number)
	return errors.Join(err, keepEarliest(writes, encodeKey(keyMarker), id), writes.Set(timeKey, nil, nil),
		indexPress(writes, event, id), indexIncident(writes, event))
}

func closeAlert(writes *pebble.Batch, camera media.CameraID, number uint64, acknowledgementID []byte) error {
	return errors.Join(keepEarliest(writes, encodeCameraKey(keyAcknowledgement, camera, number), acknowledgementID),
		writes.Delete(encodeCameraKey(keyOpenAlert, camera, number), nil))
}

func keepEarliest(writes *pebble.Batch, key, id []byte) error {
	stored, err := readValue(writes, key)
	if err == nil && (stored == nil || bytes.Compare(id, stored) < 0) {
		err = writes.Set(key, id, nil)
	}
	return err
}

// readValue returns nil for an absent key.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

// isRepeatedMarker reports whether event adds a marker that an earlier event has added.
func isRepeatedMarker(db *pebble.DB, event *Event, id []byte) (bool, error) {
	if event.Action != ActionAlert && event.Action != ActionBookmark {
		return false, nil
	}
	firstID, err := readValue(db, encodeCameraKey(keyMarker, event.Camera, event.Marker.Number))
	if err != nil || !bytes.Equal(id, firstID) {
		return true, err
	}
	return isRepeatedPress(db, event, id)
}

// readMarker returns nil if there is no such marker.
func readMarker(db *pebble.DB, camera media.CameraID, number uint64) (*Marker, error) {
	readReferenced := func(kind byte) (*Event, []byte, error) {
		id, err := readValue(db, encodeCameraKey(kind, camera, number))
		if id == nil {
			return nil, nil, err
		}
		event, err := readEvent(db, id)
		return &event, id, err
	}
	added, id, err := readReferenced(keyMarker)
	if err != nil || added == nil {
		return nil, err
	}
	isRepeated, err := isRepeatedPress(db, added, id)
	if err != nil {
		return nil, err
	}
	acknowledged, _, err := readReferenced(keyAcknowledgement)
	return &Marker{Added: *added, Acknowledged: acknowledged, isRepeated: isRepeated}, err
}

// findMarkers returns the markers in this node's copy whose numbers are in [firstNumber, lastNumber].
func (d *database) findMarkers(camera media.CameraID, firstNumber, lastNumber uint64) ([]Marker, error) {
	return d.readMarkers(encodeCameraKey(keyMarker, camera, firstNumber), encodeCameraKey(keyMarker, camera, lastNumber, 0))
}

// readMarkers reads the marker of each key in [lower, upper). The keys consist of a kind, a camera and a number.
func (d *database) readMarkers(lower, upper []byte) (markers []Marker, err error) {
	err = d.scanRange(lower, upper, func(db *pebble.DB, iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			camera, number := decodeMarkerSuffix(iterator.Key()[1:])
			marker, err := readMarker(db, camera, number)
			if err != nil {
				return err
			}
			markers = append(markers, *marker)
		}
		return nil
	})
	return markers, err
}

func decodeMarkerSuffix(suffix []byte) (camera media.CameraID, number uint64) {
	return media.CameraID(binary.BigEndian.Uint32(suffix)), binary.BigEndian.Uint64(suffix[4:])
}

// listMarkers returns the first limit markers of camera in period, oldest first.
func (d *database) listMarkers(camera media.CameraID, period media.TimeRange, limit int) (markers []Marker, err error) {
	encodeBound := func(time media.Timestamp) []byte { return encodeCameraKey(keyMarkerTime, camera, uint64(max(time, 0))) }
	lower := encodeBound(period.Start)
	err = d.scanRange(lower, encodeBound(period.End), func(db *pebble.DB, iterator *pebble.Iterator) error {
		for iterator.First(); iterator.Valid() && len(markers) < limit; iterator.Next() {
			marker, err := readMarker(db, camera, binary.BigEndian.Uint64(iterator.Key()[len(lower):]))
			if err != nil {
				return err
			}
			// A repeated event may have indexed the marker under a second time.
			if !marker.isRepeated && bytes.HasPrefix(iterator.Key(), encodeBound(marker.Added.Marker.Time)) {
				markers = append(markers, *marker)
			}
		}
		return nil
	})
	return markers, err
}
