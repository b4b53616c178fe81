package textmatch

import (
	"strings"
	"unicode"
)

// SplitWords returns the words of text under Fold. Hyphens and quotation marks separate words, unless text has no other word.
func SplitWords(text string) []string {
	text = Fold(text)
	var words []string
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return unicode.IsSpace(r) || r == '-' || r == '"' }) {
		if word = strings.Trim(word, "'"); word != "" {
			words = append(words, word)
		}
	}
	if len(words) == 0 {
		return strings.Fields(text)
	}
	return words
}

// Phrase is a typed text whose words must occur next to each other. The zero value occurs in every text.
type Phrase struct {
	// LongestWord is a part of RemoveHyphens(Fold(text)) for each text in which the phrase occurs.
	LongestWord    string
	folded, joined string
}

// NewPhrase returns the Phrase of a typed text.
func NewPhrase(text string) Phrase {
	words := SplitWords(text)
	phrase := Phrase{folded: Fold(text), joined: strings.Join(words, " ")}
	for _, word := range words {
		if len(word) > len(phrase.LongestWord) {
			phrase.LongestWord = RemoveHyphens(word)
		}
	}
	return phrase
}

// OccursIn reports whether text contains the phrase under Fold, with any separators between its words, and with or without its hyphens.
func (p Phrase) OccursIn(text string) bool {
	text = Fold(text)
	joinedText := RemoveHyphens(text)
	containsWords := func(text string) bool { return strings.Contains(strings.Join(SplitWords(text), " "), p.joined) }
	return strings.Contains(text, p.folded) || strings.Contains(joinedText, p.LongestWord) && (containsWords(text) || containsWords(joinedText))
}

// RemoveHyphens joins the parts of the hyphenated words of a folded text.
func RemoveHyphens(text string) string { return strings.ReplaceAll(text, "-", "") }
