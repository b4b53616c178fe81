package core

import (
	"slices"
	"strings"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// Statuses are not retransmitted, so new details go into detailsRepeatCount consecutive ones, and then into one in detailsPeriod.
	detailsRepeatCount = 3
	detailsPeriod      = 10

	udpOverIPv4HeaderSize = 28
	udpOverIPv6HeaderSize = 48
)

// report is what a Core keeps only for its status.
type report struct {
	videoCapturedAt  media.Instant
	position         Sample
	sourceErrors     [media.TrackCount]string
	orphanedBacklogs []wire.OrphanedBacklog
	isDelayUnknown   bool
	hasSourceEnded   bool
	usage            [wire.MaxPaths]wire.ModemUsage
	// usageResetCount is added to the run's ID, under which the cluster keeps the counters of usage.
	usageResetCount media.RunID
	// headerSizes has the size of the IP and UDP headers of each path's latest datagram.
	headerSizes [wire.MaxPaths]int
	// discardedCount is the number of frames that were lost before they reached the spool.
	discardedCount int
	// statusCount is the number of statuses sent since the session began or a source's error changed.
	statusCount int
}

func (r *report) observeSample(sample Sample) {
	switch sample.Track {
	case media.TrackVideo:
		r.videoCapturedAt = sample.Captured
	case media.TrackPosition:
		r.position = sample
	}
}

func (r *report) countSent(datagram Datagram) {
	r.headerSizes[datagram.Path] = udpOverIPv4HeaderSize
	if datagram.Route != nil {
		r.headerSizes[datagram.Path] = datagram.Route.CountHeaderBytes()
	} else if strings.HasPrefix(datagram.Address, "[") {
		r.headerSizes[datagram.Path] = udpOverIPv6HeaderSize
	}
	r.usage[datagram.Path].SentBytes += uint64(r.headerSizes[datagram.Path] + len(datagram.Payload))
}

func (r *report) countReceived(path int, payload []byte) {
	r.usage[path].ReceivedBytes += uint64(r.headerSizes[path] + len(payload))
}

// advanceStatusCount reports whether the next status carries the details.
func (r *report) advanceStatusCount() bool {
	r.statusCount++
	return r.statusCount <= detailsRepeatCount || r.statusCount%detailsPeriod == 0
}

// SetSourceError tells the cluster what is wrong with the source of a video track or media.TrackAudio. Nil clears it.
func (c *Core) SetSourceError(track media.Track, err error) {
	if target, text := &c.report.sourceErrors[track], describeError(err); *target != text {
		*target, c.report.statusCount = text, 0
	}
}

// describeError returns a text that CBOR can carry, or "" for nil.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	return strings.ToValidUTF8(err.Error(), "?")
}

// CountDiscardedFrame counts a frame of track that was too large for Capture as lost, if that track is recorded in full.
func (c *Core) CountDiscardedFrame(track media.Track) {
	if track.Series().IsBackfilled() {
		c.report.discardedCount++
	}
}

// SetOrphanedBacklogs sets wire.AgentDetails.OrphanedBacklogs.
func (c *Core) SetOrphanedBacklogs(backlogs []wire.OrphanedBacklog) {
	if !slices.Equal(c.report.orphanedBacklogs, backlogs) {
		c.report.orphanedBacklogs, c.report.statusCount = backlogs, 0
	}
}

// SetDelayUnknown sets wire.AgentDetails.IsDelayUnknown.
func (c *Core) SetDelayUnknown(isUnknown bool) {
	if c.report.isDelayUnknown != isUnknown {
		c.report.isDelayUnknown, c.report.statusCount = isUnknown, 0
	}
}

// SetSourceEnded sets wire.AgentStatus.HasSourceEnded.
func (c *Core) SetSourceEnded(hasEnded bool) { c.report.hasSourceEnded = hasEnded }

func (c *Core) buildFix() *wire.Fix {
	position := &c.report.position
	if position.Payload == nil || !c.clock.isMeasured {
		return nil
	}
	return &wire.Fix{Time: c.clock.getClusterTime(position.Captured), Position: position.Payload}
}

func (c *Core) buildDetails(diskError error) *wire.AgentDetails {
	usage := slices.Clone(c.report.usage[:len(c.paths)])
	for i, modem := range c.config.Modems {
		usage[i].Unmetered = modem.IsUnmetered()
	}
	return &wire.AgentDetails{
		Version:          c.config.Version,
		SourceError:      c.report.sourceErrors[media.TrackVideo],
		LowSourceError:   c.report.sourceErrors[media.TrackLowVideo],
		AudioError:       c.report.sourceErrors[media.TrackAudio],
		SpoolError:       describeError(diskError),
		Run:              c.run + c.report.usageResetCount,
		Usage:            usage,
		OrphanedBacklogs: c.report.orphanedBacklogs,
		IsDelayUnknown:   c.report.isDelayUnknown,
		HasReport:        c.management.report.Number != 0,
	}
}
