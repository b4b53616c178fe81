package sim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/emulator"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
)

const camerasPerRequest = 5000

// addCameras registers the plan's cameras with the cluster and adds their devices to the emulator.
func (r *run) addCameras(ctx context.Context, group string) error {
	r.onDemandGroup = strings.TrimPrefix(group+"-"+onDemandGroupName, "-")
	requests := make([]client.NewCamera, len(r.plan.Cameras))
	for i, camera := range r.plan.Cameras {
		requests[i] = client.NewCamera{Name: r.formatCameraName(camera), Group: group}
		if camera.IsOnDemand() {
			requests[i].Group = r.onDemandGroup
		}
	}
	for i := range r.plan.RegisteredCameraCount {
		name := fmt.Sprintf("%sregistered-%d-%d", r.cameraNamePrefix, r.share.Index, i)
		requests = append(requests, client.NewCamera{Name: name, Group: group})
	}
	var keys []client.CameraKey
	for batch := range slices.Chunk(requests, camerasPerRequest) {
		added, err := r.api.AddCameras(ctx, batch...)
		for _, key := range added {
			r.addedCameras = append(r.addedCameras, key.ID)
		}
		if keys = append(keys, added...); err != nil {
			return fmt.Errorf("add %d cameras: %w", len(requests), err)
		}
	}
	if r.hasOnDemandCameras() {
		if err := r.setUploadPolicy(ctx, client.UploadOnDemand); err != nil {
			return err
		}
	}
	for _, alert := range r.plan.Alerts {
		r.history.Alerts = append(r.history.Alerts, &history.Alert{Pressed: alert.Time, Acknowledged: media.Never})
	}
	for i, cameraPlan := range r.plan.Cameras {
		camera := &history.Camera{ID: keys[i].ID, Group: cameraPlan.Group, IsOnDemand: cameraPlan.IsOnDemand(), Reconnects: cameraPlan.ListReconnects()}
		r.history.Cameras = append(r.history.Cameras, camera)
		r.recorders = append(r.recorders, r.addDevice(camera, cameraPlan, keys[i].StreamKey))
		for _, clone := range cameraPlan.Clones {
			r.addDevice(camera, clone, keys[i].StreamKey)
		}
	}
	return nil
}

func (r *run) formatCameraName(camera *plan.Camera) string {
	return r.cameraNamePrefix + strconv.Itoa(camera.Index)
}

func (r *run) addDevice(camera *history.Camera, devicePlan *plan.Camera, streamKey string) *deviceRecorder {
	frameCount := int(devicePlan.Backlog.Seconds() * devicePlan.Encoder.FPS)
	for _, run := range devicePlan.Runs {
		duration := max(min(run.End, r.plan.Measured.End).Sub(run.Start), 0)
		frameCount += 1 + int(duration.Seconds()*devicePlan.Encoder.FPS)
	}
	recorder := newDeviceRecorder(frameCount, devicePlan.RevokeTime, r.findNodeIndex)
	for _, alert := range devicePlan.Alerts {
		r.history.Alerts[alert.Index].Camera = camera.ID
		recorder.plannedAlerts = append(recorder.plannedAlerts, r.history.Alerts[alert.Index])
	}
	if camera.IsOnDemand && len(camera.Devices) == 0 {
		recorder.device.MeteredBytes = make([]int32, r.plan.Measured.End.Sub(0)/time.Second)
	}
	camera.Devices = append(camera.Devices, recorder.device)
	recorder.emulated = r.emulator.AddDevice(emulator.DeviceConfig{
		StreamKey: streamKey,
		Plan:      devicePlan,
		Source:    emulator.NewModelSource(devicePlan, r.plan.Measured.End),
		Observer:  recorder.newObserver(),
	})
	return recorder
}
