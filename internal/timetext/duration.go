// Package timetext parses the times and durations that people type, for the commands and, through
// the API, for the console. It refuses an ambiguous text with the reason, and never guesses.
//
// It imports no other fieldcam package and keeps no state.
package timetext

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// Day is 24 hours, even across a daylight saving change.
	Day = 24 * time.Hour

	monthsPerYear   = 12
	leapCycleMonths = 4 * monthsPerYear
	// maxYears is within the range of a time.Duration.
	maxYears = 290
)

// span is a typed duration. Months and years have no fixed length.
type span struct {
	months int
	fixed  time.Duration
}

var (
	termPattern = regexp.MustCompile(`^(\d+(?:\.\d*)?|\.\d+|an? ) ?([a-zµ]+),? ?(?:and )?`)
	unitByName  = indexUnits(map[string]span{
		"ns":                          {fixed: time.Nanosecond},
		"us µs":                       {fixed: time.Microsecond},
		"ms millisecond milliseconds": {fixed: time.Millisecond},
		"s sec secs second seconds":   {fixed: time.Second},
		"m min mins minute minutes":   {fixed: time.Minute},
		"h hr hrs hour hours":         {fixed: time.Hour},
		"d day days":                  {fixed: Day},
		"w wk wks week weeks":         {fixed: 7 * Day},
		"mo mos month months":         {months: 1},
		"y yr yrs year years":         {months: monthsPerYear},
	})
)

func indexUnits(unitByNames map[string]span) map[string]span {
	units := map[string]span{}
	for names, unit := range unitByNames {
		for name := range strings.FieldsSeq(names) {
			units[name] = unit
		}
	}
	return units
}

func normalizeText(text string) string {
	return strings.Join(strings.Fields(strings.ToLower(text)), " ")
}

// ParseDuration reads an unsigned duration such as "90s", "1h30m", "2w" or "7 years". Months and years
// count as their longest calendar length, so that a retention period is never too short.
func ParseDuration(text string) (time.Duration, error) {
	parsed, err := parseSpan(text)
	var longest time.Duration
	for month := range leapCycleMonths {
		start := time.Unix(0, 0).UTC().AddDate(0, month, 0)
		longest = max(longest, start.AddDate(0, parsed.months, 0).Sub(start))
	}
	return longest + parsed.fixed, err
}

var bareMinutesPattern = regexp.MustCompile(`(?i)[\d.]\s*m([^a-z]|$)`)

// ParseRetention is ParseDuration for a period after which data is deleted. "forever" and "never" give
// zero. It refuses a length of zero, and the unit "m": six minutes instead of six months would delete
// nearly everything.
func ParseRetention(text string) (time.Duration, error) {
	if word := normalizeText(text); word == "forever" || word == "never" {
		return 0, nil
	}
	if bareMinutesPattern.MatchString(text) {
		return 0, fmt.Errorf(`%q is ambiguous; write "months" or "minutes" instead of "m"`, text)
	}
	period, err := ParseDuration(text)
	if err == nil && period < time.Second {
		err = fmt.Errorf("%q is shorter than the minimum of 1 second", text)
	}
	return period, err
}

func parseSpan(text string) (span, error) {
	var months, nanoseconds float64
	for rest := normalizeText(text); ; {
		term := termPattern.FindStringSubmatch(rest)
		if term == nil || unitByName[term[2]] == (span{}) {
			return span{}, fmt.Errorf(`%q is not a duration with a unit, such as 90s, 72h, "30 days" or "7 years"`, text)
		}
		count := 1.0
		if term[1][0] != 'a' {
			count, _ = strconv.ParseFloat(term[1], 64) // An overflow is refused below.
		}
		months += count * float64(unitByName[term[2]].months)
		nanoseconds += count * float64(unitByName[term[2]].fixed)
		if rest = rest[len(term[0]):]; rest == "" {
			break
		}
	}
	if years := months/monthsPerYear + nanoseconds/float64(365*Day); math.IsNaN(years) || years > maxYears {
		return span{}, fmt.Errorf("%q is longer than the limit of %d years", text, maxYears)
	}
	if months != math.Trunc(months) {
		return span{}, fmt.Errorf("%q is ambiguous, because months differ in length; write a number of days", text)
	}
	return span{months: int(months), fixed: time.Duration(math.Round(nanoseconds))}, nil
}

// FormatRetention returns a positive period in a form that ParseRetention accepts.
func FormatRetention(period time.Duration) string {
	if period%Day == 0 {
		return fmt.Sprintf("%dd", period/Day)
	}
	return period.String()
}
