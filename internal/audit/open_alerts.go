package audit

import (
	"sync"
)

// openAlertCache lets all subscribers share one read of the open alerts.
type openAlertCache struct {
	// Lock order: loadMutex, the database's mutexes, mutex.
	loadMutex sync.Mutex
	alerts    []*Event
	// loadedAt is the value of changed for which alerts was read.
	loadedAt chan struct{}

	mutex   sync.Mutex
	changed chan struct{}
}

func (c *openAlertCache) invalidate() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *openAlertCache) getChanged() chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.changed
}

// getOpenAlerts returns the events that raised the unacknowledged alerts in this node's copy, ordered by camera, and a
// channel that is closed when they may have changed. The caller must not modify them.
func (d *database) getOpenAlerts() ([]*Event, <-chan struct{}, error) {
	cache := &d.openAlerts
	cache.loadMutex.Lock()
	defer cache.loadMutex.Unlock()
	changed := cache.getChanged()
	if cache.loadedAt != changed {
		alerts, err := d.readOpenAlerts()
		if err != nil {
			return nil, changed, err
		}
		cache.alerts, cache.loadedAt = alerts, changed
	}
	return cache.alerts, changed, nil
}

func (d *database) readOpenAlerts() (alerts []*Event, err error) {
	markers, err := d.readMarkers([]byte{keyOpenAlert}, []byte{keyOpenAlert + 1})
	for _, marker := range markers {
		alerts = append(alerts, &marker.Added)
	}
	return alerts, err
}
