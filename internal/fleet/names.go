package fleet

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"example.com/fieldcam/client/apierror"
)

const (
	// DefaultGroup is the group of a camera that was added without one.
	DefaultGroup = "default"

	maxNameLength = 100
	// reservedFirstCharacters start a spreadsheet formula or stand for all groups.
	reservedFirstCharacters = "=+-@*"
)

// ParseGroup returns the canonical, lower-case form of a group name.
func ParseGroup(text string) (string, error) {
	group, err := parseName("group", text)
	if strings.Contains(group, ",") {
		return "", apierror.Errorf(apierror.Invalid, "group %q contains a comma; a camera belongs to one group", group)
	}
	return strings.ToLower(group), err
}

// parseName normalizes and validates the value of the given field.
func parseName(field, text string) (string, error) {
	name := normalizeText(text)
	switch length := utf8.RuneCountInString(name); {
	case foldName(name) == "":
		return "", apierror.Errorf(apierror.Invalid, "%s is empty", field)
	case length > maxNameLength:
		return "", apierror.Errorf(apierror.Invalid, "%s has %d characters, more than the limit of %d", field, length, maxNameLength)
	case strings.ContainsAny(name[:1], reservedFirstCharacters):
		return "", apierror.Errorf(apierror.Invalid, "%s %q must not start with any of %q", field, name, reservedFirstCharacters)
	case strings.ContainsFunc(name, isForbiddenCharacter):
		return "", apierror.Errorf(apierror.Invalid, "%s %+q contains a control, invisible or undecodable character", field, name)
	}
	return name, nil
}

// isForbiddenCharacter allows the joiners that emoji and some scripts need.
func isForbiddenCharacter(r rune) bool {
	return r == utf8.RuneError || (!unicode.IsGraphic(r) && !unicode.Is(unicode.Join_Control, r))
}

// normalizeText unifies accents, letter widths and white space, so that names that look equal are.
func normalizeText(text string) string {
	return strings.Join(strings.Fields(norm.NFKC.String(text)), " ")
}

// foldName returns the key under which a camera's name is unique. It ignores case and the characters that show nothing.
func foldName(name string) string {
	const brailleBlank, hangulChoseongFiller, hangulJungseongFiller = '\u2800', '\u115f', '\u1160'
	return strings.ToLower(normalizeText(strings.Map(func(r rune) rune {
		switch {
		case r == brailleBlank || r == hangulChoseongFiller || r == hangulJungseongFiller:
			return ' '
		case unicode.In(r, unicode.Join_Control, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
			return -1
		}
		return r
	}, name)))
}

// computeSortKey prefixes each number with its length, so that "Unit 9" sorts before "unit 10".
func computeSortKey(name string) string {
	var key strings.Builder
	for rest := foldName(name); rest != ""; {
		digitCount := len(rest) - len(strings.TrimLeft(rest, "0123456789"))
		if digitCount == 0 {
			key.WriteByte(rest[0])
			rest = rest[1:]
			continue
		}
		number := strings.TrimLeft(rest[:digitCount], "0")
		key.Write([]byte{'0', byte(len(number))})
		key.WriteString(number)
		rest = rest[digitCount:]
	}
	return key.String()
}
