package voters

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// LineageShift is the number of bits below the lineage in terms, log indexes and revisions.
const LineageShift = control.LineageShift

// LogPosition identifies an entry of the raft log. The high bits of both fields hold the lineage.
type LogPosition struct{ Term, Index uint64 }

// Compare orders positions as raft orders the logs that end at them.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// MaxPosition returns the newest of positions.
func MaxPosition(positions ...LogPosition) LogPosition {
	return slices.MaxFunc(positions, LogPosition.Compare)
}

// Configuration is a set of voters.
type Configuration struct {
	// Voters holds member names in ascending order.
	Voters []string
	// RemovedCount is the number of members removed so far. It distinguishes two occurrences of the same Voters.
	RemovedCount int
}

func (c Configuration) isEqual(other Configuration) bool {
	return c.RemovedCount == other.RemovedCount && slices.Equal(c.Voters, other.Voters)
}

func (c Configuration) getQuorumSize() int { return len(c.Voters)/2 + 1 }

// Log summarizes the durable raft state of one member.
type Log struct {
	MemberName string
	// Term is the member's current term, with the lineage in its high bits.
	Term      uint64
	LastEntry LogPosition
	// Committed is the last entry that the member knows to be committed.
	Committed LogPosition
	// Configurations holds the configuration at Committed, then the result of each later membership change.
	Configurations []Configuration
}

// getCommittedConfiguration returns the configuration in which the member counts votes.
func (l Log) getCommittedConfiguration() Configuration {
	if len(l.Configurations) == 0 {
		return Configuration{}
	}
	return l.Configurations[0]
}

func (l Log) hasConfiguration(configuration Configuration) bool {
	return slices.ContainsFunc(l.Configurations, configuration.isEqual)
}

func (l Log) isPending(configuration Configuration) bool {
	return l.hasConfiguration(configuration) && !configuration.isEqual(l.getCommittedConfiguration())
}

func (l Log) countsVoteOf(voter Log) bool {
	return slices.Contains(l.getCommittedConfiguration().Voters, voter.MemberName)
}

// isSoleVoter reports whether the member is the only voter in all of its configurations.
func (l Log) isSoleVoter() bool {
	return l.countsVoteOf(l) && !slices.ContainsFunc(l.Configurations, func(c Configuration) bool { return len(c.Voters) > 1 })
}

// IsFirstVoterAlone reports whether the log has never had a second voter.
func (l Log) IsFirstVoterAlone() bool {
	return l.isSoleVoter() && l.getCommittedConfiguration().RemovedCount == 0
}
