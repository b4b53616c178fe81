package sim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/wait"
)

const (
	positionSampleInterval = time.Second
	// These two are the browser console's.
	streamReconnectDelay = 200 * time.Millisecond
	alarmPollInterval    = 2 * time.Second
	// alertTimeout is how long after the drain the consoles may take to show the last alerts.
	alertTimeout = 5 * time.Second
)

// console is one client that makes the requests of the browser console, apart from those for video.
type console struct {
	plan *plan.Console
	// alertIndexes maps a press ID to its alert's index. All consoles share it, and none changes it.
	alertIndexes map[string]int

	// mutex guards the fields below.
	mutex  sync.Mutex
	record *history.Console
	// positionTimes holds the capture time of each position that the console has, by camera name.
	positionTimes map[string]media.Timestamp
}

func (r *run) addConsoles() {
	alertIndexes := map[string]int{}
	for index, alert := range r.plan.Alerts {
		alertIndexes[alert.GetPressID().String()] = index
	}
	for _, consolePlan := range r.plan.Consoles {
		record := &history.Console{
			Index: consolePlan.Index, Start: consolePlan.Start, End: media.Never,
			Alerts: slices.Repeat([]history.AlertArrival{{Time: media.Never}}, len(r.plan.Alerts)),
		}
		r.history.Consoles = append(r.history.Consoles, record)
		r.consoles = append(r.consoles, &console{plan: consolePlan, alertIndexes: alertIndexes, record: record, positionTimes: map[string]media.Timestamp{}})
	}
}

// runConsole follows alerts, cameras and alarms until ctx ends. The client moves to another node when one fails.
func (r *run) runConsole(ctx context.Context, c *console) error {
	if !r.clock.waitUntil(ctx, c.plan.Start) {
		return nil
	}
	api, err := client.New(r.getClientConfig(c.plan.NodeOrder))
	if err != nil {
		return err
	}
	defer api.Close()
	var group sync.WaitGroup
	startLoop := func(delay time.Duration, task func()) {
		group.Go(func() {
			for task(); wait.Sleep(ctx, delay) == nil; {
				task()
			}
		})
	}
	startLoop(streamReconnectDelay, func() { c.followAlerts(ctx, api, r.clock) })
	startLoop(streamReconnectDelay, func() { c.followCameras(ctx, api) })
	startLoop(alarmPollInterval, func() { _, _ = api.GetAlarms(ctx) }) // Only the load matters.
	group.Wait()
	return nil
}

// followAlerts reads alert streams until one fails. As in the browser, a move to a node that has answered has no delay.
func (c *console) followAlerts(ctx context.Context, api *client.Client, clock clock) {
	for hasMoved := true; hasMoved; {
		for update, err := range api.FollowAlerts(ctx) {
			c.applyAlertUpdate(update, err == nil, clock.now())
			hasMoved = errors.Is(err, client.ErrStreamMoved)
		}
	}
}

func (c *console) applyAlertUpdate(update client.AlertUpdate, isConnected bool, now media.Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.record
	if record.End != media.Never {
		return
	}
	if isConnected && !record.IsConnected { // The first update of a stream replaces all alerts.
		for index := range record.Alerts {
			record.Alerts[index].IsShown = false
		}
	}
	record.IsConnected = isConnected
	for _, event := range update.Closed {
		if index, isPlanned := c.alertIndexes[event.PressID]; isPlanned {
			record.Alerts[index].IsShown = false
		}
	}
	for _, event := range update.Opened {
		if index, isPlanned := c.alertIndexes[event.PressID]; isPlanned {
			record.Alerts[index] = history.AlertArrival{Time: min(record.Alerts[index].Time, now), IsShown: true}
		}
	}
}

// followCameras reads one stream of the camera list's first page and the area's units until it fails. As in the
// browser, the positions of the previous stream stay, and grow older, until the new one is complete.
func (c *console) followCameras(ctx context.Context, api *client.Client) {
	area := c.plan.Area
	view := client.NewConsoleView(client.Area{West: area.West, South: area.South, East: area.East, North: area.North}, nil)
	names, positionTimes := map[client.CameraID]string{}, map[string]media.Timestamp{}
	for update, err := range api.FollowCameras(ctx, view) {
		if err != nil {
			return
		}
		c.mutex.Lock()
		if update.Complete {
			c.positionTimes = positionTimes
		}
		for _, id := range update.RemovedUnits {
			delete(positionTimes, names[id])
		}
		for _, unit := range update.Units {
			if unit.Name != "" {
				names[unit.Camera] = unit.Name
			}
			positionTimes[names[unit.Camera]] = unit.Time
		}
		c.mutex.Unlock()
	}
}

// samplePositions records, in the measured time, what each console has of each connected camera in its area.
func (r *run) samplePositions() {
	for _, c := range r.consoles {
		c.mutex.Lock()
		now := r.clock.now()
		for _, camera := range c.plan.Cameras {
			if !r.plan.Measured.Contains(now) || !camera.IsConnected(now) {
				continue
			}
			sample := history.PositionSample{Time: now, Captured: max(c.plan.Start, camera.Runs[0].Start), CameraIndex: int32(camera.Index)}
			if captureTime, hasPosition := c.positionTimes[r.formatCameraName(camera)]; hasPosition {
				sample.Captured = camera.FindPositionCapture(media.Instant(captureTime.Sub(r.history.Origin)), now)
			}
			c.record.Positions = append(c.record.Positions, sample)
		}
		c.mutex.Unlock()
	}
}

// endConsoles waits up to alertTimeout until every console is connected and shows every alert, and ends their records.
func (r *run) endConsoles(ctx context.Context) {
	isIncomplete := func(c *console) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		isMissing := func(arrival history.AlertArrival) bool { return !arrival.IsShown }
		if c.record.End == media.Never && c.record.IsConnected && !slices.ContainsFunc(c.record.Alerts, isMissing) {
			c.record.End = r.clock.now()
		}
		return c.record.End == media.Never
	}
	r.clock.pollUntil(ctx, r.clock.now().Add(alertTimeout), drainPollInterval, func() bool { return !slices.ContainsFunc(r.consoles, isIncomplete) })
	for _, c := range r.consoles {
		c.mutex.Lock()
		c.record.End = min(c.record.End, r.clock.now())
		c.mutex.Unlock()
	}
}
