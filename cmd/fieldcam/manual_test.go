package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

var (
	linkPattern    = regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]+))?\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// anchorOmissions are the characters of a heading that its anchor lacks.
	anchorOmissions = regexp.MustCompile(`[^\w -]`)
	// commandPattern matches a command in backticks, after a prompt, or at the start of a line of an example.
	commandPattern    = regexp.MustCompile("(?m)(?:`|[#$] |^ {4,}|^)fieldcam ([a-z][^`#|\n]*)")
	subcommandPattern = regexp.MustCompile(`^[a-z][a-z-]*$`)
	fencePattern      = regexp.MustCompile("(?s)```.*?```")
	flagPattern       = regexp.MustCompile(` --([a-z][a-z0-9-]*)`)
)

// readManual returns the text of the README and of each page, by path.
func readManual(t *testing.T) map[string]string {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "docs/*.md"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	pages := map[string]string{}
	for _, path := range append(paths, filepath.Join(repositoryRoot, "README.md")) {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		pages[path] = string(text)
	}
	return pages
}

func listAnchors(text string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorOmissions.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksOfTheManualResolve(t *testing.T) {
	for path, text := range readManual(t) {
		for _, link := range linkPattern.FindAllStringSubmatch(fencePattern.ReplaceAllString(text, ""), -1) {
			target := path
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			_, err := os.Stat(target)
			if assert.NoError(t, err, "%s has the link %s", path, link[0]) && link[2] != "" {
				targetText, err := os.ReadFile(target)
				require.NoError(t, err)
				assert.Contains(t, listAnchors(string(targetText)), link[2], "%s has the link %s", path, link[0])
			}
		}
	}
}

// findDocumentedCommand returns the command that line names, and whether the word after a group of commands is one of them.
func findDocumentedCommand(line string) (command *cobra.Command, isFound bool) {
	command = rootCommand
	for word := range strings.FieldsSeq(line) {
		next, _, err := command.Find([]string{word})
		if err != nil || next == command {
			return command, command.HasParent() && (!command.HasSubCommands() || !subcommandPattern.MatchString(word))
		}
		command = next
	}
	return command, true
}

func TestCommandsOfTheManualExist(t *testing.T) {
	rootCommand.InitDefaultCompletionCmd()
	commandCount := 0
	for path, text := range readManual(t) {
		for _, match := range commandPattern.FindAllStringSubmatchIndex(text, -1) {
			line := text[match[2]:match[3]]
			isProse := strings.HasPrefix(text[match[0]:], "fieldcam") && strings.Count(text[:match[0]], "```")%2 == 0
			if isProse {
				continue
			}
			commandCount++
			command, isFound := findDocumentedCommand(strings.TrimSuffix(line, `\`))
			assert.True(t, isFound, "%s has the unknown command %q", path, line)
			for _, flag := range flagPattern.FindAllStringSubmatch(line, -1) {
				assert.True(t, flag[1] == "help" || command.Flag(flag[1]) != nil, "%s has the unknown flag %q in %q", path, flag[1], line)
			}
		}
	}
	require.NotZero(t, commandCount)
}
