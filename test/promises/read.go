package promises

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"
)

const (
	newestVersion  = 2
	maxDeviceIndex = 1000
)

// line has the fields of every line type in docs/history.md.
type line struct {
	Type            string        `json:"type"`
	Version         int           `json:"version"`
	OriginUTC       int64         `json:"origin_utc_us"`
	NodeMemoryBytes int64         `json:"node_memory_bytes"`
	Time            time.Duration `json:"time_ns"`
	End             time.Duration `json:"end_ns"`
	WarmupEnd       time.Duration `json:"warmup_end_ns"`
	Success         time.Duration `json:"success_ns"`
	Camera          int           `json:"camera"`
	Cameras         []int         `json:"cameras"`
	Group           string        `json:"group"`
	Node            int           `json:"node"`
	Fault           string        `json:"fault"`
	Disk            string        `json:"disk"`
	PeakRSSBytes    int64         `json:"peak_rss_bytes"`
	Reason          string        `json:"reason"`
	Device          int           `json:"device"`
	Frame           int           `json:"frame"`
	Keyframe        bool          `json:"keyframe"`
	Hash            uint64        `json:"hash,string"`
	Sequence        uint64        `json:"sequence,string"`
	Epoch           uint32        `json:"epoch"`
	Owner           uint64        `json:"owner,string"`
	Copies          int           `json:"copies"`
	Subscription    int           `json:"subscription"`
	Limited         bool          `json:"limited"`
	GapStart        uint64        `json:"start,string"`
	GapEnd          uint64        `json:"end,string"`
	Live            bool          `json:"live"`
	Replay          int           `json:"replay"`
	Final           bool          `json:"final"`
	StartUTC        int64         `json:"start_utc_us"`
	EndUTC          int64         `json:"end_utc_us"`
	CaptureUTC      int64         `json:"capture_utc_us"`
	Error           string        `json:"error"`
	Track           string        `json:"track"`
	Hidden          bool          `json:"hidden"`
	PlayoutDelay    time.Duration `json:"playout_delay_ns"`
	Estimated       bool          `json:"estimated"`
	UncertaintyMs   uint32        `json:"uncertainty_ms"`

	Archived  bool          `json:"archived"`
	Site      int           `json:"site"`
	Sites     [2]int        `json:"sites"`
	Alert     int           `json:"alert"`
	Ack       time.Duration `json:"ack_ns"`
	Console   int           `json:"console"`
	Connected bool          `json:"connected"`
	Shown     bool          `json:"shown"`
	Timeline  int           `json:"timeline"`
	Answer    time.Duration `json:"answer_ns"`
	State     string        `json:"state"`
	Complete  time.Duration `json:"complete_ns"`
}

func (l *line) getIdentity() identity { return identity{l.Sequence, l.Hash, l.Keyframe} }

// reader builds a History from lines.
type reader struct {
	History
	camerasByID       map[int]*camera
	subscriptionsByID map[int]*subscription
	replaysByID       map[int]*replay
	consolesByID      map[int]*console
	timelinesByID     map[int]*timeline
}

// ReadHistory reads the directory that `fieldcam sim --history` wrote.
func ReadHistory(directory fs.FS) (*History, error) {
	r := reader{camerasByID: map[int]*camera{}, subscriptionsByID: map[int]*subscription{}, replaysByID: map[int]*replay{}}
	r.consolesByID, r.timelinesByID = map[int]*console{}, map[int]*timeline{}
	if err := readLines(directory, "run.jsonl", r.addRunLine); err != nil {
		return nil, err
	}
	if r.run.Version < 1 || r.run.Version > newestVersion {
		return nil, fmt.Errorf("read run.jsonl: version is %d, expected 1 to %d", r.run.Version, newestVersion)
	}
	err := errors.Join(
		readLines(directory, "cameras.jsonl", r.addCameraLine),
		readLines(directory, "viewers.jsonl", r.addViewerLine),
		readLines(directory, "replays.jsonl", r.addReplayLine),
		ignoreAbsence(readLines(directory, "consoles.jsonl", r.addConsoleLine)),
		ignoreAbsence(readLines(directory, "timelines.jsonl", r.addTimelineLine)))
	if err != nil {
		return nil, err
	}
	return &r.History, nil
}

// ignoreAbsence accepts the history of a release that did not write a file.
func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func readLines(directory fs.FS, name string, addLine func(*line) error) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, 16<<20)
	var parsed line
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		// A JSON null leaves its field unchanged.
		parsed = line{End: never, Success: never, Ack: never, Complete: never, Track: trackVideo}
		err := json.Unmarshal(scanner.Bytes(), &parsed)
		if err == nil {
			err = addLine(&parsed)
		}
		if err != nil {
			return fmt.Errorf("read %s line %d: %w", name, lineNumber, err)
		}
	}
	return scanner.Err()
}

// updateEntry calls update with the entry that an earlier line declared under id.
func updateEntry[T any](entries map[int]*T, kind string, id int, update func(*T)) error {
	entry := entries[id]
	if entry == nil {
		return fmt.Errorf("%s %d is not declared", kind, id)
	}
	update(entry)
	return nil
}

func (r *reader) addRunLine(l *line) error {
	switch l.Type {
	case "run":
		r.run = *l
	case "camera":
		c := &camera{id: l.Camera, group: l.Group, bySequence: map[uint64]*frame{}, revokedAt: never}
		c.devices = []*device{{camera: c}}
		r.camerasByID[c.id] = c
		r.cameras = append(r.cameras, c)
	case "revoke":
		r.revocations = append(r.revocations, *l)
		for _, id := range l.Cameras {
			err := updateEntry(r.camerasByID, "camera", id, func(c *camera) {
				c.hasRevokeRequest, c.revokedAt = true, min(c.revokedAt, l.Success)
			})
			if err != nil {
				return err
			}
		}
	case "node":
		r.nodes = append(r.nodes, *l)
	case "fault":
		r.faults = append(r.faults, *l)
	case "link_fault":
		r.linkFaults = append(r.linkFaults, *l)
	case "crash":
		r.crashes = append(r.crashes, *l)
	}
	return nil
}

func (r *reader) addCameraLine(l *line) error {
	c := r.camerasByID[l.Camera]
	if c == nil || l.Device < 0 || l.Device > maxDeviceIndex {
		return fmt.Errorf("device %d of camera %d is not declared", l.Device, l.Camera)
	}
	for len(c.devices) <= l.Device {
		c.devices = append(c.devices, &device{camera: c, index: len(c.devices)})
	}
	d := c.devices[l.Device]
	switch l.Type {
	case "capture":
		if l.Frame != len(d.frames) {
			return fmt.Errorf("captured frame is %d, expected %d", l.Frame, len(d.frames))
		}
		d.frames = append(d.frames, &frame{
			identity: l.getIdentity(), device: d, index: l.Frame, track: l.Track, capturedAt: l.Time, sentAt: never, ackedAt: never,
		})
	case "send", "ack":
		if l.Frame < 0 || l.Frame >= len(d.frames) {
			return fmt.Errorf("frame %d was not captured", l.Frame)
		}
		f := d.frames[l.Frame]
		if l.Type == "ack" {
			f.ackedAt, f.ackSequence, f.ackEpoch, f.copyCount, f.isArchived = l.Time, l.Sequence, l.Epoch, l.Copies, l.Archived
			break
		}
		f.sentAt, f.sequence = l.Time, l.Sequence
		if c.bySequence[f.sequence] == nil {
			c.bySequence[f.sequence] = f
		}
	case "session":
		d.sessions = append(d.sessions, session{l.Time, l.Epoch, l.Owner})
	case "refusal":
		if strings.Contains(l.Reason, "revoked") {
			d.revokedRefusals = append(d.revokedRefusals, l.Time)
		}
	case "keyframe_request":
		d.keyframeRequests = append(d.keyframeRequests, l.Time)
	}
	return nil
}

func (r *reader) addViewerLine(l *line) error {
	if l.Type == "subscribe" {
		return updateEntry(r.camerasByID, "camera", l.Camera, func(c *camera) {
			s := &subscription{id: l.Subscription, camera: c, isLimited: l.Limited, start: l.Time, end: l.End}
			r.subscriptionsByID[s.id] = s
			r.subscriptions = append(r.subscriptions, s)
		})
	}
	return updateEntry(r.subscriptionsByID, "subscription", l.Subscription, func(s *subscription) {
		switch {
		case l.Type == "gap":
			series := &s.series[findSeries(l.GapStart)]
			series.pendingGaps = append(series.pendingGaps, sequenceRange{l.GapStart, l.GapEnd})
		case l.Type == "deliver":
			series := &s.series[findSeries(l.Sequence)]
			d := delivery{l.getIdentity(), l.Time, l.Epoch, l.Hidden, l.PlayoutDelay, series.pendingGaps}
			s.deliveries = append(s.deliveries, d)
			series.deliveries = append(series.deliveries, d)
			series.pendingGaps = nil
		case l.Type == "sample" && l.Live:
			s.liveSamples = append(s.liveSamples, l.Time)
		}
	})
}

func (r *reader) addReplayLine(l *line) error {
	switch l.Type {
	case "replay":
		return updateEntry(r.camerasByID, "camera", l.Camera, func(c *camera) {
			p := &replay{
				id: l.Replay, camera: c, isFinal: l.Final, time: l.Time,
				start: r.convertUTC(l.StartUTC), end: r.convertUTC(l.EndUTC), errorText: l.Error, gaps: map[gapKind][]timeRange{},
			}
			r.replaysByID[p.id] = p
			r.replays = append(r.replays, p)
		})
	case "footage_request":
		return updateEntry(r.replaysByID, "replay", l.Replay, func(p *replay) {
			r.footageRequests = append(r.footageRequests, footageRequest{replay: p, time: l.Time, completedAt: l.Complete})
		})
	case "replay_gap":
		return updateEntry(r.replaysByID, "replay", l.Replay, func(p *replay) {
			kind := gapKind{l.Track, l.Reason}
			p.gaps[kind] = append(p.gaps[kind], timeRange{r.convertUTC(l.StartUTC), r.convertUTC(l.EndUTC)})
		})
	case "replay_frame":
		return updateEntry(r.replaysByID, "replay", l.Replay, func(p *replay) {
			replayed := replayedFrame{identity: l.getIdentity(), captureTime: r.convertUTC(l.CaptureUTC)}
			if l.Estimated {
				replayed.statedError = time.Duration(l.UncertaintyMs) * time.Millisecond
			}
			p.frames = append(p.frames, replayed)
			if f := p.camera.findMatch(l.getIdentity()); f != nil && p.isFinal {
				f.isInFinalReplay, f.recordedAt = true, r.convertUTC(l.CaptureUTC)
			}
		})
	}
	return nil
}

// convertUTC converts microseconds since the Unix epoch to the simulator's clock.
func (r *reader) convertUTC(microseconds int64) time.Duration {
	return time.Duration(microseconds-r.run.OriginUTC) * time.Microsecond
}
