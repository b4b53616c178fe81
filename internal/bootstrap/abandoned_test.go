package bootstrap

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// drillRevision is in a lineage above that of the cluster's later changes.
const drillRevision = 1 << 40

func mergeAbandonedJSON(t *testing.T, key, current, abandoned string) string {
	newEntry := func(value string) control.Entry {
		return control.Entry{Key: key, Value: []byte(`{"version":1,"value":` + value + `}`), Revision: 20}
	}
	merged, err := MergeAbandonedEntry(newEntry(current), newEntry(abandoned), true)
	require.NoError(t, err)
	return string(merged)
}

func TestAbandonedRestoreChangesNoRoleAndNoCameraGroup(t *testing.T) {
	user := mergeAbandonedJSON(t, "auth/users/bob", `{"role":"viewer","role_revision":10}`, `{"role":"administrator","role_revision":99,"disabled":true}`)
	assert.Contains(t, user, `"role":"viewer"`)
	assert.Contains(t, user, `"disabled":true`)
	camera := mergeAbandonedJSON(t, "fleet/cameras/1", `{"id":1,"group":"investigations"}`, `{"id":1,"group":"roads","former_groups":{"investigations":"2027-01-01T00:00:00Z"}}`)
	assert.Contains(t, camera, `"group":"investigations"`)
	assert.Contains(t, camera, `"former_groups":{"roads":`)
}

func TestAbandonedRestoreRevokesStreamKeysAndReplacesNone(t *testing.T) {
	newEntry := func(revision control.Revision, edits ...record.Edit) control.Entry {
		r := record.New(1, wire.PublicKey{1})
		r.Revision, r.Epoch = revision, media.Epoch(revision>>30)
		for _, edit := range edits {
			_, err := edit(r)
			require.NoError(t, err)
		}
		return control.Entry{Key: record.FormatKey(1), Value: record.NewSwapOp(r).Value, Revision: revision + 1}
	}
	rotate, revoke := record.RotateKey(20, wire.PublicKey{2}), record.Revoke(30)
	for name, test := range map[string]struct {
		current, abandoned control.Entry
		isRevoked          bool
	}{
		"rotated in the drill":                  {newEntry(10), newEntry(drillRevision, rotate), false},
		"rotated in the drill and revoked here": {newEntry(10, revoke), newEntry(drillRevision, rotate), true},
		"revoked and rotated in the drill":      {newEntry(10), newEntry(drillRevision, record.Revoke(15), rotate), true},
		"revoked in the drill":                  {newEntry(10), newEntry(drillRevision, revoke), true},
	} {
		value, err := MergeAbandonedEntry(test.current, test.abandoned, true)
		require.NoError(t, err, name)
		merged, err := record.Decode(control.Entry{Key: test.current.Key, Value: value, Revision: 12})
		require.NoError(t, err, name)
		assert.Equal(t, wire.PublicKey{1}, merged.PublicKey, name)
		assert.Equal(t, test.isRevoked, merged.Revoked, name)
		assert.Less(t, merged.KeyRevision, control.Revision(drillRevision), name)
		assert.Greater(t, merged.Epoch, media.Epoch(drillRevision>>30), name)
	}
}
