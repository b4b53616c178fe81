package settings

import (
	"fmt"
	"maps"
	"slices"

	"example.com/fieldcam/internal/config"
)

// ListMethod is the call that an agent answers with a JSON list of each Setting of a camera.
const ListMethod = "settings.list"

// Origin says why a setting has its value on a vehicle.
type Origin string

// The origins of a Setting.
const (
	// OriginVehicle is the vehicle's own configuration, and OriginLocked the same if the cluster cannot replace it.
	OriginVehicle Origin = "vehicle"
	OriginLocked  Origin = "locked"
	// OriginCluster is the camera's document, and OriginOtherCamera that of another camera of its vehicle.
	OriginCluster     Origin = "cluster"
	OriginOtherCamera Origin = "other_camera"
)

// Setting is a value that is in effect. It holds no secret.
type Setting struct {
	Name   string `json:"name"`
	Value  string `json:"value"`
	Origin Origin `json:"origin"`
}

// Resolution is a vehicle's configuration with the documents of its cameras.
type Resolution struct {
	Vehicle config.Vehicle
	// origins has, for each camera, the origin of each setting.
	origins []map[string]Origin
	// Ignored has, for each camera, a sentence on each value of its document that is not in effect.
	Ignored [][]string
}

// Resolve applies documents, which has one for each camera, to local. The agent does not trust the cluster, so it checks each value again.
func Resolve(local config.Vehicle, documents []Document) (Resolution, error) {
	r := Resolution{Vehicle: local, origins: make([]map[string]Origin, len(documents)), Ignored: make([][]string, len(documents))}
	r.Vehicle.Cameras = slices.Clone(local.Cameras)
	for index, document := range documents {
		r.origins[index] = map[string]Origin{}
		for _, name := range Names {
			if err := r.resolveSetting(local, documents, index, name); err != nil {
				return r, err
			}
		}
		for _, name := range slices.Sorted(maps.Keys(document.Values)) {
			if _, isKnown := fields[name]; !isKnown {
				r.Ignored[index] = append(r.Ignored[index], fmt.Sprintf("this agent does not know %.40q", name))
			}
		}
		// As in a vehicle file, the minimum follows a maximum below it.
		if camera, origins := &r.Vehicle.Cameras[index], r.origins[index]; origins[minBitrateName] == OriginVehicle && origins[maxBitrateName] == OriginCluster {
			camera.MinBitrateKbps = min(camera.MinBitrateKbps, camera.MaxBitrateKbps)
		}
	}
	return r, nil
}

func (r *Resolution) resolveSetting(local config.Vehicle, documents []Document, index int, name string) error {
	own, isSet := documents[index].Values[name]
	value, isRemote := own, isSet
	if IsVehicleSetting(name) {
		value, isRemote = findLatestValue(documents, name)
	}
	switch {
	case isLocked(local, index, name):
		if r.origins[index][name] = OriginLocked; isSet {
			r.Ignored[index] = append(r.Ignored[index], name+" is locked on the vehicle")
		}
		return nil
	case !isRemote:
		r.origins[index][name] = OriginVehicle
		return nil
	case isSet && own.Text == value.Text:
		r.origins[index][name] = OriginCluster
	default:
		if r.origins[index][name] = OriginOtherCamera; isSet {
			r.Ignored[index] = append(r.Ignored[index], "another camera of the vehicle has a later value of "+name)
		}
	}
	return parseValue(name, value.Text, &r.Vehicle, &r.Vehicle.Cameras[index])
}

// isLocked includes a source on standard input, which cannot be opened again to undo a change.
func isLocked(local config.Vehicle, index int, name string) bool {
	camera := local.Cameras[index]
	return local.IsLocked(index, name) || (name == sourceName || name == "no_audio") && camera.Source == "-" || name == lowSourceName && camera.LowSource == "-"
}

func findLatestValue(documents []Document, name string) (latest Value, exists bool) {
	for _, document := range documents {
		if value, isSet := document.Values[name]; isSet && (!exists || value.TimeMs > latest.TimeMs) {
			latest, exists = value, true
		}
	}
	return latest, exists
}

// ListSettings returns every setting of the camera with index cameraIndex, in the order of Names.
func (r *Resolution) ListSettings(cameraIndex int) (settings []Setting) {
	for _, name := range Names {
		settings = append(settings, Setting{name, fields[name].format(&r.Vehicle, &r.Vehicle.Cameras[cameraIndex]), r.origins[cameraIndex][name]})
	}
	return settings
}
