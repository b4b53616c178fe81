package peercall

// ComputeRank orders candidates by preferences, of which the first is the most important.
func ComputeRank(preferences ...bool) (rank int) {
	for _, isPreferred := range preferences {
		if rank *= 2; isPreferred {
			rank++
		}
	}
	return rank
}
