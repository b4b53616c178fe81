package member

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
)

// memberSet is etcd's membership. Its keys are hexadecimal member IDs, as in etcd's database.
type memberSet struct {
	members map[string]*membership.Member
	removed map[string]bool
}

func readMemberSet(forEach func(bucket backend.Bucket, visit func(key, value []byte) error) error) (memberSet, error) {
	s := memberSet{members: map[string]*membership.Member{}, removed: map[string]bool{}}
	return s, errors.Join(
		forEach(schema.Members, func(key, value []byte) error {
			s.members[string(key)] = &membership.Member{}
			return json.Unmarshal(value, s.members[string(key)])
		}),
		forEach(schema.MembersRemoved, func(key, _ []byte) error {
			s.removed[string(key)] = true
			return nil
		}))
}

// applyChange applies an encoded raftpb.ConfChange. One that the set already includes has no effect.
func (s memberSet) applyChange(data []byte) error {
	var change raftpb.ConfChange
	pbutil.MustUnmarshalMessage(&change, data) // The log's checksum covers data.
	id := types.ID(change.GetNodeId()).String()
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		delete(s.members, id)
		s.removed[id] = true
	}
	if s.removed[id] || change.GetType() == raftpb.ConfChangeUpdateNode {
		return nil
	}
	var added membership.ConfigChangeContext
	if err := json.Unmarshal(change.Context, &added); err != nil {
		return err
	}
	if existing := s.members[id]; existing != nil && added.IsPromote {
		existing.IsLearner = false
	} else if existing == nil && !added.IsPromote {
		s.members[id] = &added.Member
	}
	return nil
}

func (s memberSet) getConfiguration() voters.Configuration {
	configuration := voters.Configuration{RemovedCount: len(s.removed)}
	for _, member := range s.members {
		if !member.IsLearner {
			configuration.Voters = append(configuration.Voters, member.Name)
		}
	}
	slices.Sort(configuration.Voters)
	return configuration
}

// UpdatePeerAddresses gives the stopped member that c describes the addresses in peers. The log can change an address only
// after an election, which two members that have both moved could not hold.
func UpdatePeerAddresses(c Config, peers map[control.NodeID]voters.Status) (hasMovedPeers bool, _ error) {
	path := datadir.ToBackendFileName(c.Directory)
	stored, err := readStoredMemberSet(path)
	maps.DeleteFunc(stored.members, func(_ string, member *membership.Member) bool {
		address := peers[voters.Member{Name: member.Name}.Node()].Address
		urls := newPeerURLs(address).StringSlice()
		isCurrent := address == "" || member.Name == c.Name || slices.Equal(member.PeerURLs, urls)
		member.PeerURLs = urls
		return isCurrent
	})
	if err != nil || len(stored.members) == 0 {
		return false, err
	}
	database, err := bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true})
	if err != nil {
		return false, err
	}
	err = database.Update(func(transaction *bolt.Tx) (err error) {
		for id, member := range stored.members {
			value, encodeErr := json.Marshal(member)
			err = errors.Join(err, encodeErr, transaction.Bucket(schema.Members.Name()).Put([]byte(id), value))
		}
		return err
	})
	return true, errors.Join(err, database.Close())
}
