package sim

import (
	"context"
	"fmt"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
)

// addCameras registers the plan's cameras with the cluster and adds their devices to the emulator.
func (r *run) addCameras(ctx context.Context, namePrefix, group string) error {
	requests := make([]client.NewCamera, len(r.plan.Cameras))
	for i := range requests {
		requests[i] = client.NewCamera{Name: fmt.Sprintf("%s-%d", namePrefix, i), Group: group}
	}
	keys, err := r.api.AddCameras(ctx, requests...)
	if err != nil {
		return fmt.Errorf("add %d cameras: %w", len(requests), err)
	}
	for i, cameraPlan := range r.plan.Cameras {
		camera := &history.Camera{ID: keys[i].ID, Group: cameraPlan.Group, Reconnects: cameraPlan.ListReconnects()}
		r.history.Cameras = append(r.history.Cameras, camera)
		r.recorders = append(r.recorders, r.addDevice(camera, cameraPlan, keys[i].StreamKey))
		for _, clone := range cameraPlan.Clones {
			r.addDevice(camera, clone, keys[i].StreamKey)
		}
	}
	return nil
}

func (r *run) addDevice(camera *history.Camera, devicePlan *plan.Camera, streamKey string) *deviceRecorder {
	frameCount := 0
	for _, run := range devicePlan.Runs {
		duration := max(min(run.End, r.plan.Measured.End).Sub(run.Start), 0)
		frameCount += 1 + int(duration.Seconds()*devicePlan.Encoder.FPS)
	}
	recorder := newDeviceRecorder(frameCount, devicePlan.RevokeTime)
	camera.Devices = append(camera.Devices, recorder.device)
	recorder.emulated = r.emulator.AddDevice(emulator.DeviceConfig{
		StreamKey: streamKey,
		Plan:      devicePlan,
		Source:    emulator.NewModelSource(devicePlan, r.plan.Measured.End),
		Observer:  recorder.newObserver(),
	})
	return recorder
}
