package archive

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// Generation names the prefix under which a cluster writes until it is restored. The high half is the Unix time of
// its creation, and the low half is random.
type Generation uint64

// ObjectID names an object. No ID is used twice.
type ObjectID struct {
	_          struct{} `cbor:",toarray"`
	Generation Generation
	Camera     media.CameraID
	// End is after every capture time in the object.
	End    media.Timestamp
	Random uint64
}

// Object is an entry of a manifest and of the index.
type Object struct {
	ID ObjectID `cbor:"10,keyasint"`
	// Size is that of the encrypted file.
	Size int64 `cbor:"11,keyasint"`
	store.PackSummary
	// Manifests are those that have an entry with ID. Only the index sets it.
	Manifests []manifestID `cbor:"12,keyasint,omitempty"`
}

func (o *Object) listAllSpans() []store.Span { return slices.Concat(o.Spans, o.Lost) }

// computeTimes returns a range that contains all capture times in o.
func (o *Object) computeTimes() media.TimeRange {
	times := media.TimeRange{Start: o.ID.End - 1, End: o.ID.End}
	for _, span := range o.listAllSpans() {
		times.Start = min(times.Start, span.Time.Start)
	}
	return times
}

// addEstimates returns expiry with the estimates of o.
func (o *Object) addEstimates(expiry store.Expiry) store.Expiry {
	expiry.Estimates = slices.Concat(o.Estimates, expiry.Estimates)
	return expiry
}

// isExpired reports whether all of o is to be deleted.
func (o *Object) isExpired(expiry store.Expiry) bool {
	return o.ID.End <= expiry.Before && len(slices.DeleteFunc(o.listAllSpans(), o.addEstimates(expiry).Covers)) == 0
}

func (a *Archive) formatMarkerKey(g Generation) string {
	return fmt.Sprintf("%s%016x.generation", a.root, g)
}

func (a *Archive) formatSupersededKey(g Generation) string {
	return fmt.Sprintf("%s%016x.superseded", a.root, g)
}

func (a *Archive) formatPrefix(g Generation, kind string) string {
	return fmt.Sprintf("%s%016x/%s/", a.root, g, kind)
}

// formatAbsentKey returns a key that no object has.
func (a *Archive) formatAbsentKey(g Generation) string { return a.formatPrefix(g, "objects") + "probe" }

func (a *Archive) formatManifestKey(g Generation, number uint64) string {
	return fmt.Sprintf("%s%012d", a.formatPrefix(g, "manifests"), number)
}

func (a *Archive) formatCameraPrefix(g Generation, camera media.CameraID) string {
	return fmt.Sprintf("%s%d/", a.formatPrefix(g, "objects"), camera)
}

func (a *Archive) formatObjectKey(id ObjectID) string {
	return fmt.Sprintf("%s%s/%016x-%016x", a.formatCameraPrefix(id.Generation, id.Camera), id.End.Time().Format(time.DateOnly), uint64(id.End), id.Random)
}

func (a *Archive) parseObjectKey(key string) (id ObjectID, isValid bool) {
	var day string
	var end uint64
	fields := strings.ReplaceAll(strings.TrimPrefix(key, a.root), "/", " ")
	_, err := fmt.Sscanf(fields, "%x objects %d %s %x-%x", &id.Generation, &id.Camera, &day, &end, &id.Random)
	id.End = media.Timestamp(end)
	return id, err == nil && key == a.formatObjectKey(id)
}
