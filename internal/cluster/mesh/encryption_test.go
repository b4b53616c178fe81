package mesh

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/flynn/noise"
	"github.com/stretchr/testify/require"
)

// newTestCipher returns a cipher that replaces its key after one record.
func newTestCipher() *noise.CipherState {
	return noise.UnsafeNewCipherState(cipherSuite, [32]byte{1}, recordsPerKey-1)
}

type contiguousOutput struct{ data []byte }

func (o *contiguousOutput) extendData(_, maxSize int) []byte {
	o.data = append(o.data, make([]byte, maxSize)...)
	return o.data[len(o.data)-maxSize:]
}

func encryptRecords(t testing.TB, plaintexts ...string) (records [][]byte) {
	cipher := newTestCipher()
	for _, plaintext := range plaintexts {
		var output contiguousOutput
		_, err := io.WriteString(&recordWriter{cipher, output.extendData}, plaintext)
		require.NoError(t, err)
		records = append(records, output.data)
	}
	require.NotEqual(t, newTestCipher().UnsafeKey(), cipher.UnsafeKey())
	return records
}

func decryptRecords(records ...[]byte) ([]byte, error) {
	input := bytes.NewBuffer(slices.Concat(records...))
	return io.ReadAll(&recordReader{cipher: newTestCipher(), readInPlace: func(size int) ([]byte, error) {
		if input.Len() < size {
			return nil, io.EOF
		}
		return input.Next(size), nil
	}})
}

func TestOnlyUnalteredRecordsInOrderAreRead(t *testing.T) {
	records := encryptRecords(t, "first", "second", "third")
	plaintext, err := decryptRecords(records...)
	require.NoError(t, err)
	require.Equal(t, "firstsecondthird", string(plaintext))

	altered := bytes.Clone(records[1])
	altered[recordHeaderSize]++
	for name, next := range map[string][]byte{
		"altered": altered, "repeated": records[0], "skipped": records[2], "no tag": binary.BigEndian.AppendUint16(nil, 0),
	} {
		plaintext, err := decryptRecords(records[0], next)
		require.ErrorContains(t, err, "decrypt record", name)
		require.Equal(t, "first", string(plaintext), name)
	}
}

func FuzzReadRecords(f *testing.F) {
	f.Add(slices.Concat(encryptRecords(f, "first", "second")...))
	f.Fuzz(func(t *testing.T, data []byte) {
		plaintext, _ := decryptRecords(data)
		require.Contains(t, []string{"", "first", "firstsecond"}, string(plaintext))
	})
}
