package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/dustin/go-humanize"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/recording/export"
)

// textTable aligns rows in columns. An empty row starts a new table.
type textTable struct{ writer *tabwriter.Writer }

func (t textTable) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(strings.Map(replaceControlCharacter, export.EscapeBidiControls(fmt.Sprint(cell))), "-")
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// replaceControlCharacter keeps text from cameras and other users from controlling the terminal.
func replaceControlCharacter(character rune) rune {
	if unicode.IsControl(character) {
		return ' '
	}
	return character
}

func (in invocation) printJSON(value any) error {
	encoder := json.NewEncoder(in.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printResult prints value with --json, and otherwise the table that addRows fills.
func (in invocation) printResult(value any, addRows func(textTable)) error {
	if clientFlags.json {
		return in.printJSON(value)
	}
	output := bufio.NewWriter(in.OutOrStdout())
	table := textTable{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	addRows(table)
	return cmp.Or(table.writer.Flush(), output.Flush())
}

// printConfirmation reports that a command with no result succeeded, unless err is set.
func (in invocation) printConfirmation(err error, format string, arguments ...any) error {
	if err != nil {
		return err
	}
	message := fmt.Sprintf(format, arguments...)
	return in.printResult(map[string]string{"message": message}, func(table textTable) { table.addRow(message) })
}

func (in invocation) warnOfUnreachableNodes(names []string) {
	if len(names) > 0 {
		in.PrintErrf("The result may be incomplete: no answer from %s.\n", strings.Join(names, ", "))
	}
}

func formatTimestamp(timestamp client.Timestamp) string {
	if timestamp == 0 {
		return ""
	}
	return timestamp.Time().Local().Format("2006-01-02 15:04:05 MST")
}

// utcTimePattern leaves out a quoted time, which is the user's own text.
var utcTimePattern = regexp.MustCompile(` \d{4}-\d\d-\d\dT[\d:.]+Z`)

// localizeTimes writes the UTC times in a message of the API as the tables do.
func localizeTimes(message string) string {
	return utcTimePattern.ReplaceAllStringFunc(message, func(text string) string {
		var timestamp client.Timestamp
		if timestamp.UnmarshalText([]byte(text[1:])) != nil || timestamp == 0 {
			return text
		}
		return " " + formatTimestamp(timestamp)
	})
}

func formatByteCount(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }

// joinConditions lists the labels whose conditions hold, in the order given.
func joinConditions(labels []string, conditions ...bool) string {
	var active []string
	for index, condition := range conditions {
		if condition {
			active = append(active, labels[index])
		}
	}
	return strings.Join(active, ", ")
}
