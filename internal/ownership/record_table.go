package ownership

import (
	"sync/atomic"

	"example.com/fieldcam/internal/media"
)

const recordPageLength = 1 << 16

type recordPage [recordPageLength]atomic.Pointer[Record]

// recordTable is an array of records indexed by camera ID, in pages that are allocated on first use.
// It is read for every packet, where a sync.Map took 4% of a node's CPU. Writes must be serialized.
type recordTable struct {
	pages [(1 << 32) / recordPageLength]atomic.Pointer[recordPage]
}

func (t *recordTable) loadRecord(camera media.CameraID) *Record {
	if page := t.pages[camera/recordPageLength].Load(); page != nil {
		return page[camera%recordPageLength].Load()
	}
	return nil
}

func (t *recordTable) storeRecord(camera media.CameraID, stored *Record) {
	slot := &t.pages[camera/recordPageLength]
	if slot.Load() == nil {
		slot.Store(new(recordPage))
	}
	slot.Load()[camera%recordPageLength].Store(stored)
}
