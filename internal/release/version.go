package release

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// maxVersionLength is that of the version in an agent's status.
const maxVersionLength = 32

var versionPattern = regexp.MustCompile(`^(0|[1-9]\d{0,5})\.(0|[1-9]\d{0,5})\.(0|[1-9]\d{0,5})(?:\+(\d{14})\.[0-9a-f]{7}(?:\.mod)?)?$`)

// Version is what `fieldcam --version` prints: a release number, and optionally the time and the hash of its commit.
type Version string

// parseFields returns the numbers by which versions sort, or nil if v is malformed.
func (v Version) parseFields() (fields []uint64) {
	match := versionPattern.FindStringSubmatch(string(v))
	if match == nil || len(v) > maxVersionLength {
		return nil
	}
	for _, digits := range match[1:] {
		number, _ := strconv.ParseUint(digits, 10, 64) // An absent commit time is 0.
		fields = append(fields, number)
	}
	return fields
}

// Validate returns an error unless v is well formed, and therefore safe as a file name.
func (v Version) Validate() error {
	if v.parseFields() == nil {
		return fmt.Errorf("version %.64q is not of the form 1.2.3 or 1.2.3+20060102150405.abcdef0, in at most %d characters", string(v), maxVersionLength)
	}
	return nil
}

// Compare orders versions by release number, and then by commit time. A malformed version precedes all others.
func (v Version) Compare(other Version) int {
	return slices.Compare(v.parseFields(), other.parseFields())
}

// IsNewerThan reports whether v follows other in the order of Compare.
func (v Version) IsNewerThan(other Version) bool { return v.Compare(other) > 0 }
