package webhook

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
)

func TestRestoreKeepsTheLatestSecretAndNoOtherChange(t *testing.T) {
	buildEntry := func(modify func(*endpoint)) control.Entry {
		row := endpoint{NewWebhook: client.NewWebhook{Name: "cad", URL: "https://a.example"}, ID: 1, Salt: "first"}
		modify(&row)
		op := schema.PutOp(row.Name, row)
		return control.Entry{Key: op.Key, Value: op.Value, Revision: 1}
	}
	var (
		original  = buildEntry(func(*endpoint) {})
		rotated   = buildEntry(func(e *endpoint) { e.Salt, e.PreviousSalt, e.RotatedAt = "second", "first", 10 })
		moved     = buildEntry(func(e *endpoint) { e.URL = "https://b.example" })
		recreated = buildEntry(func(e *endpoint) { e.ID, e.Salt = 3, "other" })
		absent    = control.Entry{Key: original.Key}
	)
	for _, test := range []struct {
		name                     string
		current, other, expected control.Entry
		isQuarantined, isListed  bool
	}{
		{name: "rotated after the backup", current: original, other: rotated, expected: rotated},
		{name: "an older disk returns last", current: rotated, other: original, expected: rotated},
		{name: "rotated in a drill", current: original, other: rotated, expected: original, isQuarantined: true},
		{name: "another URL", current: original, other: moved, expected: absent, isListed: true},
		{name: "deleted and added again", current: original, other: recreated, expected: absent, isListed: true},
		{name: "deleted", current: rotated, other: absent, expected: absent},
		{name: "added", current: absent, other: original, expected: absent, isListed: true},
	} {
		value, unapplied, err := MergeEndpoints(test.current, test.other, control.MergeContext{IsChanged: true, IsQuarantined: test.isQuarantined})
		require.NoError(t, err, test.name)
		assert.Equal(t, string(test.expected.Value), string(value), test.name)
		assert.Equal(t, test.isListed, len(unapplied) > 0, test.name)
	}
}
