// Package sizetext reads and writes data budgets as people type them.
//
// It imports no other fieldcam package and starts no goroutine.
package sizetext

import (
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

const noBudget = "none"

// budgetPattern requires a unit, and allows no comma, which is a decimal separator to some and groups digits to others.
var budgetPattern = regexp.MustCompile(`(?i)^\d+(\.\d+)? ?[kmgtp](i?b)?$`)

// ParseBudget returns the bytes of a size such as "50 GB", or 0 for "none". Units are decimal, as carriers bill them, unless written as in "GiB".
func ParseBudget(text string) (int64, error) {
	text = strings.Join(strings.Fields(text), " ")
	if strings.EqualFold(text, noBudget) || strings.EqualFold(text, "unlimited") {
		return 0, nil
	}
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || !budgetPattern.MatchString(text) || byteCount == 0 || byteCount > math.MaxInt64 {
		return 0, fmt.Errorf("budget %q is not a positive size with a unit, such as 50 GB or 1.5 TB, or %q", text, noBudget)
	}
	return int64(byteCount), nil
}

// FormatBudget returns a text from which ParseBudget recovers byteCount to three decimals of its unit.
func FormatBudget(byteCount int64) string {
	if byteCount == 0 {
		return noBudget
	}
	return humanize.SIWithDigits(float64(byteCount), 3, "B")
}
