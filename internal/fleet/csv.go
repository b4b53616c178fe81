package fleet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/encoding"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/fieldcam/client/apierror"
)

const (
	// maxHeaderRow is the number of non-empty rows that are searched for the header.
	maxHeaderRow = 20
	// maxRowSize bounds the memory for one row's fields.
	maxRowSize = 64 << 10
	separators = ",;\t|"
)

// Column headings, as normalizeHeading returns them.
var (
	nameHeadings       = []string{"name", "cameraname", "camera"}
	groupHeadings      = []string{"group", "cameragroup", "groupname"}
	externalIDHeadings = []string{"externalid"}
)

// summaryLabels start a spreadsheet's row of sums, which is not a camera.
var summaryLabels = []string{"total", "totals", "subtotal", "grandtotal"}

// Sheet is a parsed CSV file.
type Sheet struct {
	Entries []Entry
	// IgnoredColumns are the headings that are not the name, the group or the external ID.
	IgnoredColumns []string
}

// header is a row that names the columns.
type header struct {
	separator                                    rune
	line                                         int
	headings                                     []string
	nameColumns, groupColumns, externalIDColumns []int
}

// ParseCSV reads a spreadsheet with a name column and optional columns for the group and the external ID. The header row
// determines the separator. Rows above it, empty rows and repeated headers are skipped.
func ParseCSV(data []byte) (Sheet, error) {
	text, _, err := transform.Bytes(textunicode.BOMOverride(encoding.UTF8Validator), data)
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return Sheet{}, apierror.Errorf(apierror.Invalid, `the file is not UTF-8 text; save it from the spreadsheet as "CSV UTF-8"`)
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	columns, err := findHeader(text)
	if err != nil {
		return Sheet{}, err
	}
	entries, err := columns.readEntries(text)
	return Sheet{Entries: entries, IgnoredColumns: columns.listIgnoredColumns()}, err
}

// findHeader returns the first row, under any separator, with the most known headings.
func findHeader(text []byte) (header, error) {
	var best header
	for _, separator := range separators {
		reader := newReader(text, separator)
		for range maxHeaderRow {
			fields, err := reader.Read()
			if err != nil {
				continue
			}
			line, _ := reader.FieldPos(0)
			candidate := header{separator, line, fields, findColumns(fields, nameHeadings), findColumns(fields, groupHeadings), findColumns(fields, externalIDHeadings)}
			// Headings match without their punctuation, so "#;Name" also matches as one field.
			splitsFurther := line == best.line && len(fields) > len(best.headings) && candidate.countKnownColumns() == best.countKnownColumns()
			if len(candidate.nameColumns) > 0 && (candidate.countKnownColumns() > best.countKnownColumns() || splitsFurther) {
				best = candidate
			}
		}
	}
	if best.line == 0 {
		return header{}, apierror.Errorf(apierror.Invalid,
			`no header in the first %d rows; add a row with the column headings "name" and, optionally, "group"`, maxHeaderRow)
	}
	for _, columns := range [][]int{best.nameColumns, best.groupColumns, best.externalIDColumns} {
		if len(columns) > 1 {
			return header{}, apierror.Errorf(apierror.Invalid, "row %d: headings %q and %q name the same field; rename one of them",
				best.line, best.headings[columns[0]], best.headings[columns[1]])
		}
	}
	return best, nil
}

func (h header) listKnownColumns() []int {
	return slices.Concat(h.nameColumns, h.groupColumns, h.externalIDColumns)
}

func (h header) countKnownColumns() int { return len(h.listKnownColumns()) }

func (h header) listIgnoredColumns() []string {
	var ignored []string
	for column, heading := range h.headings {
		if hasText(heading) && !slices.Contains(h.listKnownColumns(), column) {
			ignored = append(ignored, normalizeText(heading))
		}
	}
	return ignored
}

func (h header) readEntries(text []byte) ([]Entry, error) {
	var entries []Entry
	reader := newReader(text, h.separator)
	// A line break inside a cell starts a line of the file but no row of the spreadsheet.
	embeddedLineCount := 0
	lastRow := h.line
	for len(entries) <= MaxImportCount {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return entries, nil
		}
		if errors.Is(err, errLongRow) {
			return nil, apierror.Errorf(apierror.TooLarge, "the row after row %d %v", lastRow, err)
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			if parseError.Line >= h.line {
				entries = append(entries, Entry{Row: parseError.StartLine - embeddedLineCount, Problem: parseError.Err.Error()})
			}
			continue
		}
		line, _ := reader.FieldPos(0)
		lastRow = line - embeddedLineCount
		if line > h.line && slices.ContainsFunc(fields, hasText) && !slices.Equal(fields, h.headings) {
			entries = append(entries, h.parseEntry(lastRow, fields))
		}
		for _, field := range fields {
			embeddedLineCount += strings.Count(field, "\n")
		}
	}
	return nil, apierror.Errorf(apierror.TooLarge, "the file has more than the limit of %d cameras", MaxImportCount)
}

func (h header) parseEntry(row int, fields []string) Entry {
	// A spreadsheet writes every column, so a short row is a note or is damaged, and text in a long
	// row comes from an unquoted separator.
	requiredCount := slices.Max(h.listKnownColumns()) + 1
	if len(fields) < requiredCount || slices.ContainsFunc(fields[min(len(fields), len(h.headings)):], hasText) {
		return Entry{
			Row:     row,
			Problem: fmt.Sprintf("found %d fields separated by %q, but the header has %d", len(fields), h.separator, len(h.headings)),
		}
	}
	entry := Entry{Row: row, Name: fields[h.nameColumns[0]]}
	if slices.Contains(summaryLabels, normalizeHeading(entry.Name)) {
		entry.Problem = fmt.Sprintf("name %q marks a summary row, not a camera; delete the row", entry.Name)
	}
	if len(h.groupColumns) > 0 {
		entry.Group = fields[h.groupColumns[0]]
	}
	if len(h.externalIDColumns) > 0 {
		entry.ExternalID = strings.TrimSpace(fields[h.externalIDColumns[0]])
	}
	return entry
}

// rowReader applies maxRowSize, also to a row whose quoted cells continue over many lines.
type rowReader struct {
	*csv.Reader
	input *io.LimitedReader
}

var errLongRow = fmt.Errorf("has more than the limit of %d bytes, or a quotation mark that is not closed", maxRowSize)

func (r rowReader) Read() ([]string, error) {
	r.input.N = maxRowSize
	fields, err := r.Reader.Read()
	if r.input.N == 0 {
		return nil, errLongRow
	}
	return fields, err
}

func newReader(text []byte, separator rune) rowReader {
	input := &io.LimitedReader{R: bytes.NewReader(text)}
	reader := rowReader{csv.NewReader(input), input}
	reader.Comma = separator
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = !unicode.IsSpace(separator) // It would merge empty tab-separated fields.
	return reader
}

func findColumns(fields, headings []string) []int {
	var columns []int
	for column, field := range fields {
		if slices.Contains(headings, normalizeHeading(field)) {
			columns = append(columns, column)
		}
	}
	return columns
}

// normalizeHeading keeps the letters and digits of a heading, in lower case.
func normalizeHeading(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

func hasText(field string) bool { return strings.TrimSpace(field) != "" }
