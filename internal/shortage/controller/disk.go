package controller

import "time"

// Frames reach viewers without waiting for a disk, so a saturated one shows in no delay or loss. Its node measures the capacity
// directly, and sets the budget that all owners divide. See journal/saturated-disks.md.
const (
	// The budget is the admitted rate times a scale, which rises while cameras leave a part of their equal shares unused. scaleGain is
	// its change in an update, for a throughput of zero. At maxBudgetScale the limits hold no camera back, and may end.
	scaleGain                      = 0.1
	minBudgetScale, maxBudgetScale = 0.5, 2.5
	// A disk with limits has a deficit while its cameras capture over sustainableShare of its capacity.
	sustainableShare = 0.8
)

// DiskCapacity is the store.Capacity of this node.
type DiskCapacity struct {
	Kbps, AdmittedKbps float64
	IsExceeded         bool
}

// diskBudget is the part of a KindDisk summary that only the disk's node reports, and only while it needs limits.
type diskBudget struct {
	BudgetKbps uint32 `cbor:"26,keyasint,omitempty"`
	// BusyTime is the Shortage.Duration.
	BusyTime time.Duration `cbor:"27,keyasint,omitempty"`
}

// diskRegulator sets the budget of this node's disks.
type diskRegulator struct {
	capacity DiskCapacity
	// scale is zero while there are no limits.
	scale      float64
	busyTime   time.Duration
	hasDeficit bool
}

// SetDiskCapacity applies to the following updates.
func (c *Controller) SetDiskCapacity(capacity DiskCapacity) { c.disk.capacity = capacity }

// updateBudget takes the load of the previous interval.
func (d *diskRegulator) updateBudget(l *load) diskBudget {
	admittedKbps := max(d.capacity.AdmittedKbps, 1)
	// The throughput alone may be low because of another disk's limits.
	isSustainable := float64(l.CaptureKbps) <= sustainableShare*d.capacity.Kbps
	switch usage := float64(l.TotalKbps) / admittedKbps; {
	case d.capacity.Kbps == 0, !d.capacity.IsExceeded && (d.scale == 0 || d.scale >= maxBudgetScale && isSustainable):
		*d = diskRegulator{capacity: d.capacity}
		return diskBudget{}
	case d.scale == 0:
		d.scale = 1
	case d.capacity.IsExceeded:
		d.scale, d.busyTime = max(min(d.scale+scaleGain*(1-usage), 1), minBudgetScale), d.busyTime+Interval
	default:
		if d.scale = min(max(d.scale+scaleGain*(1-usage), minBudgetScale), maxBudgetScale); usage > idleShare || !isSustainable {
			d.busyTime += Interval
		}
	}
	d.hasDeficit = !isSustainable
	return diskBudget{uint32(min(max(d.scale*admittedKbps, 1), 1<<31)), d.busyTime}
}

// collectDiskBudget returns what this node reports for the scope of its own disks.
func (c *Controller) collectDiskBudget() diskBudget {
	scope := Scope{Kind: KindDisk, Node: c.self}
	budget := c.disk.updateBudget(&c.mergeLocalReports(scope).load)
	if budget.BudgetKbps > 0 {
		c.getScope(scope).isLimiting = true
	}
	return budget
}

// applyDiskBudget never forces the low rate, because a disk delays no picture.
func (r *regulator) applyDiskBudget(s *summary) {
	r.isLimiting, r.budgetKbps, r.duration, s.ReducibleKbps = s.BudgetKbps > 0, float64(s.BudgetKbps), s.BusyTime, 0
	r.divideBudget(&s.load)
}
