package member

import (
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/fieldcam/internal/cluster/control"
)

// The first byte of an etcd key selects one of three key spaces:
//
//	s<key>                  an entry of the control state
//	m<base revision><id>    the marker of a transaction that has been executed
//	h<revision>             the horizon: markers with a lower base revision have been deleted
//
// Revisions are 16 hexadecimal digits, so that they sort by value.
const (
	spaceHorizon = 'h'
	spaceMarker  = 'm'
	spaceState   = 's'
)

func newStateKey(key string) []byte { return append([]byte{spaceState}, key...) }

func newRevisionKey(space byte, revision control.Revision, suffix string) []byte {
	return fmt.Appendf(nil, "%c%016x%s", space, int64(revision), suffix)
}

func (m *Member) convertKeyValue(pair *mvccpb.KeyValue) control.Entry {
	return control.Entry{Key: string(pair.Key[1:]), Value: pair.Value, Revision: m.lineage.toRevision(pair.ModRevision)}
}
