package media

// SeriesSequences holds one sequence of each series, or zero, indexed by Series.
type SeriesSequences [SeriesCount]Sequence

// Advance raises the entry of the series of sequence to sequence, and reports whether it was lower.
func (s *SeriesSequences) Advance(sequence Sequence) bool {
	entry := &s[sequence.Series()]
	isNewer := sequence > *entry
	*entry = max(*entry, sequence)
	return isNewer
}
