package emulator

import (
	"slices"

	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/plan"
)

// vehicle is one agent process: the devices that start and stop together, and the modems that they share.
type vehicle struct {
	schedule
	loop      *loop
	devices   []*Device
	paths     []*link.Path
	cells     []*link.Cell
	runs      []plan.Interval // The current or next run, and those after it.
	isRunning bool
}

func newVehicle(settings *plan.Vehicle, cells link.Cells) *vehicle {
	v := &vehicle{schedule: schedule{wakeup: media.Never, batchDelay: MaxBatchDelay}, runs: settings.Runs}
	for _, profile := range settings.Paths {
		path := cells.NewPath(profile)
		v.paths = append(v.paths, path)
		v.batchDelay = min(v.batchDelay, profile.MinDelay())
		if cell := path.Cell(); cell != nil {
			// A packet affects the other vehicles of its cell at once.
			v.cells = append(v.cells, cell)
			v.batchDelay = 0
		}
	}
	return v
}

// groupByCells returns the smallest groups of vehicles that have no cell in common.
func groupByCells(vehicles []*vehicle) [][]*vehicle {
	var independent, coupled [][]*vehicle
	for _, v := range vehicles {
		merged := []*vehicle{v}
		if len(v.cells) == 0 {
			independent = append(independent, merged)
			continue
		}
		coupled = slices.DeleteFunc(coupled, func(group []*vehicle) bool {
			isCoupled := slices.ContainsFunc(group, v.sharesCell)
			if isCoupled {
				merged = slices.Concat(group, merged)
			}
			return isCoupled
		})
		coupled = append(coupled, merged)
	}
	return append(coupled, independent...)
}

func (v *vehicle) sharesCell(other *vehicle) bool {
	return slices.ContainsFunc(v.cells, func(cell *link.Cell) bool { return slices.Contains(other.cells, cell) })
}

// advance does everything that is due at now.
func (v *vehicle) advance(now media.Instant) error {
	if len(v.runs) == 0 || now < v.runs[0].Start {
		return nil
	}
	if !v.isRunning {
		if err := v.startAgents(); err != nil {
			return err
		}
	}
	for _, d := range v.devices {
		if err := d.captureFrames(now); err != nil {
			return err
		}
	}
	if now >= v.runs[0].End {
		v.stopAgents()
		return nil
	}
	for _, d := range v.devices {
		d.settings.pollTrial(now)
		d.sendDatagrams(now)
		d.controlEncoder(now)
	}
	return nil
}

func (v *vehicle) findDeadline() media.Instant {
	if len(v.runs) == 0 {
		return media.Never
	}
	if !v.isRunning {
		return v.runs[0].Start
	}
	deadline := v.runs[0].End
	for _, d := range v.devices {
		deadline = min(deadline, d.agent.Deadline(), d.config.Source.NextCaptureTime())
	}
	return deadline
}

func (v *vehicle) startAgents() error {
	modems := make([]*bond.Modem, len(v.paths))
	for i := range modems {
		modems[i] = bond.NewModem(bond.ModemConfig{IsUnmetered: v.devices[0].config.Plan.Paths[i].IsUnmetered()})
	}
	for _, d := range v.devices {
		if err := d.startAgent(modems); err != nil {
			return err
		}
	}
	v.isRunning = true
	return nil
}

// stopAgents abandons the agents, as a crash does. Only the spools remain.
func (v *vehicle) stopAgents() {
	v.isRunning = false
	v.runs = v.runs[1:]
	for _, d := range v.devices {
		d.agent = nil
		for i := range d.modems {
			d.modems[i].releaseAddresses()
		}
	}
}
