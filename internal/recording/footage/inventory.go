package footage

import (
	"iter"
	"maps"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// IntersectSpans returns the frames of a that are also in b.
func IntersectSpans(a, b store.SpanSet) store.SpanSet {
	return slices.Clone(a).Remove(slices.Clone(a).Remove(b...)...)
}

// IntersectInventories is IntersectSpans for each camera.
func IntersectInventories(a, b store.Inventory) store.Inventory {
	shared := store.Inventory{}
	for camera, spans := range a {
		if spans = IntersectSpans(spans, b[camera]); len(spans) > 0 {
			shared[camera] = spans
		}
	}
	return shared
}

// SubtractInventory returns the frames of a that are not in b.
func SubtractInventory(a, b store.Inventory) store.Inventory {
	rest := store.Inventory{}
	for camera, spans := range a {
		if spans = slices.Clone(spans).Remove(b[camera]...); len(spans) > 0 {
			rest[camera] = spans
		}
	}
	return rest
}

// ReplaceEntries returns table with the entries that changes has for cameras, and none for the rest of cameras. It modifies neither
// argument, and returns table itself if none of cameras is in either.
func ReplaceEntries[Table ~map[media.CameraID]Value, Value any](table Table, cameras []media.CameraID, changes Table) Table {
	isCloned := false
	for _, camera := range cameras {
		value, isListed := changes[camera]
		if _, wasListed := table[camera]; !isListed && !wasListed {
			continue
		}
		if !isCloned {
			if table, isCloned = maps.Clone(table), true; table == nil {
				table = Table{}
			}
		}
		if isListed {
			table[camera] = value
		} else {
			delete(table, camera)
		}
	}
	return table
}

// MergeInventories returns the union of inventories.
func MergeInventories(inventories ...store.Inventory) store.Inventory {
	merged := store.Inventory{}
	for _, inventory := range inventories {
		for camera, spans := range inventory {
			merged[camera] = merged[camera].Add(spans...)
		}
	}
	return merged
}

// CameraSet is a set of cameras.
type CameraSet map[media.CameraID]struct{}

// AddAll adds cameras to s.
func (s CameraSet) AddAll(cameras iter.Seq[media.CameraID]) {
	for camera := range cameras {
		s[camera] = struct{}{}
	}
}
