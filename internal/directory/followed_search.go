package directory

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wait"
)

const (
	// searchInterval is the period of a search whose result may have changed.
	searchInterval = 2 * time.Second
	// maxRunningSearches limits one node's concurrent calls. Further searches wait for a later round.
	maxRunningSearches = 8
)

// searchKey identifies the views that list the same page.
type searchKey struct {
	search client.CameraSearch
	groups string
}

// followedSearch is a page that some view lists.
type followedSearch struct {
	request searchRequest
	// page is nil before the first response. It is replaced when it changes, and never modified.
	page                 *client.CameraPage
	revision             control.Revision
	startedAt            time.Time
	isRunning, isPartial bool
	usedAt               round
}

// isDue repeats a search by name or group only until its result has the registry's last change.
func (f *followedSearch) isDue(now time.Time, changeRevision control.Revision) bool {
	search := f.request.Search
	mayHaveChanged := f.revision < changeRevision || f.isPartial || search.State != "" || search.MinBacklogBytes != 0 || search.Near != 0
	return !f.isRunning && (f.page == nil || mayHaveChanged && now.Sub(f.startedAt) >= searchInterval)
}

// startSearches forgets the searches that no view has used in this round, and starts those that are due, the longest waiting first.
func (d *Directory) startSearches(ctx context.Context, workers *sync.WaitGroup) {
	s, now := &d.subscription, time.Now()
	_, changeRevision := d.changes.getRevisions()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var due []*followedSearch
	freeCount := maxRunningSearches
	for key, search := range s.searches {
		switch {
		case search.isRunning:
			freeCount--
		case search.usedAt != s.round:
			delete(s.searches, key)
		case search.isDue(now, changeRevision):
			due = append(due, search)
		}
	}
	slices.SortFunc(due, func(a, b *followedSearch) int { return a.startedAt.Compare(b.startedAt) })
	isQueued := len(due) > freeCount
	for _, search := range due[:min(len(due), freeCount)] {
		search.isRunning, search.startedAt = true, now
		workers.Go(func() { d.runSearch(ctx, search, isQueued) })
	}
}

func (d *Directory) runSearch(ctx context.Context, search *followedSearch, areOthersQueued bool) {
	response, err := callOrAnswer(ctx, d.calls.search, d.answerSearch, search.request)
	if err != nil {
		return
	}
	s := &d.subscription
	s.mutex.Lock()
	defer s.mutex.Unlock()
	search.isRunning, search.isPartial, search.revision = false, response.IsPartial, response.Revision
	previous, next := search.page, &response.Page
	if previous == nil || previous.MatchCount != next.MatchCount || previous.TotalCount != next.TotalCount || !slices.Equal(previous.IDs, next.IDs) {
		search.page = next
	}
	if previous == nil || areOthersQueued {
		wait.Notify(s.wake)
	}
}
