package agent

import (
	"errors"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func validateVehicle(vehicle config.Vehicle) error {
	if len(vehicle.Modems) > wire.MaxPaths {
		return fmt.Errorf("%d modems are given; expected at most %d", len(vehicle.Modems), wire.MaxPaths)
	}
	for index, modem := range vehicle.Modems {
		if slices.ContainsFunc(vehicle.Modems[:index], func(other config.Modem) bool { return other.Interface == modem.Interface }) {
			return fmt.Errorf("interface %q is given twice", modem.Interface)
		}
	}
	var uses []source.Use
	names := map[media.CameraID]string{}
	for _, camera := range vehicle.Cameras {
		uses = append(uses, source.Use{Camera: camera.Name, Setting: "source", Location: camera.Source},
			source.Use{Camera: camera.Name, Setting: "low source", Location: camera.LowSource})
		if err := validateCamera(camera, names); err != nil {
			return nameError(camera, err)
		}
	}
	return source.CheckConflicts(uses)
}

// validateCamera adds camera to names, which has the cameras before it.
func validateCamera(camera config.Camera, names map[media.CameraID]string) error {
	if camera.MinBitrateKbps < 1 || camera.MinBitrateKbps > camera.MaxBitrateKbps {
		return fmt.Errorf("minimum bitrate %d kbit/s is outside the range of 1 to the maximum, %d kbit/s",
			camera.MinBitrateKbps, camera.MaxBitrateKbps)
	}
	key, err := wire.ParseStreamKey(camera.Key)
	if err != nil {
		return err
	}
	if name, exists := names[key.Camera]; exists {
		return fmt.Errorf("its key and that of %q are both for camera ID %d; give each camera its own", name, key.Camera)
	}
	names[key.Camera] = camera.Name
	return nil
}

// validateNewSources applies only to a reload. A source that was bad at the start must not keep the other cameras from
// streaming, or from getting new keys.
func validateNewSources(vehicle, previous config.Vehicle) (err error) {
	for _, camera := range vehicle.Cameras {
		for _, location := range []string{camera.Source, camera.LowSource} {
			isKnown := slices.ContainsFunc(previous.Cameras, func(other config.Camera) bool {
				return (other.Source == location || other.LowSource == location) && other.Loop == camera.Loop
			})
			if location != "" && !isKnown {
				err = errors.Join(err, nameError(camera, source.CheckLocation(source.Config{Location: location, Loop: camera.Loop})))
			}
		}
	}
	return err
}
