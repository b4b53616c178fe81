package control

// minTrackedKeys is the number of keys that a Tracker may hold beyond the size of its Mirror.
const minTrackedKeys = 1024

// Tracker collects the keys of a Mirror that have changed. If they outnumber the mirror's entries, it forgets them.
type Tracker struct {
	mirror *Mirror
	// keys is guarded by the mirror's mutex. It is nil while the next Take must return all entries.
	keys map[string]struct{}
}

// NewTracker returns a Tracker that lasts as long as m.
func (m *Mirror) NewTracker() *Tracker {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	tracker := &Tracker{mirror: m}
	m.trackers = append(m.trackers, tracker)
	return tracker
}

func (t *Tracker) addEntriesLocked(entries []Entry) {
	if t.keys == nil {
		return
	}
	for _, entry := range entries {
		t.keys[entry.Key] = struct{}{}
	}
	if len(t.keys) > t.mirror.entryCount+minTrackedKeys {
		t.keys = nil
	}
}

// Take returns, in no order, the entries that have changed since the last call. It returns all entries instead if
// needsAll is set, in the first call, and after an overflow.
func (t *Tracker) Take(needsAll bool) (update Update, isComplete bool) {
	t.mirror.mutex.Lock()
	defer t.mirror.mutex.Unlock()
	keys := t.keys
	if t.keys = map[string]struct{}{}; needsAll || keys == nil {
		return t.mirror.collectLocked(""), true
	}
	update.Revision = t.mirror.revision
	for key := range keys {
		update.Entries = append(update.Entries, t.mirror.lookUpLocked(key))
	}
	return update, false
}
