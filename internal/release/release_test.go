package release_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"aead.dev/minisign"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/release"
)

var executable = bytes.Repeat([]byte("#!/bin/sh\n"), 100)

func buildRelease(t testing.TB, seed byte) (minisign.PublicKey, []byte) {
	public, private, err := minisign.GenerateKey(rand.NewChaCha8([32]byte{seed}))
	require.NoError(t, err)
	file, err := release.Build(executable, "1.2.3", "linux-arm64", private)
	require.NoError(t, err)
	return public, file
}

func openRelease(file []byte, keys ...minisign.PublicKey) (release.Manifest, []byte, error) {
	header, err := release.ParseHeader(file)
	if err == nil {
		err = header.Verify(keys)
	}
	var output bytes.Buffer
	if err == nil {
		err = header.Extract(bytes.NewReader(file[len(header.Encoded):]), &output)
	}
	return header.Manifest, output.Bytes(), err
}

func TestOnlyTheSigningKeyOpensARelease(t *testing.T) {
	key, file := buildRelease(t, 1)
	otherKey, _ := buildRelease(t, 2)
	_, output, err := openRelease(file, otherKey, key)
	require.NoError(t, err)
	require.Equal(t, executable, output)
	_, _, err = openRelease(file, otherKey)
	require.ErrorContains(t, err, "no valid signature of an installed key; it names the key "+release.FormatKeyID(key.ID()))
	_, _, err = openRelease(file)
	require.Error(t, err)
}

func TestNoChangedByteAltersAnAcceptedRelease(t *testing.T) {
	key, file := buildRelease(t, 1)
	expected, _, _ := openRelease(file, key)
	for index := range file {
		changed := bytes.Clone(file)
		changed[index] ^= 1
		// minisign does not sign its untrusted comment.
		if manifest, output, err := openRelease(changed, key); err == nil {
			require.Equal(t, expected, manifest, "byte %d", index)
			require.Equal(t, executable, output, "byte %d", index)
		}
		_, _, err := openRelease(file[:index], key)
		require.Error(t, err, "the first %d bytes", index)
	}
	_, _, err := openRelease(append(file, 0), key)
	require.Error(t, err)
}

func TestVersionsSortByNumberAndThenByCommitTime(t *testing.T) {
	ascending := []release.Version{"../1.0.0", "0.2.0", "0.2.0+20270101000000.fffffff", "0.2.0+20270101000001.0000000.mod", "0.2.1", "0.10.0", "1.0.0"}
	for index, version := range ascending {
		require.Equal(t, index > 0, version.Validate() == nil, version)
		for otherIndex, other := range ascending {
			require.Equal(t, index > otherIndex, version.IsNewerThan(other), "%s and %s", version, other)
		}
	}
	require.Zero(t, release.Version("0.2.0+20270101000000.aaaaaaa").Compare("0.2.0+20270101000000.bbbbbbb.mod"))
}

func TestAKeyFileHoldsSeveralKeys(t *testing.T) {
	first, _ := buildRelease(t, 1)
	second, _ := buildRelease(t, 2)
	path := filepath.Join(t.TempDir(), "release.pub")
	for content, expectedError := range map[string]string{
		"untrusted comment: a\n" + first.String() + "\r\n\n" + second.String(): "",
		first.String() + "\nsecret": "line 2",
		"\n":                        "has no public release key",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if keys, err := release.ReadPublicKeys(path); expectedError == "" {
			require.Equal(t, []minisign.PublicKey{first, second}, keys)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func FuzzParseHeader(f *testing.F) {
	_, file := buildRelease(f, 1)
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, err := release.ParseHeader(data); err == nil {
			require.NoError(t, header.Version.Validate())
			require.True(t, bytes.HasPrefix(data, header.Encoded))
			_ = header.Extract(bytes.NewReader(data[len(header.Encoded):]), io.Discard) // It must not panic.
		}
	})
}
