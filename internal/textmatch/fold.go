// Package textmatch defines which typed text matches stored text in a search. It imports no other
// fieldcam package and keeps no state.
package textmatch

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Fold removes the differences that depend on the keyboard: letter case, accents, letter width, and
// the typographic forms of apostrophes, quotation marks and hyphens.
func Fold(text string) string {
	if IsASCII(text) {
		return strings.ToLower(text)
	}
	// Decomposition would turn an acute accent that stands for an apostrophe into a space.
	return strings.Map(foldCharacter, norm.NFKD.String(strings.ReplaceAll(text, "´", "'")))
}

// IsASCII reports whether Fold changes only the letter case of text.
func IsASCII[T string | []byte](text T) bool {
	for index := range len(text) {
		if text[index] > unicode.MaxASCII {
			return false
		}
	}
	return true
}

func foldCharacter(character rune) rune {
	switch {
	case unicode.Is(unicode.Mn, character):
		return -1
	case unicode.Is(unicode.Dash, character):
		return '-'
	case strings.ContainsRune("‘’‚‛′ʼʻ", character):
		return '\''
	case strings.ContainsRune("“”„‟", character):
		return '"'
	default:
		return unicode.ToLower(character)
	}
}
