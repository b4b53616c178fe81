package plan

import (
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/encoder"
	"example.com/fieldcam/internal/sim/scenario"
)

// Camera is the plan of one camera.
type Camera struct {
	*Vehicle
	// Index is the camera's index in the whole plan, also in a share.
	Index   int
	Group   string
	Seed    scenario.Seed
	Encoder encoder.Config
	Tracks  encoder.Tracks
	// RevokeTime is when the revocation of the camera's key is first requested, or media.Never.
	RevokeTime media.Instant
	// Backlog is the length of an earlier run, which ends at instant 0 and has sent nothing. A clone has none.
	Backlog time.Duration
	// Alerts are in order of time.
	Alerts []*Alert
	// Clones are other devices with this camera's key, each with one run and a vehicle of its own.
	Clones []*Camera

	spec scenario.CameraGroup
}

// addCameras gives each vehicle the seed of its first camera.
func (p *Plan) addCameras() {
	for _, group := range p.Scenario.Cameras {
		for i := range group.Count {
			seed := p.Scenario.Seed.Derive("camera", len(p.Cameras))
			if i%group.CamerasPerVehicle == 0 {
				start := media.Instant(drawDuration(p.Scenario.Warmup/2, seed.NewRandom("start")))
				p.Vehicles = append(p.Vehicles, newVehicle(group, seed, Interval{start, media.Never}, p.DrainEnd))
			}
			camera := p.Vehicles[len(p.Vehicles)-1].addCamera(group, seed)
			camera.Backlog = group.Backlog.Duration()
			camera.Index, p.Cameras = len(p.Cameras), append(p.Cameras, camera)
		}
	}
}

func (v *Vehicle) addCamera(group scenario.CameraGroup, seed scenario.Seed) *Camera {
	camera := &Camera{
		Vehicle:    v,
		Group:      group.Group,
		Seed:       seed,
		Encoder:    encoder.DrawConfig(group, seed),
		RevokeTime: media.Never,
		spec:       group,
	}
	camera.Tracks = encoder.DrawTracks(group, camera.Encoder)
	camera.Tracks.Position = v.Position
	v.Cameras = append(v.Cameras, camera)
	return camera
}

func (c *Camera) addClone(run Interval, horizon media.Instant) {
	seed := c.Seed.Derive("clone", len(c.Clones))
	c.Clones = append(c.Clones, newVehicle(c.spec, seed, run, horizon).addCamera(c.spec, seed))
}

// IsOnDemand reports whether the camera has the on_demand policy until the drain.
func (c *Camera) IsOnDemand() bool { return c.spec.Upload == scenario.UploadOnDemand }

// GetNominalRate returns the bytes per second of the tracks that are recorded in full.
func (c *Camera) GetNominalRate() float64 {
	return scenario.BytesPerSecond(c.Encoder.Kbps + c.Tracks.AudioKbps)
}

// ListNominalFrames returns the main video frames that the camera captures before end at its nominal bitrate.
func (c *Camera) ListNominalFrames(end media.Instant) []encoder.Frame {
	var frames []encoder.Frame
	source := encoder.New(c.Encoder, 0)
	for _, run := range c.Runs {
		source.Restart(run.Start)
		for source.NextCaptureTime() < min(run.End, end) {
			frames = append(frames, source.NextFrame())
		}
	}
	return frames
}
