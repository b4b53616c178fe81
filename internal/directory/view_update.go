package directory

import (
	"bytes"
	"encoding/json"

	"example.com/fieldcam/client"
)

// ViewUpdate is a client.CameraViewUpdate whose Cameras and Cells are in the JSON that all views share.
type ViewUpdate struct {
	client.CameraViewUpdate
	cameras [][]byte
	cells   []byte
}

// IsEmpty reports whether u is only a heartbeat.
func (u *ViewUpdate) IsEmpty() bool {
	return len(u.cameras)+len(u.RemovedCameras)+len(u.Units)+len(u.RemovedUnits)+len(u.cells) == 0 && u.Page == nil && u.Groups == nil && !u.Complete
}

// Encode returns the JSON of u. It copies the long lists itself, since package json would parse each element again.
func (u *ViewUpdate) Encode() ([]byte, error) {
	others, units := u.CameraViewUpdate, make([][]byte, len(u.Units))
	others.Units = nil
	text, err := json.Marshal(others)
	for position := 0; position < len(units) && err == nil; position++ {
		units[position], err = u.Units[position].MarshalJSON()
	}
	if err != nil {
		return nil, err
	}
	text = text[:len(text)-1]
	appendName := func(name string) {
		if len(text) > 1 {
			text = append(text, ',')
		}
		text = append(text, name...)
	}
	appendList := func(name string, elements [][]byte) {
		if len(elements) > 0 {
			appendName(name)
			text = append(append(append(text, '['), bytes.Join(elements, []byte(","))...), ']')
		}
	}
	appendList(`"cameras":`, u.cameras)
	appendList(`"units":`, units)
	if u.cells != nil {
		appendName(`"cells":`)
		text = append(text, u.cells...)
	}
	return append(text, '}'), nil
}
