package bootstrap

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var schemaLiteral = regexp.MustCompile(`\bSchema\[\S+\]\{\s*(?:Prefix:\s*)?([^,}]*)`)

// listSchemaPrefixes returns the prefix of each control.Schema in the product's source.
func listSchemaPrefixes(t *testing.T) (prefixes []string) {
	sources := os.DirFS("..")
	require.NoError(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(sources, path)
		for _, match := range schemaLiteral.FindAllSubmatch(source, -1) {
			if constant := regexp.MustCompile(regexp.QuoteMeta(string(match[1])) + ` += (".*")`).FindSubmatch(source); constant != nil {
				match = constant
			}
			prefix, err := strconv.Unquote(string(match[1]))
			require.NoError(t, err, "%s: Prefix must be the first field, and a literal or a constant of the file", path)
			prefixes = append(prefixes, prefix)
		}
		return err
	}))
	return prefixes
}

func TestEveryKindOfControlRecordHasARestoreRule(t *testing.T) {
	withoutRule := []string{"cluster/", "cluster/nodes/", "restore/pending", "restore/sources/", "restore/unapplied/", "restore/untracked"}
	require.ElementsMatch(t, listSchemaPrefixes(t), slices.AppendSeq(withoutRule, maps.Keys(RestoreRules.ByPrefix)),
		"each control.Schema needs an entry in RestoreRules")
}
