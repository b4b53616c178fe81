package core

import (
	"bytes"
	"fmt"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// reportInterval is the time between the copies of a report that no offer has acknowledged.
const reportInterval = 500 * time.Millisecond

// Manager receives what the cluster sends over the management channel. Its methods must not block. They may call the Core, except
// for HandleDatagram and the methods that return or send datagrams.
type Manager interface {
	// HandleDesiredState gets a desired state whose revision differs from that of the topic's report, once for each change. A
	// revision of zero has no document, and means that the cluster has no desired state. Call SetReport with the revision.
	HandleDesiredState(now media.Instant, topic wire.Topic, revision uint64, document []byte)
	// HandleCall must lead to one AnswerCall with id.
	HandleCall(now media.Instant, id wire.ReadID, method string, argument []byte)
}

// topicState follows one topic's desired state.
type topicState struct {
	// deliveredRevision is valid if isDelivered is set.
	deliveredRevision uint64
	isDelivered       bool
	// download fetches the next document, of which document is the start.
	download *Download
	document []byte
}

// managementState is the agent's end of the management channel.
type managementState struct {
	report wire.Report
	// acknowledgedNumber is the wire.Report.Number that the session's owner has.
	acknowledgedNumber uint32
	nextReportAt       media.Instant
	topics             [wire.TopicCount]topicState
	calls              []*call
	// shortAnswers are encoded chunks that go ahead of bulk data.
	shortAnswers [][]byte
	// lastChunkAt is when a chunk of a longer answer was last queued.
	lastChunkAt    media.Instant
	downloads      []*Download
	lastDownloadID wire.ReadID
	deadline       media.Instant
}

// SetReport tells the cluster the state of topic. It keeps report.Data, which must have at most wire.MaxReportSize bytes.
func (c *Core) SetReport(topic wire.Topic, report wire.TopicReport) {
	if len(report.Data) > wire.MaxReportSize {
		panic(fmt.Sprintf("report of topic %d has %d bytes, expected at most %d", topic, len(report.Data), wire.MaxReportSize))
	}
	m := &c.management
	if current := &m.report.Topics[topic]; current.Revision != report.Revision || !bytes.Equal(current.Data, report.Data) {
		*current = report
		m.report.Number, m.nextReportAt, m.deadline = m.report.Number+1, c.now, c.now
	}
}

// IsWatched reports whether the camera has a viewer or an open alert, as far as the agent has heard.
func (c *Core) IsWatched() bool { return c.sender.HasDemand() }

// HasUnmeteredPath reports whether an unmetered modem reaches the cluster.
func (c *Core) HasUnmeteredPath() bool {
	_, isUnmetered, _ := c.sender.SelectManagementPath()
	return c.session != nil && isUnmetered
}

func (m *managementState) startSession(now media.Instant) {
	m.acknowledgedNumber, m.nextReportAt = 0, now
	for _, d := range m.downloads {
		d.reader.Restart(now)
	}
}

func (c *Core) handleManagementMessage(now media.Instant, message []byte) {
	if c.config.Manager == nil {
		return
	}
	if chunk, isChunk := wire.ParseChunk(message); isChunk {
		c.handleChunk(now, &chunk)
	} else if read, isRead := wire.ParseRead(message); isRead {
		c.handleRead(now, &read)
	} else if offer, isOffer := wire.ParseOffer(message); isOffer {
		c.handleOffer(now, &offer)
	}
}

// handleOffer reads even a revision of zero from the owner, so that an offer which another has overtaken changes nothing.
func (c *Core) handleOffer(now media.Instant, offer *wire.Offer) {
	m := &c.management
	if offer.ReportNumber > m.acknowledgedNumber {
		// The owner publishes the report with the next details.
		m.acknowledgedNumber, c.report.statusCount = offer.ReportNumber, 0
		c.requestStatus(now)
	}
	for topic := range wire.TopicCount {
		if state := &m.topics[topic]; state.download == nil && c.isNewRevision(topic, offer.Revisions[topic]) {
			state.download = c.addDownload(now, wire.Read{Name: topic.GetDocumentName()}, wire.MaxDocumentSize)
		}
	}
}

func (c *Core) isNewRevision(topic wire.Topic, revision uint64) bool {
	if state := &c.management.topics[topic]; state.isDelivered {
		return revision != state.deliveredRevision
	}
	return revision != c.management.report.Topics[topic].Revision
}

// deliverDocument passes on a desired state whose download is complete. After a failure, the next offer starts another.
func (c *Core) deliverDocument(now media.Instant, topic wire.Topic) {
	state := &c.management.topics[topic]
	document, isComplete, err := state.download.TakeData(now, state.document)
	if state.document = document; !isComplete && err == nil {
		return
	}
	revision, _ := state.download.reader.GetVersion()
	c.StopDownload(state.download)
	if state.download, state.document = nil, nil; isComplete && c.isNewRevision(topic, revision) {
		state.deliveredRevision, state.isDelivered = revision, true
		c.config.Manager.HandleDesiredState(now, topic, revision, document)
	}
}

// advanceManagement gives the sender the channel's next messages, and sets the channel's deadline.
func (c *Core) advanceManagement(now media.Instant) {
	m := &c.management
	hasReport := m.report.Number != m.acknowledgedNumber
	if m.deadline = media.Never; !hasReport && len(m.calls) == 0 && len(m.downloads) == 0 || c.info.Provisional {
		return
	}
	c.advanceCalls(now)
	path, isUnmetered, isUsable := c.sender.SelectManagementPath()
	if !isUsable || !c.sender.CanSendControlMessage() { // An ack, or the packet that leaves now, causes the next call.
		return
	}
	switch {
	case hasReport && now >= m.nextReportAt:
		m.nextReportAt = now.Add(reportInterval)
		c.sender.SendControlMessage(m.report.Encode())
	case len(m.shortAnswers) > 0:
		c.sender.SendControlMessage(m.shortAnswers[0])
		m.shortAnswers = m.shortAnswers[1:]
	default:
		c.advanceDownloads(now, path, isUnmetered)
	}
	if hasReport {
		m.deadline = min(m.deadline, m.nextReportAt)
	}
}
