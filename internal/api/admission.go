package api

import (
	"context"
	"errors"
	"strconv"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/admission"
)

const (
	// A client that names no wait may have other nodes to ask. maxWaitSeconds is below requestTimeout, and below the minute for which
	// clients and proxies wait for a response.
	defaultWaitSeconds = 10
	maxWaitSeconds     = 45
	// reservationTimeout is the time that a browser has to start the download for which it has waited.
	reservationTimeout = 5 * time.Second

	waitParameter     = "wait"
	queuedAtParameter = "queued_at"
)

// acquireSlot waits in queue as the Accept header's parameters say. The caller releases or reserves the slot.
func (c *call) acquireSlot(queue *admission.Queue, kind string) error {
	waitSeconds, err := c.readAcceptNumber(waitParameter, defaultWaitSeconds, maxWaitSeconds)
	if err != nil {
		return err
	}
	now := time.Now().UnixMicro()
	queuedAt, err := c.readAcceptNumber(queuedAtParameter, now, now)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Duration(waitSeconds)*time.Second)
	defer cancel()
	err = queue.Acquire(ctx, c.principal.Name, time.UnixMicro(queuedAt))
	waiting, isWaiting := errors.AsType[*admission.WaitingError](err)
	switch {
	case isWaiting && c.ctx.Err() != nil:
		return context.Cause(c.ctx)
	case isWaiting:
		refusal := apierror.Errorf(apierror.Unavailable, "this node has no memory for another %s now; the request is number %d in its queue", kind, waiting.Position)
		refusal.Queue = &apierror.Queue{Position: waiting.Position, QueuedAt: queuedAt}
		return refusal
	}
	return err
}

// readAcceptNumber returns a parameter of the Accept header, up to limit.
func (c *call) readAcceptNumber(name string, defaultValue, limit int64) (int64, error) {
	text := c.readAcceptParameter(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < 0 {
		return 0, apierror.Errorf(apierror.Invalid, "parameter %s of the Accept header is %q, which is not a whole number", name, text)
	}
	return min(value, limit), nil
}

// acquireExportSlot is acquireSlot for an export. A browser shows no error of a download, so that of a link waits without a timeout.
func (c *call) acquireExportSlot() error {
	queue := c.server.ExportQueue
	if !c.request.URL.Query().Has(ticketParameter) {
		return c.acquireSlot(queue, "export")
	}
	if queue.TakeReserved(c.principal.Name) {
		return nil
	}
	return queue.Acquire(c.ctx, c.principal.Name, time.Now())
}

// reserveExportSlot lets a client that asks to wait do so while it creates a download link, where it can show its position.
func (c *call) reserveExportSlot() error {
	if c.readAcceptParameter(waitParameter) == "" {
		return nil
	}
	err := c.acquireSlot(c.server.ExportQueue, "export")
	if err == nil {
		c.server.ExportQueue.Reserve(c.principal.Name, reservationTimeout)
	}
	return err
}
