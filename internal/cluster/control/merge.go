package control

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
)

// Tracking selects the writes of a Schema that commit a change marker: a key with a random name, which is never deleted. Another
// history has changed a row if it has a marker that this one lacks, whatever the clocks and revisions say.
type Tracking uint8

// The zero Tracking adds no markers.
const (
	TrackDeletions Tracking = iota + 1
	TrackWrites
)

// ChangeMarkerPrefix precedes the tracked key, a slash and the marker's name.
const ChangeMarkerPrefix = "restore/changes/"

// NewChangeMarkerOp returns the write of a marker of key. name has no slash.
func NewChangeMarkerOp(key, name string) Op { return Put(ChangeMarkerPrefix+key+"/"+name, []byte{1}) }

// AddChangeMarkers returns ops together with a new marker for each tracked one.
func AddChangeMarkers(ops []Op) []Op {
	ops = slices.Clip(ops)
	for _, op := range ops {
		if op.IsTracked {
			ops = append(ops, NewChangeMarkerOp(op.Key, rand.Text()[:16]))
		}
	}
	return ops
}

// MergeContext is what a merge knows about one key besides its two values.
type MergeContext struct {
	// IsChanged is set if the other history has tracked writes of the key that this one has neither made nor merged.
	IsChanged bool
	// WasDeleted is set if this history has deleted the key.
	WasDeleted bool
	// IsEarlier is set if the other history has an earlier lineage, and IsQuarantined if it was never promoted.
	IsEarlier, IsQuarantined bool
	// IsPolicy is set if the rows are from the archive, which has only holds, retention rules and cameras.
	IsPolicy bool
}

// MergeFunc returns the value of a key once it has the facts of another history, or nil for no row. Either entry may not exist.
// unapplied describes, in whole sentences, the other changes. The result must not depend on the order of merges.
type MergeFunc func(current, other Entry, context MergeContext) (value []byte, unapplied []string, err error)

// Merge holds the decoded arguments and the results of a MergeFunc.
type Merge[T any] struct {
	MergeContext
	Name string
	// Current and Other are private copies, or nil for an absent row. Current is also the result.
	Current, Other *T
	unapplied      []string
}

// ListUnapplied reports a change of the other history to the administrator.
func (m *Merge[T]) ListUnapplied(format string, arguments ...any) {
	m.unapplied = append(m.unapplied, fmt.Sprintf(format, arguments...))
}

// NewMergeFunc returns the MergeFunc that applies merge to the rows of s.
func (s Schema[T]) NewMergeFunc(merge func(*Merge[T])) MergeFunc {
	return func(current, other Entry, context MergeContext) ([]byte, []string, error) {
		currentRow, currentErr := s.DecodeEntry(current)
		otherRow, err := s.DecodeEntry(other)
		if err := cmp.Or(currentErr, err); err != nil {
			return nil, nil, err
		}
		m, codec := Merge[T]{MergeContext: context, Name: currentRow.Name}, Codec[T]{Version: s.Version}
		var unchanged []byte
		if current.Exists() {
			m.Current, unchanged = &currentRow.Value, codec.Encode(currentRow.Value)
		}
		if other.Exists() {
			m.Other = &otherRow.Value
		}
		if merge(&m); m.Current == nil {
			return nil, m.unapplied, nil
		} else if value := codec.Encode(*m.Current); !bytes.Equal(value, unchanged) {
			return value, m.unapplied, nil
		}
		return current.Value, m.unapplied, nil // An earlier release may have encoded it differently.
	}
}

// MergeUnion is the MergeFunc of rows that never change.
func MergeUnion(current, other Entry, _ MergeContext) ([]byte, []string, error) {
	if current.Exists() {
		return current.Value, nil, nil
	}
	return other.Value, nil, nil
}

// ListDifferences returns the MergeFunc of settings that stay as they are. description has a %q for the name of the row.
func ListDifferences(prefix, description string) MergeFunc {
	return func(current, other Entry, context MergeContext) (_ []byte, unapplied []string, _ error) {
		if context.IsEarlier && !bytes.Equal(current.Value, other.Value) {
			unapplied = append(unapplied, fmt.Sprintf(description+" was different.", current.Key[len(prefix):]))
		}
		return current.Value, unapplied, nil
	}
}

// MergeGrants returns the MergeFunc of tracked rows that give access. It deletes one that the other history has deleted or changed,
// and adds none. description has a %q for the name of the row.
func MergeGrants(prefix, description string) MergeFunc {
	return func(current, other Entry, context MergeContext) (_ []byte, unapplied []string, _ error) {
		switch name := current.Key[len(prefix):]; {
		case !context.IsChanged || bytes.Equal(current.Value, other.Value) || context.IsQuarantined && other.Exists():
			return current.Value, nil, nil
		case other.Exists() && current.Exists():
			unapplied = append(unapplied, fmt.Sprintf(description+" was changed, and is now removed.", name))
		case other.Exists():
			unapplied = append(unapplied, fmt.Sprintf(description+" was added.", name))
		}
		return nil, unapplied, nil
	}
}
