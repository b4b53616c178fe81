package audit

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
)

// claimLifetime exceeds the time that a request needs to store its marker, which then takes the place of the claim.
const claimLifetime = 10 * time.Second

// maxArbiterCount leaves two callers a common arbiter if each misses one.
const maxArbiterCount = 3

type markerClaim struct {
	Name   string          `json:"name"`
	Marker MarkerReference `json:"marker"`
}

var claimMethod = rpc.Method[markerClaim, MarkerReference]{Path: "/audit/v1/claim", MaxRequestBytes: 1 << 10, UsesJSON: true}

type storedClaim struct {
	marker    MarkerReference
	expiresAt time.Time
}

// claimSet holds the recent claims that this node has decided. The zero value is empty.
type claimSet struct {
	mutex  sync.Mutex
	byName map[string]storedClaim
}

func (s *claimSet) addClaim(_ context.Context, claim markerClaim) (first MarkerReference, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(s.byName, func(_ string, stored storedClaim) bool { return now.After(stored.expiresAt) })
	if stored, exists := s.byName[claim.Name]; exists {
		return stored.marker, nil
	}
	if s.byName == nil {
		s.byName = map[string]storedClaim{}
	}
	s.byName[claim.Name] = storedClaim{claim.Marker, now.Add(claimLifetime)}
	return claim.Marker, nil
}

// ClaimMarker returns the marker of the first recent claim of name. It needs no quorum: it asks the reachable index nodes in
// order, and in place of absent ones the nodes of the subcluster with the lowest IDs, each for at most timeout, and passes
// each answer on. Callers agree if one of those nodes answers them all.
func (l *Log) ClaimMarker(ctx context.Context, name string, marker MarkerReference, timeout time.Duration) MarkerReference {
	claim, self, indexNodes := markerClaim{name, marker}, l.config.Index.Self(), l.config.Index.ListIndexNodes()
	getRank := func(node mesh.NodeID) int {
		if slices.Contains(indexNodes, node) {
			return int(node) - math.MaxUint16
		}
		return int(node)
	}
	arbiters := append(l.config.Index.ListPossibleHolders(), self)
	slices.SortFunc(arbiters, func(a, b mesh.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, arbiter := range arbiters[:min(len(arbiters), maxArbiterCount)] {
		if arbiter == self {
			claim.Marker, _ = l.claims.addClaim(ctx, claim)
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		if first, err := claimMethod.Send(ctx, rpc.BindNode(l.config.Index.GetMesh().SendRequest, arbiter), claim); err == nil {
			claim.Marker = first
		}
		cancel()
	}
	return claim.Marker
}
