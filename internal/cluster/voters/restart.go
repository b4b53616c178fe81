package voters

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// Restart says which stored members resume in a cluster that has no leader.
type Restart struct {
	// Resumed holds the names of the members that resume, in Term.
	Resumed []string
	Term    uint64
	// Missing holds the nodes that have not answered, if the restart needs more answers.
	Missing []control.NodeID
	// Survivor is the log of one of two voters, if the other's member no longer exists. It becomes the only voter.
	Survivor Log
}

// PlanRestart applies the restart rule to the statuses of the nodes that answer. Every leader that its result
// allows has all committed entries, even if one disk is rolled back or empty. journal/voter-rollback.md has the
// counterexample for each condition.
func PlanRestart(nodes []control.NodeInfo, statuses map[control.NodeID]Status) Restart {
	a := collectAnswers(nodes, statuses)
	// Only the logs of the other voters in the node table can show that a log with one voter is a fork.
	if a.newest.isSoleVoter() && a.silentVoters != nil {
		return Restart{Missing: a.silentVoters}
	}
	// A leader commits entries in the former configuration until it has applied a change. It then writes the node table.
	for _, configuration := range append(slices.Clone(a.newest.Configurations), getPublishedConfiguration(nodes)) {
		bound, missing := a.boundCommits(configuration)
		if missing != nil {
			return Restart{Missing: missing}
		}
		a.commitBound = MaxPosition(a.commitBound, bound)
	}
	if a.isIncomplete(a.newest) {
		return Restart{Missing: a.silent}
	}
	if survivor := a.getNewestOfVoters(); len(a.silent) == 0 && a.hasLostPartner(survivor.MemberName, statuses) {
		return Restart{Survivor: survivor, Term: a.maxTerm + 1}
	}
	// No more members resume than an election needs, so that it needs the vote of the newest log.
	restart, active := Restart{Term: a.maxTerm + 1}, a.running
	for _, log := range a.stored {
		hasAppliedRemoval := log.Committed.Compare(a.candidate.Committed) > 0 && !log.countsVoteOf(log)
		if !canElect(active) && !hasAppliedRemoval && a.candidate.countsVoteOf(log) && a.canVoteSafely(log, active) {
			restart.Resumed, active = append(restart.Resumed, log.MemberName), append(active, log)
		}
	}
	if !canElect(active) {
		return Restart{Missing: a.silent}
	}
	return restart
}

// getPublishedConfiguration returns the voters of the node table. Their names identify only the nodes.
func getPublishedConfiguration(nodes []control.NodeInfo) (configuration Configuration) {
	for _, node := range nodes {
		if node.Voter {
			configuration.Voters = append(configuration.Voters, FormatMemberName(node.ID, ""))
		}
	}
	return configuration
}

// answers holds the logs that the nodes have reported.
type answers struct {
	// logs holds the zero Log for a node with no member.
	logs map[control.NodeID]Log
	// stored is sorted from the newest log to the oldest.
	running, stored []Log
	// silentVoters holds the nodes in silent that are voters in the node table.
	silent, silentVoters []control.NodeID
	// candidate is the newest log whose member can campaign.
	newest, candidate Log
	maxTerm           uint64
	// A log that reaches commitBound has every committed entry.
	commitBound LogPosition
}

func collectAnswers(nodes []control.NodeInfo, statuses map[control.NodeID]Status) answers {
	a := answers{logs: map[control.NodeID]Log{}}
	for id, status := range statuses {
		for _, empty := range status.EmptyNodes {
			if _, answered := statuses[empty]; !answered {
				a.logs[empty] = Log{}
			}
		}
		log, known := status.getLog()
		switch {
		case !known:
		case status.State == MemberRunning:
			a.logs[id], a.running = log, append(a.running, log)
		case isFork(log, nodes, statuses):
			a.logs[id] = Log{}
			continue
		case isRemoved(log, statuses):
			a.logs[id] = log
		default:
			a.logs[id], a.stored = log, append(a.stored, log)
		}
		a.maxTerm, a.commitBound = max(a.maxTerm, log.Term), MaxPosition(a.commitBound, status.Committed, log.Committed)
		a.newest = slices.MinFunc([]Log{a.newest, log}, compareNewestFirst)
	}
	for _, log := range slices.Concat(a.running, a.stored) {
		if log.countsVoteOf(log) {
			a.candidate = slices.MinFunc([]Log{log, a.candidate}, compareNewestFirst)
		}
	}
	slices.SortFunc(a.stored, compareNewestFirst)
	for _, node := range nodes {
		if _, answered := a.logs[node.ID]; !answered {
			a.silent = append(a.silent, node.ID)
			if node.Voter {
				a.silentVoters = append(a.silentVoters, node.ID)
			}
		}
	}
	return a
}

func compareNewestFirst(a, b Log) int {
	return cmp.Or(b.LastEntry.Compare(a.LastEntry), b.Committed.Compare(a.Committed), cmp.Compare(a.MemberName, b.MemberName))
}

// boundCommits returns a position at or after every entry that configuration has committed. That needs two answers
// from each majority, since one may come from a rolled-back disk. Without them it returns the silent voters.
func (a answers) boundCommits(configuration Configuration) (bound LogPosition, missing []control.NodeID) {
	var logs []Log
	for _, name := range configuration.Voters {
		node := Member{Name: name}.Node()
		if log, answered := a.logs[node]; answered {
			logs = append(logs, log)
		} else {
			missing = append(missing, node)
		}
	}
	intactHolderCount := configuration.getQuorumSize() - len(missing) - 1
	if intactHolderCount < 1 {
		return LogPosition{}, missing
	}
	slices.SortFunc(logs, compareNewestFirst)
	return logs[intactHolderCount-1].LastEntry, nil
}

// getNewestOfVoters returns the newest log. If that is a learner's or a removed member's, and a voter has the same entries, it
// has that voter's name.
func (a answers) getNewestOfVoters() Log {
	newest := a.newest
	if !newest.countsVoteOf(newest) && a.candidate.LastEntry == newest.LastEntry {
		newest.MemberName = a.candidate.MemberName
	}
	return newest
}

// hasLostPartner reports whether survivorName, which has the newest log, is one of two voters, and the other's node has answered
// without that member. No election can then succeed, and no commit has happened or can happen without the newest log.
func (a answers) hasLostPartner(survivorName string, statuses map[control.NodeID]Status) bool {
	names := a.newest.getCommittedConfiguration().Voters
	isLost := func(name string) bool {
		node := Member{Name: name}.Node()
		return a.logs[node].MemberName != name && statuses[node].Log.MemberName != name && statuses[node].MemberName != name
	}
	// The commit index is not synced, so a removal that the removed node has obeyed may still be pending in the log.
	if len(a.newest.Configurations) == 2 && len(names) > minVoterCount {
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return !slices.Contains(a.newest.Configurations[1].Voters, name) && isLost(name) &&
				statuses[Member{Name: name}.Node()].Committed.Compare(a.newest.Committed) > 0
		})
	}
	lacksNewest := func(c Configuration) bool { return !slices.Contains(c.Voters, survivorName) }
	return len(names) == minVoterCount && slices.ContainsFunc(names, isLost) && !slices.ContainsFunc(a.newest.Configurations, lacksNewest)
}

// isIncomplete reports whether log may lack a committed entry.
func (a answers) isIncomplete(log Log) bool { return log.LastEntry.Compare(a.commitBound) < 0 }

// canVoteSafely reports whether log and active contain no majority of incomplete logs. Members count votes in their
// own configurations, which may be older and smaller than the newest.
func (a answers) canVoteSafely(log Log, active []Log) bool {
	if !a.isIncomplete(log) {
		return true
	}
	// A silent node may be a candidate in a configuration between those of log and those of the newest log.
	if len(a.silent) > 0 && !log.hasConfiguration(a.newest.getCommittedConfiguration()) {
		return false
	}
	incomplete := slices.DeleteFunc(append(slices.Clone(active), log), func(l Log) bool { return !a.isIncomplete(l) })
	for _, candidate := range incomplete {
		for _, configuration := range candidate.Configurations {
			// Only a leader that has committed a change can make it take effect on an incomplete log.
			if candidate.isPending(configuration) && (len(a.silent) == 0 || a.newest.isPending(configuration)) {
				continue
			}
			voteCount := countVotes(candidate, configuration, incomplete)
			for _, name := range configuration.Voters {
				// boundCommits has allowed for the silent voters of the newest log's configurations.
				if !a.newest.hasConfiguration(configuration) && slices.Contains(a.silent, Member{Name: name}.Node()) {
					voteCount++
				}
			}
			if countVotes(candidate, configuration, []Log{log}) > 0 && voteCount >= configuration.getQuorumSize() {
				return false
			}
		}
	}
	return true
}

// canElect reports whether one of active can win an election with the votes of the others.
func canElect(active []Log) bool {
	return slices.ContainsFunc(active, func(candidate Log) bool {
		configuration := candidate.getCommittedConfiguration()
		return candidate.countsVoteOf(candidate) && countVotes(candidate, configuration, active) >= configuration.getQuorumSize()
	})
}

// countVotes returns the number of members in logs that would vote for candidate and are voters in configuration.
func countVotes(candidate Log, configuration Configuration, logs []Log) (count int) {
	for _, log := range logs {
		if slices.Contains(configuration.Voters, log.MemberName) && log.LastEntry.Compare(candidate.LastEntry) <= 0 {
			count++
		}
	}
	return count
}
