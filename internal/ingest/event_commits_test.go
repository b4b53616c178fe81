package ingest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

func TestOnlyEventFramesWaitForTheResultOfTheAuditLog(t *testing.T) {
	newCommit := func(track media.Track) store.Commit {
		return store.Commit{Range: media.NewSequence(media.Incarnation(1).WithSeries(track.Series()), 0).ToRange()}
	}
	video, event := newCommit(media.TrackVideo), newCommit(media.TrackEvent)
	for _, logError := range []error{nil, errors.New("the disk has stalled")} {
		logResults, reported := make(chan error), map[store.Commit]error{}
		barrier := EventCommitBarrier{
			CommitLog: func() error { return <-logResults },
			Report: func(commits []store.Commit, err error) {
				for _, commit := range commits {
					reported[commit] = err
				}
			},
		}
		barrier.HandleCommit([]store.Commit{event, video}, nil)
		require.Equal(t, map[store.Commit]error{video: nil}, reported)
		logResults <- logError
		require.NoError(t, barrier.Close())
		require.Equal(t, map[store.Commit]error{video: nil, event: logError}, reported)
	}
}
