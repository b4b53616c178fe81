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
	prefix := encodePressKey(keyPressMarker, event.Marker.Press)
	upper := encodeIntegers(slices.Clone(prefix), math.MaxUint64, math.MaxUint64)
	iterator, err := writes.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		camera, number := decodeMarkerSuffix(iterator.Key()[len(prefix):])
		err = closeAlert(writes, camera, number, id)
	}
	return errors.Join(err, iterator.Close(), keepEarliest(writes, encodePressKey(keyPressAcknowledgement, event.Marker.Press), id))
}

// isRepeatedPress reports whether an earlier event than the one with id has added the same press to the same camera.
func isRepeatedPress(db *pebble.DB, event *Event, id []byte) (bool, error) {
	if event.Marker.Press == 0 {
		return false, nil
	}
	firstID, err := readValue(db, encodeCameraKey(keyPressFirstEvent, event.Camera, uint64(event.Marker.Press)))
	return !bytes.Equal(id, firstID), err
}
