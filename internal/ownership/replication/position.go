package replication

import (
	"encoding/binary"

	"example.com/fieldcam/internal/media"
)

// coverage says how much of the earlier configurations a member's position accounts for.
type coverage uint8

const (
	// coverageNone is that of a member that has inherited nothing, and has had no probe.
	coverageNone coverage = iota
	// coveragePartial is that of one of three members of the preceding configuration. The other two may have accepted frames without it.
	coveragePartial
	coverageComplete
)

// position is what a member knows of the end of a camera's live frames. A frame is shown only after two members know of it, so the
// positions of any two members together cover every frame that a viewer has.
//
//	| last accepted of each series (8 each) | last run (8) | minimum incarnation (4) | coverage (1) |
type position struct {
	// lastAccepted holds the newest live frames that a follower is known to have accepted, in this or an inherited epoch.
	lastAccepted media.SeriesSequences
	// lastRun is the agent run of the newest of those frames, or zero if that is unknown.
	lastRun media.RunID
	// minIncarnation is at least the incarnation of each frame that a viewer may have and that lastAccepted does not cover.
	minIncarnation media.Incarnation
	coverage       coverage
}

const positionSize = 8*media.SeriesCount + 13

// mergePosition raises p to other. It leaves the coverage unchanged.
func (p *position) mergePosition(other *position) {
	if isAhead(&other.lastAccepted, &p.lastAccepted) {
		p.lastRun = other.lastRun
	}
	for series, sequence := range other.lastAccepted {
		p.lastAccepted[series] = max(p.lastAccepted[series], sequence)
	}
	p.minIncarnation = max(p.minIncarnation, other.minIncarnation)
}

// isAhead reports whether sequences exceeds other in any series.
func isAhead(sequences, other *media.SeriesSequences) bool {
	for series, sequence := range sequences {
		if sequence > other[series] {
			return true
		}
	}
	return false
}

// getNewestIncarnation returns the highest incarnation among sequences, in media.SeriesMain.
func getNewestIncarnation(sequences *media.SeriesSequences) (newest media.Incarnation) {
	for _, sequence := range sequences {
		newest = max(newest, sequence.Incarnation().WithSeries(media.SeriesMain))
	}
	return newest
}

func (p *position) appendEncoding(buffer []byte) []byte {
	for _, sequence := range p.lastAccepted {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(sequence))
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(p.lastRun))
	return append(binary.BigEndian.AppendUint32(buffer, uint32(p.minIncarnation)), byte(p.coverage))
}

// parsePosition requires positionSize bytes.
func parsePosition(data []byte) (p position) {
	for series := range p.lastAccepted {
		p.lastAccepted[series], data = media.Sequence(binary.BigEndian.Uint64(data)), data[8:]
	}
	p.lastRun, p.minIncarnation = media.RunID(binary.BigEndian.Uint64(data)), media.Incarnation(binary.BigEndian.Uint32(data[8:]))
	p.coverage = coverage(data[12])
	return p
}
