package textmatch

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFoldIgnoresDifferencesBetweenKeyboards(t *testing.T) {
	for text, expected := range map[string]string{
		"O’Brien": "o'brien", "O´Brien": "o'brien", "O'Brien": "o'brien", "Peña": "pena", "K–9": "k-9", "“Ｕnit\u00a07”": `"unit 7"`,
	} {
		assert.Equal(t, expected, Fold(text))
	}
}
