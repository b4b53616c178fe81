package live

import (
	"maps"
	"slices"
	"sync"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop"
)

// primaryWatcher checks each primary node once for all connections that stand by for it, so that those need no frequent timer.
type primaryWatcher struct {
	handler *Handler

	mutex    sync.Mutex // Taken after a session's, and before the loop's.
	task     *eventloop.Task
	sessions map[mesh.NodeID]map[*session]struct{}
}

func (w *primaryWatcher) addSession(primary mesh.NodeID, s *session) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.task == nil {
		w.task, w.sessions = w.handler.config.Loop.NewTask(eventloop.PhaseViewerTimer, w.pollPrimaries), map[mesh.NodeID]map[*session]struct{}{}
	}
	if w.sessions[primary] == nil {
		w.sessions[primary] = map[*session]struct{}{}
	}
	w.sessions[primary][s] = struct{}{}
	w.task.Schedule()
}

func (w *primaryWatcher) removeSession(primary mesh.NodeID, s *session) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if delete(w.sessions[primary], s); len(w.sessions[primary]) == 0 {
		delete(w.sessions, primary)
	}
}

func (w *primaryWatcher) pollPrimaries() (hasBacklog bool) {
	var affected []*session
	w.mutex.Lock()
	for primary, sessions := range w.sessions {
		if w.handler.missesNode(primary) {
			affected = slices.AppendSeq(affected, maps.Keys(sessions))
		}
	}
	if len(w.sessions) > 0 {
		w.task.Schedule()
	}
	w.mutex.Unlock()
	for _, s := range affected {
		s.pollTimers()
	}
	return false
}
