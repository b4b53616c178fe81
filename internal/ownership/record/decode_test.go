package record

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/wire"
)

func newStoredEntry() control.Entry {
	r := New(12345, wire.PublicKey{1, 2, 3})
	r.Configuration = Configuration{
		Epoch: 4096, Owner: mesh.Member{Node: 11, Process: 1 << 62}, Replica: mesh.Member{Node: 22, Process: 1 << 61}, Standby: mesh.Member{Node: 33, Process: 1 << 60},
	}
	r.Previous, r.EnrolledSpool = ConfigurationList{r.Configuration}, 1<<63
	return control.Entry{Key: FormatKey(r.Camera), Value: NewSwapOp(r).Value, Revision: 1}
}

// FuzzDecodeAgreesWithTheStandardLibrary checks the values that Encode can write: those that encoding/json has normalized.
func FuzzDecodeAgreesWithTheStandardLibrary(f *testing.F) {
	f.Add(newStoredEntry().Value)
	f.Add([]byte(`{"version":1,"value":{"revoked":true,"revoked_at":"2027-01-01T00:00:00Z","previous":{"epoch":3},"provisional_spools":[],
		"withheld":[{"start":"2027-01-01T00:00:00Z","end":"2027-01-02T00:00:00Z"}],"delegation":{},"key_revision":9007199254740993}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var input, expected struct{ Value Record }
		_, _ = Decode(control.Entry{Key: FormatKey(0), Value: data, Revision: 1})
		if json.Unmarshal(data, &input) != nil {
			return
		}
		stored := NewSwapOp(&input.Value).Value
		expectedErr := json.Unmarshal(stored, &expected)
		decoded, err := Decode(control.Entry{Key: FormatKey(0), Value: stored, Revision: 1})
		if require.Equal(t, expectedErr == nil, err == nil); err == nil {
			expected.Value.Revision = 1
			require.Equal(t, expected.Value, *decoded)
		}
	})
}

// BenchmarkDecode measures what every node pays for each commit of a record.
func BenchmarkDecode(b *testing.B) {
	entry := newStoredEntry()
	for b.Loop() {
		_, err := Decode(entry)
		require.NoError(b, err)
	}
}
