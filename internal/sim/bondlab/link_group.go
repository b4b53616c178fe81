package bondlab

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/wire"
)

// CrossTraffic is traffic on each vehicle's modems of which a sender has no record.
type CrossTraffic struct {
	// Uploads holds, by path index, the algorithm of a TCP upload that runs until capture ends.
	Uploads []TCPAlgorithm
	// HasDownloads delays every downlink by the queue of a bulk download.
	HasDownloads bool
	// HasSeparateAgents gives each camera of a vehicle its own view of the modems.
	HasSeparateAgents bool
}

// LinkResult is the part of a Result that describes shared links.
type LinkResult struct {
	// CellUtilizations has one entry for each cell of each run.
	CellUtilizations []float64
	// SiteUsage covers the site_limit events.
	SiteUsage link.Usage
	// LimitedSeconds is the time that cameras had a rate limit, summed over cameras.
	LimitedSeconds float64
	// UploadedBytes is what the TCP uploads delivered in UploadSeconds, both summed over uploads.
	UploadedBytes int
	UploadSeconds float64
}

// MinCellUtilization returns the utilization of the least used cell, or zero without cells.
func (r *LinkResult) MinCellUtilization() float64 {
	if len(r.CellUtilizations) == 0 {
		return 0
	}
	return slices.Min(r.CellUtilizations)
}

// UploadKbps returns the mean rate of one TCP upload.
func (r *LinkResult) UploadKbps() float64 {
	return float64(r.UploadedBytes) * 8 / 1000 / r.UploadSeconds
}

// linkGroup holds the senders that share modems or cells, and runs their events in time order.
type linkGroup struct {
	cameras []*camera
	// deadlines caches each camera's next event. Only an arrival from a cell can precede it.
	deadlines []media.Instant
	uploads   []*tcpUpload
	cells     []*link.Cell
}

// connectCameras gives the cameras their paths. The first group has all cells and their vehicles.
func connectCameras(schedule *plan.Plan, cameras []*camera, options Options) []*linkGroup {
	cells := link.NewCells(schedule.Scenario)
	groups := []*linkGroup{{}}
	for _, name := range slices.Sorted(maps.Keys(cells)) {
		groups[0].cells = append(groups[0].cells, cells[name])
	}
	for _, vehicle := range schedule.Vehicles {
		group := groups[0]
		if !slices.ContainsFunc(vehicle.Paths, func(profile *link.Profile) bool { return profile.Cell() != "" }) {
			group = &linkGroup{}
			groups = append(groups, group)
		}
		group.addVehicle(vehicle, cameras[:len(vehicle.Cameras)], cells, options)
		cameras = cameras[len(vehicle.Cameras):]
	}
	return groups
}

func (g *linkGroup) addVehicle(vehicle *plan.Vehicle, cameras []*camera, cells link.Cells, options Options) {
	traffic := options.CrossTraffic
	g.cameras = append(g.cameras, cameras...)
	g.deadlines = append(g.deadlines, make([]media.Instant, len(cameras))...)
	for index, profile := range vehicle.Paths {
		path := cells.NewPath(profile)
		downloadOffset := time.Duration(cameras[0].plan.Seed.Derive("download", index).NewRandom("phase").Int64N(int64(time.Hour)))
		initial := modem{link: path, hasDownload: traffic.HasDownloads, downloadOffset: downloadOffset}
		var view *bond.Modem
		for _, c := range cameras {
			if view == nil || traffic.HasSeparateAgents {
				view = bond.NewModem(bond.ModemConfig{IsUnmetered: slices.Contains(options.UnmeteredPaths, index)})
			}
			c.network.modems = append(c.network.modems, initial)
			c.sender.AddPath(0, wire.PathID(index), view)
		}
		if index < len(traffic.Uploads) {
			g.uploads = append(g.uploads, newTCPUpload(path, profile.MinDelay(), traffic.Uploads[index], cameras[0].schedule.Measured.End))
		}
	}
}

func (g *linkGroup) runUntil(end media.Instant) error {
	if len(g.cameras)+len(g.uploads)+len(g.cells) == 1 {
		return g.runCameras(end)
	}
	for now := g.nextEventTime(); now < end; now = g.nextEventTime() {
		for _, cell := range g.cells {
			cell.Advance(now)
		}
		for _, upload := range g.uploads {
			upload.poll(now)
		}
		if err := g.runCameras(now + 1); err != nil {
			return err
		}
	}
	return nil
}

func (g *linkGroup) runCameras(end media.Instant) error {
	for index, c := range g.cameras {
		if g.findCameraDeadline(index) >= end {
			continue
		}
		if err := c.runUntil(end); err != nil {
			return fmt.Errorf("camera %d, time %v: %w", slices.Index(c.schedule.Cameras, c.plan), time.Duration(c.now), err)
		}
		if g.deadlines[index] = c.nextEventTime(); c.isDrained() {
			g.deadlines[index] = media.Never
		}
	}
	return nil
}

func (g *linkGroup) findCameraDeadline(index int) media.Instant {
	if g.deadlines[index] == media.Never && g.cameras[index].isDrained() {
		return media.Never
	}
	return min(g.deadlines[index], g.cameras[index].network.getNextArrival())
}

func (g *linkGroup) nextEventTime() media.Instant {
	next := media.Never
	for _, cell := range g.cells {
		next = min(next, cell.Deadline())
	}
	for _, upload := range g.uploads {
		next = min(next, upload.deadline())
	}
	for index := range g.cameras {
		next = min(next, g.findCameraDeadline(index))
	}
	return next
}

func (g *linkGroup) addTotals(schedule *plan.Plan, result *LinkResult) {
	for _, cell := range g.cells {
		cell.Advance(schedule.Measured.End)
		result.CellUtilizations = append(result.CellUtilizations, cell.Utilization())
	}
	for _, upload := range g.uploads {
		result.UploadedBytes += upload.deliveredCount * tcpSegmentSize
		result.UploadSeconds += time.Duration(upload.end).Seconds()
	}
}
