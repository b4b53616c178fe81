package fleet

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"example.com/fieldcam/internal/cluster/control/controltest"
)

const cleanSheet = "name,group\nUnit 1,patrol\nCañon 2,fire\n"

func importSheet(t *testing.T, text string) ([]string, error) {
	sheet, err := ParseCSV([]byte(text))
	if err != nil {
		return nil, err
	}
	registry := newRegistry(t, controltest.NewStore())
	_, err = registry.Import(t.Context(), sheet.Entries, importOptions)
	return listRows(registry), err
}

func TestSheetVariantsGiveTheSameCameras(t *testing.T) {
	utf16Sheet, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanSheet)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"clean":              cleanSheet,
		"byte order mark":    "\ufeff" + cleanSheet,
		"UTF-16":             utf16Sheet,
		"CRLF":               strings.ReplaceAll(cleanSheet, "\n", "\r\n"),
		"full-width letters": strings.ReplaceAll(cleanSheet, "fire", "ｆｉｒｅ"),
		"CR":                 strings.ReplaceAll(cleanSheet, "\n", "\r"),
		"semicolons":         "sep=;\n" + strings.ReplaceAll(cleanSheet, ",", ";"),
		"tabs, empty cell":   "name\tnote\tgroup\nUnit 1\t\tpatrol\nCañon 2\ta, b\tfire",
		"title, empty rows":  "Camera,\n\n,\n" + cleanSheet + ",\n \n",
		"repeated header":    "name,group\nUnit 1,patrol\nname,group\nCañon 2,fire\n",
		"reordered headings": "Serial,CAMERA GROUP, Camera_Name \n7,Patrol, \"Unit\u00a01\"\n8,FIRE ,Can\u0303on 2,,\n",
	} {
		t.Run(name, func(t *testing.T) {
			rows, err := importSheet(t, text)
			require.NoError(t, err)
			require.Equal(t, []string{"Cañon 2/fire", "Unit 1/patrol"}, rows)
		})
	}
}

func TestUnreadableSheetNamesTheCause(t *testing.T) {
	for _, test := range []struct{ text, expectedMessage string }{
		{"", "no header"},
		{"Unit 1,patrol\n", "no header"},
		{"name\nCa\xf1on\n", "not UTF-8"},
		{"PK\x03\x04\x14\x00", "not UTF-8"},
		{"Name,Camera\nA,B\n", `headings "Name" and "Camera" name the same field`},
		{"name,group\nUnit 1, front,patrol\n", "row 2: found 3 fields"},
		{"name,cost\nA,5\nTotal:,5\n", `row 3: name "Total:" marks a summary row`},
		{"name;group\nA;fire, air\n", "contains a comma"},
		{"name,group\nA,x\nExported on Friday\n", "row 3: found 1 fields"},
		{"name,group\n\"Unit 1,patrol\nUnit 2,patrol\n", `row 2: extraneous or missing "`},
		{"name,note\nA,\"two\nlines\"\n\n,x\n", "row 4: name is empty"},
		{"name\n" + strings.Repeat(",", 2*maxRowSize), "more than the limit"},
		{"name\n" + strings.Repeat("\"\n\",,,,", maxRowSize), "the row after row 1 has more than the limit"},
		{"name\n" + strings.Repeat("a\n", MaxImportCount+1), "more than the limit"},
	} {
		rows, err := importSheet(t, test.text)
		require.ErrorContains(t, err, test.expectedMessage)
		require.Empty(t, rows)
	}
}

func TestUnknownColumnsAreReported(t *testing.T) {
	sheet, err := ParseCSV([]byte("Name,Department,\nA,fire,\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"Department"}, sheet.IgnoredColumns)
}

func FuzzParseCSV(f *testing.F) {
	f.Add([]byte(cleanSheet))
	f.Add([]byte("title\r\n\"name\";group\r\n\"a\nb\";\"c\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		sheet, _ := ParseCSV(data)
		previousRow := 0
		for _, entry := range sheet.Entries {
			require.Greater(t, entry.Row, previousRow)
			require.True(t, utf8.ValidString(entry.Name+entry.Group))
			previousRow = entry.Row
		}
	})
}

func TestHeadingsWithoutLettersDoNotHideTheSeparator(t *testing.T) {
	for _, text := range []string{"#;Name\n1;Unit 1\n", "#\tName\n1\tUnit 1\n", "Name;\nUnit 1;\n", "|Name\n1|Unit 1\n"} {
		rows, err := importSheet(t, text)
		require.NoError(t, err)
		require.Equal(t, []string{"Unit 1/default"}, rows, text)
	}
}
