package record

import (
	"sync/atomic"

	"example.com/fieldcam/internal/media"
)

const pageSize = 1 << 12

type page [pageSize]atomic.Pointer[Record]

// Table holds the newest known record of every camera. IDs are issued in sequence, so they index pages of an array. One
// goroutine at a time may call Set, and any number may call Get meanwhile. The zero value is empty.
type Table struct {
	// pages is replaced, never modified.
	pages atomic.Pointer[[]*page]
}

// Get returns nil if camera has no record.
func (t *Table) Get(camera media.CameraID) *Record {
	if p := t.findPage(camera); p != nil {
		return p[camera%pageSize].Load()
	}
	return nil
}

// Set replaces the record of camera. A nil record removes it.
func (t *Table) Set(camera media.CameraID, committed *Record) {
	p := t.findPage(camera)
	if p == nil {
		var previous []*page
		if loaded := t.pages.Load(); loaded != nil {
			previous = *loaded
		}
		pages := make([]*page, max(len(previous), int(camera/pageSize)+1))
		copy(pages, previous)
		p = &page{}
		pages[camera/pageSize] = p
		t.pages.Store(&pages)
	}
	p[camera%pageSize].Store(committed)
}

func (t *Table) findPage(camera media.CameraID) *page {
	if pages := t.pages.Load(); pages != nil && int(camera/pageSize) < len(*pages) {
		return (*pages)[camera/pageSize]
	}
	return nil
}
