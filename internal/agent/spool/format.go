package spool

// An agent takes a remote upgrade only if it can read the spool that the new release writes, because it may have to take that
// spool back. A new format therefore needs two releases: one that reads it, and a later one that writes it.
const (
	WrittenFormat        = formatVersion
	NewestReadableFormat = formatVersion
)
