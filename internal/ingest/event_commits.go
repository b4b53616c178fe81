package ingest

import (
	"sync"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// EventCommitBarrier delays the store's report of event frames until the audit log has synced too. Consoles read
// alerts only from that log, and an agent never sends an acknowledged frame again.
type EventCommitBarrier struct {
	// CommitLog returns nil once the events of all appended frames are durable.
	CommitLog func() error
	// Report takes the results. With an error, the agent sends the frames again.
	Report func([]store.Commit, error)

	pending sync.WaitGroup
}

// HandleCommit is a store.Config.OnCommit. Frames of other series do not wait.
func (b *EventCommitBarrier) HandleCommit(commits []store.Commit, err error) {
	var events, others []store.Commit
	for _, commit := range commits {
		if err == nil && commit.Range.Start.Series() == media.TrackEvent.Series() {
			events = append(events, commit)
		} else {
			others = append(others, commit)
		}
	}
	b.Report(others, err)
	if len(events) > 0 {
		b.pending.Go(func() { b.Report(events, b.CommitLog()) })
	}
}

// Close waits for the delayed reports.
func (b *EventCommitBarrier) Close() error {
	b.pending.Wait()
	return nil
}
