package spool

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"example.com/fieldcam/internal/media"
)

// A segment file holds consecutive frames of one series of one run, as records:
//
//	0       3         4                     8
//	| "FCR" | version | CRC-32C of the rest | media.Frame encoding |
//
// The frame's sequence field holds its index, and its payload is encrypted. The first record has
// track trackHeader, and its payload is the spool ID and the run's wrapped key, so that segments
// outlive the loss of the state files. In a compacted segment a record with track trackReleased follows.
// Its payload lists the omitted frames, as pairs of a 32-bit first and end index.
const (
	recordVersion                = 1
	recordPrefixSize             = 8
	trackHeader      media.Track = 255
	trackReleased    media.Track = 254
	indexRangeSize               = 8
	spoolIDSize                  = 8

	// A name has the run's number and ID and the first index. A closed segment's also has its end index, so that
	// Open need not read it. Series other than the main one add a dot and their number.
	openNameFormat   = "%08x-%016x-%08x.open"
	closedNameFormat = "%08x-%016x-%08x-%08x.segment"
)

var (
	recordMagic = []byte{'F', 'C', 'R', recordVersion}
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
)

// segment describes the file that holds the frames [first, end) of a log.
type segment struct {
	// failedReadCount is the number of consecutive periods of readRetryInterval in which a read has failed.
	failedReadCount int

	log        *frameLog
	first, end uint32
	size       int64
	isClosed   bool
	// startTime and endTime enclose the capture times of the pending frames.
	startTime, endTime spooledTime
	// checkpointTime, unless it is zero, becomes startTime once no frame before checkpointIndex is pending.
	checkpointIndex uint32
	checkpointTime  spooledTime
	// unscanned marks a file that Open could not read. It may hold more frames, so it is never removed.
	unscanned bool
	// omittedCount is the number of released frames that the file is known not to hold.
	omittedCount uint32
	// isCompactable is true while the segment is in schedule.compactable.
	isCompactable bool
}

// addRecord extends s by record, and advances startTime past released frames.
func (s *segment) addRecord(record *Record) {
	s.end, s.endTime = record.Index+1, newSpooledTime(&record.Frame)
	// A position is no checkpoint, since a later picture can have an earlier capture time.
	if record.Track != media.TrackPosition && len(s.log.pending.Intersect(newIndexRange(s.first, max(s.first, s.checkpointIndex)))) == 0 {
		s.startTime, s.checkpointIndex, s.checkpointTime = cmp.Or(s.checkpointTime, s.startTime), record.Index, s.endTime
	}
}

func (s *segment) countStoredFrames() uint32 { return s.end - s.first - s.omittedCount }

func (s *segment) indexes() media.SequenceRange { return newIndexRange(s.first, s.end) }

func (s *segment) fileName() string {
	if s.isClosed {
		return s.formatClosedName()
	}
	return fmt.Sprintf(openNameFormat, s.log.run.Number, s.log.run.ID, s.first) + formatSeriesSuffix(s.log.series)
}

func (s *segment) formatClosedName() string {
	return fmt.Sprintf(closedNameFormat, s.log.run.Number, s.log.run.ID, s.first, s.end) + formatSeriesSuffix(s.log.series)
}

func formatSeriesSuffix(series media.Series) string {
	if series == media.SeriesMain {
		return ""
	}
	return "." + strconv.Itoa(int(series))
}

// parseSegmentName is the inverse of fileName. The segment's log has only its series, and a run with Number and ID.
func parseSegmentName(name string) (*segment, bool) {
	s := &segment{log: &frameLog{run: &run{}}}
	for series := range media.Series(media.SeriesCount) {
		if strings.HasSuffix(name, formatSeriesSuffix(series)) {
			s.log.series = series
		}
	}
	_, err := fmt.Sscanf(name, closedNameFormat, &s.log.run.Number, &s.log.run.ID, &s.first, &s.end)
	if s.isClosed = err == nil; !s.isClosed {
		s.end = s.first
	}
	return s, s.fileName() == name && s.first <= s.end
}

// appendRecord appends a record whose payload is produced in place by appendPayload.
func appendRecord(buffer []byte, record Record, appendPayload func([]byte) []byte) []byte {
	start := len(buffer)
	frameStart := start + recordPrefixSize
	buffer = append(buffer, make([]byte, recordPrefixSize+media.FrameHeaderSize)...)
	buffer = appendPayload(buffer)
	record.Sequence = media.Sequence(record.Index)
	record.Payload = buffer[frameStart+media.FrameHeaderSize:]
	record.AppendHeader(buffer[:frameStart])
	copy(buffer[start:], recordMagic)
	binary.BigEndian.PutUint32(buffer[start+len(recordMagic):], crc32.Checksum(buffer[frameStart:], castagnoli))
	return buffer
}

func encodeSegmentHeader(id media.SpoolID, r *run) []byte {
	return appendRecord(nil, Record{Frame: media.Frame{Track: trackHeader, Run: r.ID}}, func(buffer []byte) []byte {
		return append(binary.BigEndian.AppendUint64(buffer, uint64(id)), r.WrappedKey...)
	})
}

func appendReleasedRecord(buffer []byte, id media.RunID, released media.SequenceSet) []byte {
	return appendRecord(buffer, Record{Frame: media.Frame{Track: trackReleased, Run: id}}, func(buffer []byte) []byte {
		return appendIndexRanges(buffer, released)
	})
}

func appendIndexRanges(buffer []byte, ranges media.SequenceSet) []byte {
	for _, indexes := range ranges {
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(indexes.Start)), uint32(indexes.End))
	}
	return buffer
}

func parseIndexRanges(data []byte) (ranges media.SequenceSet) {
	for ; len(data) >= indexRangeSize; data = data[indexRangeSize:] {
		ranges.Add(newIndexRange(binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[indexRangeSize/2:])))
	}
	return ranges
}

// segmentContents is the intact part of a segment file.
type segmentContents struct {
	data       []byte
	spoolID    media.SpoolID
	wrappedKey []byte   // nil if the header is damaged
	records    []Record // in rising index order; payloads are encrypted and alias data
	released   media.SequenceSet
}

// parseSegment returns the intact records of the run id in data. After a damaged record it resumes
// at the next record's magic, so damage costs only the frames that it touches.
func parseSegment(data []byte, id media.RunID) segmentContents {
	contents := segmentContents{data: data}
	for {
		start := bytes.Index(data, recordMagic)
		if start < 0 || len(data)-start < recordPrefixSize {
			return contents
		}
		checksum := binary.BigEndian.Uint32(data[start+len(recordMagic):])
		encoded := data[start+recordPrefixSize:]
		frame, rest, err := media.ParseEncryptedFrame(encoded)
		if err != nil || frame.Run != id || crc32.Checksum(encoded[:frame.EncodedSize()], castagnoli) != checksum {
			data = data[start+1:]
			continue
		}
		data = rest
		index, count := uint32(frame.Sequence), len(contents.records)
		frame.Sequence = 0
		switch {
		case frame.Track == trackHeader && len(frame.Payload) >= spoolIDSize:
			contents.spoolID = media.SpoolID(binary.BigEndian.Uint64(frame.Payload))
			contents.wrappedKey = bytes.Clone(frame.Payload[spoolIDSize:])
		case frame.Track == trackReleased:
			contents.released = parseIndexRanges(frame.Payload)
		case count == 0 || contents.records[count-1].Index < index:
			contents.records = append(contents.records, Record{frame, index})
		}
	}
}
