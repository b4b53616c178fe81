package record

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// Subclusters says where a camera is served and where its footage is. The zero value, which the records of earlier
// releases have, means subcluster 0 for both.
type Subclusters struct {
	// Subcluster has all members. An unassigned camera keeps it. It has no meaning while IsUnplaced is set.
	Subcluster control.SubclusterID `json:"subcluster,omitempty"`
	// IsUnplaced is set until the camera has its first members.
	IsUnplaced bool `json:"unplaced,omitempty"`
	// FormerSubclusters lists, in rising order, the other subclusters that may have footage. It is replaced, never modified.
	FormerSubclusters []control.SubclusterID `json:"former_subclusters,omitempty"`
	// HasUnknownFootage is set from a restore or rollback until CompleteFootageSubclusters. Any subcluster may have
	// footage meanwhile.
	HasUnknownFootage bool `json:"unknown_footage,omitempty"`
}

// ListFootageSubclusters returns, in rising order, the subclusters that may have the camera's footage. The commit that
// names members also lists its subcluster, so the list precedes the first write. It is complete unless HasUnknownFootage is set.
func (s Subclusters) ListFootageSubclusters() []control.SubclusterID {
	listed := slices.Clone(s.FormerSubclusters)
	if !s.IsUnplaced {
		listed = append(listed, s.Subcluster)
		slices.Sort(listed)
	}
	return listed
}

// MoveToSubcluster makes subcluster the current one, and keeps the previous one in the list.
func (s *Subclusters) MoveToSubcluster(subcluster control.SubclusterID) {
	listed := s.ListFootageSubclusters()
	s.Subcluster, s.IsUnplaced = subcluster, false
	s.addFootageSubclusters(listed)
}

// addFootageSubclusters leaves FormerSubclusters nil if it is empty, so that equal states compare equal.
func (s *Subclusters) addFootageSubclusters(added []control.SubclusterID) {
	var former []control.SubclusterID
	for _, subcluster := range slices.Concat(s.FormerSubclusters, added) {
		if s.IsUnplaced || subcluster != s.Subcluster {
			former = append(former, subcluster)
		}
	}
	slices.Sort(former)
	s.FormerSubclusters = slices.Compact(former)
}

// AddFootageSubclusters returns the Edit that lists subclusters, for footage that is about to be copied there. It keeps the epoch.
func AddFootageSubclusters(subclusters []control.SubclusterID) Edit {
	return func(r *Record) (bool, error) {
		previousCount := len(r.FormerSubclusters)
		r.addFootageSubclusters(subclusters)
		return len(r.FormerSubclusters) > previousCount, nil
	}
}

// CompleteFootageSubclusters returns the Edit that lists the subclusters in which the inventories of all nodes show
// footage, and clears HasUnknownFootage. It keeps the epoch.
func CompleteFootageSubclusters(subclusters []control.SubclusterID) Edit {
	return func(r *Record) (bool, error) {
		wasUnknown := r.HasUnknownFootage
		r.HasUnknownFootage = false
		isChanged, err := AddFootageSubclusters(subclusters)(r)
		return isChanged || wasUnknown, err
	}
}
