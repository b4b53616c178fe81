package repair

// presence says how a node took part in the last round.
type presence uint8

const (
	// absent is a node that has not answered for the repair delay, or that is out of service and did not answer.
	absent presence = iota
	// expectedBack is a serving node that has not answered for less than the repair delay. Its copies are not replaced yet.
	expectedBack
	// incomplete is a node that answered, and has a disk whose frames it could not list.
	incomplete
	// complete is a node that listed all of its frames.
	complete
)

// accounting says what is known about the frames that a node has not listed. Each value implies the one before it.
type accounting uint8

const (
	unaccounted accounting = iota
	// accounted is a node of which no such frame lacks copies.
	accounted
	// released is a node that stays accounted in its absence, because it was evacuated and takes no cameras.
	released
)

// nodePhase is the state of one node in the comparison. Only its two methods change it.
type nodePhase struct {
	presence   presence
	accounting accounting
}

// observation is what one round has seen of a node.
type observation struct {
	isServing, hasAnswered bool
	// isWithinDelay is set if it last answered less than the repair delay ago.
	isWithinDelay bool
	// isKnownReleased is set if this process has never reached it, and a catalog lists it as released.
	isKnownReleased bool
	// hasFault is set if a disk is unreadable, hasSameDisks if those are the disks of the previous round, and isFaultRepaired if their
	// footage has two copies elsewhere.
	hasFault, hasSameDisks, isFaultRepaired bool
}

// applyObservation returns the phase at the start of a round's comparison.
func (p nodePhase) applyObservation(o observation) nodePhase {
	kept := accounted
	if !o.isServing && (p.accounting == released || o.isKnownReleased) {
		kept = released
	}
	switch {
	case o.hasAnswered && !o.hasFault:
		return nodePhase{complete, kept}
	// A disk gains no frame while it is unreadable.
	case o.hasAnswered && (o.isFaultRepaired || o.hasSameDisks && p.presence == incomplete && p.accounting >= accounted):
		return nodePhase{incomplete, kept}
	case o.hasAnswered:
		return nodePhase{incomplete, unaccounted}
	case kept == released:
		return nodePhase{absent, released}
	case o.isServing && o.isWithinDelay:
		return nodePhase{expectedBack, unaccounted}
	}
	return nodePhase{absent, unaccounted}
}

// applyComparison returns the phase after a comparison has found whether all that the node holds has enough copies elsewhere.
func (p nodePhase) applyComparison(isServing, isReplaced bool) nodePhase {
	switch {
	case isReplaced && !isServing:
		p.accounting = released
	case isReplaced:
		p.accounting = accounted
	case p.isPresent():
		p.accounting = min(p.accounting, accounted)
	}
	return p
}

func (p nodePhase) isPresent() bool      { return p.presence >= incomplete }
func (p nodePhase) isExpectedBack() bool { return p.presence == expectedBack }
func (p nodePhase) isAccountedFor() bool { return p.accounting >= accounted }
func (p nodePhase) isReleased() bool     { return p.accounting == released }

// isSilent reports whether the node may hold frames that it did not list in the last round.
func (p nodePhase) isSilent() bool { return p.presence != complete }
