package replaystream

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadRecordRefusesOversizedBody(t *testing.T) {
	_, _, err := ReadRecord(bytes.NewReader(AppendHeader(nil, TypeFrame, maxBodySize+1)))
	require.ErrorContains(t, err, "exceeds the limit")
}

func FuzzReadRecord(f *testing.F) {
	f.Add(append(AppendHeader(nil, TypeGap, 2), "{}"...))
	f.Add(AppendHeader(nil, TypeFrame, 100))
	f.Fuzz(func(t *testing.T, data []byte) {
		if recordType, body, err := ReadRecord(bytes.NewReader(data)); err == nil {
			require.True(t, bytes.HasPrefix(data, append(AppendHeader(nil, recordType, len(body)), body...)))
		}
	})
}
