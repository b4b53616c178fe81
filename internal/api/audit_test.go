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
	matches := regexp.MustCompile(`(?m)^  "([a-z]+\.[a-z]+)": "(.*)"`).FindAllStringSubmatch(string(source), -1)
	labels := map[string]string{}
	for _, match := range matches {
		labels[match[1]] = match[2]
	}
	require.Equal(t, auditActionLabels, labels)
}
