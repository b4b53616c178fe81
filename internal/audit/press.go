package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/fieldcam/internal/media"
)

func encodePressKey(kind byte, press media.PressID) []byte {
	return encodeIntegers([]byte{kind}, uint64(press))
}

// indexPress adds the marker of event to its press, and closes it if the press has been acknowledged.
func indexPress(writes *pebble.Batch, event *Event, id []byte) error {
	camera, number, press := event.Camera, event.Marker.Number, event.Marker.Press
	if press == 0 {
		return nil
	}
	acknowledgementID, err := readValue(writes, encodePressKey(keyPressAcknowledgement, press))
	if acknowledgementID != nil && event.Action == ActionAlert {
		err = closeAlert(writes, camera, number, acknowledgementID)
	}
	markerKey := encodeIntegers(binary.BigEndian.AppendUint32(encodePressKey(keyPressMarker, press), uint32(camera)), number)
	return errors.Join(err, writes.Set(markerKey, nil, nil),
		keepEarliest(writes, encodeCameraKey(keyPressFirstEvent, camera, uint64(press)), id))
}

// indexPressAcknowledgement closes every marker of the press that event acknowledges.
func indexPressAcknowledgement(writes *pebble.Batch, event *Event, id []byte) error {
	if event.Marker.Press == 0 {
		return nil
	}
	ids, err := listPressMarkers(writes, event.Marker.Press)
	for _, marker := range ids {
		err = errors.Join(err, closeAlert(writes, marker.Camera, marker.Number, id))
	}
	return errors.Join(err, keepEarliest(writes, encodePressKey(keyPressAcknowledgement, event.Marker.Press), id))
}

// isRepeatedPress reports whether an earlier event than the one with id has added the same press to the same camera.
func isRepeatedPress(db *pebble.DB, event *Event, id []byte) (bool, error) {
	if event.Marker.Press == 0 {
		return false, nil
	}
	firstID, err := readValue(db, encodeCameraKey(keyPressFirstEvent, event.Camera, uint64(event.Marker.Press)))
	return !bytes.Equal(id, firstID), err
}

// listPressMarkers returns nothing for press 0.
func listPressMarkers(reader pebble.Reader, press media.PressID) (ids []alertID, err error) {
	if press == 0 {
		return nil, nil
	}
	prefix := encodePressKey(keyPressMarker, press)
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: encodeIntegers(slices.Clone(prefix), math.MaxUint64, math.MaxUint64)})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		camera, number := decodeMarkerSuffix(iterator.Key()[len(prefix):])
		ids = append(ids, alertID{Camera: camera, Number: number})
	}
	return ids, iterator.Close()
}
