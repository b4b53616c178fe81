package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

const (
	// MaxCameraCount is the largest number of registered cameras.
	MaxCameraCount = 500_000
	// MaxImportCount is the most cameras in one file or request.
	MaxImportCount = 200_000

	// camerasPerCommit makes an import of this size atomic, in a commit of under 4 MiB.
	camerasPerCommit     = 5000
	maxReportedRowErrors = 1000
	// minReservingCount is the number of changes from which an import reserves the allocator.
	minReservingCount = 100
)

// Scope is the set of groups in which the caller may change cameras.
type Scope interface{ CoversGroup(group string) bool }

// Entry is one requested camera.
type Entry struct {
	// Row is the position in the request or spreadsheet, from 1.
	Row  int
	Name string
	// An empty Group keeps the group of a registered camera, and is DefaultGroup for a new one.
	Group string
	// An empty ExternalID keeps that of a registered camera.
	ExternalID string
	// Problem is set if the row could not be read.
	Problem string
}

// ImportOptions control Import.
type ImportOptions struct {
	Scope Scope
	// UpdateExisting accepts names that are registered, so that an import can be repeated.
	UpdateExisting bool
	DryRun         bool
	// ExpectedDigest, if set, must equal ComputeDigest of the changes, as it did in a dry run.
	ExpectedDigest string
}

// Change is one camera that is added, moved to another group, or given an external ID.
type Change struct {
	Camera
	// OldGroup is empty for an added camera.
	OldGroup      string
	OldExternalID string
	// StreamKey is set for an added camera, except in a dry run.
	StreamKey string
}

// Import validates all entries and then applies them. It returns the changes in entry order. If a
// commit fails, it returns the error together with the changes of the earlier commits.
func (r *Registry) Import(ctx context.Context, entries []Entry, options ImportOptions) ([]Change, error) {
	var changes []Change
	appliedCount := 0
	runTransaction := r.runTransaction
	if len(entries) >= minReservingCount {
		runTransaction = r.repeatTransaction
	}
	err := runTransaction(ctx, func(t *transaction) (err error) {
		// Another change, such as a caller's link, may be committed between two batches.
		isResumed := appliedCount > 0
		if !isResumed {
			if changes, err = r.planImport(entries, options); err != nil || options.DryRun {
				appliedCount = len(changes)
				return err
			}
			if options.ExpectedDigest != "" && options.ExpectedDigest != ComputeDigest(changes) {
				return apierror.Errorf(apierror.Conflict,
					"the cameras have changed since the preview, so nothing was imported; preview the file again")
			}
		}
		if len(changes) >= minReservingCount {
			if err := t.reserveAllocator(ctx); err != nil {
				return err
			}
		}
		for batch := range slices.Chunk(changes[appliedCount:], camerasPerCommit) {
			if isResumed {
				if err := r.replanBatch(batch, options); err != nil {
					return err
				}
			}
			hasNextBatch := appliedCount+len(batch) < len(changes)
			if err := t.commitBatch(ctx, hasNextBatch, r.buildOps(t, batch)...); err != nil {
				return err
			}
			appliedCount += len(batch)
		}
		return nil
	})
	return changes[:appliedCount], err
}

// replanBatch bases the changes of batch on the current rows. It fails if they would no longer be the same changes.
func (r *Registry) replanBatch(batch []Change, options ImportOptions) error {
	entries := make([]Entry, len(batch))
	for index, change := range batch {
		entries[index] = Entry{Name: change.Name, Group: change.Group, ExternalID: change.ExternalID}
	}
	replanned, err := r.planImport(entries, options)
	if err != nil || ComputeDigest(replanned) != ComputeDigest(batch) {
		return apierror.Errorf(apierror.Conflict, "another administrator changed the cameras during the import")
	}
	copy(batch, replanned)
	return nil
}

// ComputeDigest identifies a list of planned changes.
func ComputeDigest(changes []Change) string {
	digest := sha256.New()
	for _, change := range changes {
		fmt.Fprintf(digest, "%q %q %q %q %q\n", change.Name, change.OldGroup, change.Group, change.OldExternalID, change.ExternalID)
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// buildOps gives each added camera of batch its ID and stream key.
func (r *Registry) buildOps(t *transaction, batch []Change) []control.Op {
	var added []*Change
	for index := range batch {
		if change := &batch[index]; change.OldGroup == "" {
			change.ID, change.CreatedAt, added = t.allocateID(), r.config.Now(), append(added, change)
		}
	}
	// A key takes most of an import's time. Half of the cores leave the others to live video.
	ops := make([]control.Op, len(added), len(added)+len(batch)+1)
	var workers sync.WaitGroup
	workerCount := max(1, runtime.GOMAXPROCS(0)/2)
	for first := range min(workerCount, len(added)) {
		workers.Go(func() {
			for index := first; index < len(added); index += workerCount {
				key := r.NewStreamKey(added[index].ID)
				added[index].StreamKey, ops[index] = key.Encode(), r.config.NewRecordOp(added[index].ID, key.Private.Public())
			}
		})
	}
	workers.Wait()
	for index := range batch {
		ops = append(ops, batch[index].newPutOp())
	}
	return ops
}

func (r *Registry) planImport(entries []Entry, options ImportOptions) ([]Change, error) {
	var (
		changes      []Change
		rowErrors    []apierror.RowError
		invalidCount int
	)
	cameraCount := r.countCameras()
	rowByName, rowByExternalID := make(map[string]int, len(entries)), map[string]int{}
	for _, entry := range entries {
		change, err := r.planEntry(entry, rowByName, options)
		if row, isDuplicate := rowByExternalID[change.ExternalID]; err == nil && isDuplicate {
			err = fmt.Errorf("external_id %q is also in row %d", change.ExternalID, row)
		} else if change.ExternalID != change.OldExternalID {
			rowByExternalID[change.ExternalID] = entry.Row
		}
		if err != nil {
			if invalidCount++; invalidCount <= maxReportedRowErrors {
				rowErrors = append(rowErrors, apierror.RowError{Row: entry.Row, Message: err.Error()})
			}
			continue
		}
		if change.OldGroup == "" {
			cameraCount++
		}
		if change.Group != change.OldGroup || change.ExternalID != change.OldExternalID {
			changes = append(changes, change)
		}
	}
	if invalidCount > 0 {
		message := fmt.Sprintf("invalid rows: %d of %d; nothing was changed", invalidCount, len(entries))
		if invalidCount > len(rowErrors) {
			message += fmt.Sprintf("; only the first %d are listed", len(rowErrors))
		}
		return nil, &apierror.Error{Code: apierror.Invalid, Message: message, Rows: rowErrors}
	}
	if cameraCount > MaxCameraCount {
		return nil, apierror.Errorf(apierror.TooLarge, "the registry would hold %d cameras, more than the limit of %d",
			cameraCount, MaxCameraCount)
	}
	return changes, nil
}

func (r *Registry) planEntry(entry Entry, rowByName map[string]int, options ImportOptions) (Change, error) {
	if entry.Problem != "" {
		return Change{}, errors.New(entry.Problem)
	}
	name, err := parseName("name", entry.Name)
	if err != nil {
		return Change{}, err
	}
	if row, isDuplicate := rowByName[foldName(name)]; isDuplicate {
		return Change{}, fmt.Errorf("name %q is also in row %d", name, row)
	}
	rowByName[foldName(name)] = entry.Row

	change := Change{Camera: Camera{Name: name}}
	if existing := r.FindCamera(name); existing != nil {
		if !options.UpdateExisting || !options.Scope.CoversGroup(existing.Group) {
			return Change{}, fmt.Errorf("name %q is already in use", name)
		}
		change = Change{Camera: *existing, OldGroup: existing.Group, OldExternalID: existing.ExternalID}
	}
	if entry.ExternalID != "" {
		if err := r.setExternalID(&change.Camera, entry.ExternalID, options.Scope); err != nil {
			return Change{}, err
		}
	}
	group, err := parseScopedGroup(cmp.Or(normalizeText(entry.Group), change.OldGroup, DefaultGroup), options.Scope)
	change.moveToGroup(group, r.config.Now())
	return change, err
}

func parseScopedGroup(text string, scope Scope) (string, error) {
	group, err := ParseGroup(text)
	if err == nil && !scope.CoversGroup(group) {
		err = apierror.Errorf(apierror.Forbidden, "group %q is outside your camera groups", group)
	}
	return group, err
}
