package release

import (
	"fmt"
	"os"
	"strings"

	"aead.dev/minisign"
)

// FormatKeyID writes the ID of a key as minisign does.
func FormatKeyID(id uint64) string { return fmt.Sprintf("%016X", id) }

// ReadPublicKeys reads a concatenation of minisign public key files, which has at least one key.
func ReadPublicKeys(path string) (keys []minisign.PublicKey, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for index, line := range strings.Split(string(data), "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "untrusted comment:") {
			continue
		}
		var key minisign.PublicKey
		if err := key.UnmarshalText([]byte(line)); err != nil {
			return nil, fmt.Errorf("line %d of %q is not a public release key: %w", index+1, path, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%q has no public release key", path)
	}
	return keys, nil
}
