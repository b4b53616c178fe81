package api

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleLabelsEveryAuditAction(t *testing.T) {
	source, err := os.ReadFile("../../web/admin/audit.js")
	require.NoError(t, err)
	matches := regexp.MustCompile(`(?m)^  "([a-z]+\.[a-z]+)": `).FindAllStringSubmatch(string(source), -1)
	require.ElementsMatch(t, auditActions, convertSlice(matches, func(match []string) string { return match[1] }))
}
