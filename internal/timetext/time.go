package timetext

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/araddon/dateparse"
)

// Examples lists forms that ParseTime accepts.
const Examples = `"2027-01-31 08:30", "yesterday 2pm", "9am", "10 minutes ago" or "now"`

const (
	minYear, maxYear = 1970, 2200
	maxTextLength    = 100
)

var (
	errUnknownForm = errors.New("expected a time such as " + Examples)
	// clockPattern splits a text into its date, hour, minutes and seconds, "am" or "pm", zone, and a trailing date.
	clockPattern = regexp.MustCompile(
		`^(?:(.*?),? (?:at )?)??(\d\d?)(?:((?::\d\d){1,2}(?:\.\d+)?)(?: ?([ap]m))?| ?([ap]m))` +
			`(?: ?(z|utc|gmt|(?:[a-z]|ak)[sd]t|[+-]\d\d:?\d\d))?(?:,? (?:on )?(.+))?$`)
	isoSeparatorPattern = regexp.MustCompile(`(\d)t(\d)`)
	numericDatePattern  = regexp.MustCompile(`^\d+([-./]\d+){2}$`)
	ordinalPattern      = regexp.MustCompile(`(\d)(?:st|nd|rd|th)\b(?: of\b)?`)
	clockWords          = strings.NewReplacer("a.m.", "am", "p.m.", "pm", "noon", "12pm")
	relativeDays        = map[string]int{"": 0, "today": 0, "yesterday": -1, "tomorrow": 1}
)

// ParseTime reads a time that is absolute, or relative to now. Without a zone it is in the zone of
// now, and without a date it is today's.
func ParseTime(text string, now time.Time) (time.Time, error) {
	parsed, _, err := parseText(text, now)
	return parsed, err
}

// ParseStart is ParseTime, but refuses a future time with no date. After midnight, "14:05" most likely
// means the previous day, and a hold or an export of the wrong day would miss the footage.
func ParseStart(text string, now time.Time) (time.Time, error) {
	parsed, hasDate, err := parseText(text, now)
	if err == nil && !hasDate && parsed.After(now) {
		err = fmt.Errorf("that time is in the future today; add the date, such as %q", now.AddDate(0, 0, -1).Format(time.DateOnly)+" "+text)
	}
	return parsed, err
}

func parseText(text string, now time.Time) (parsed time.Time, hasDate bool, err error) {
	if text = normalizeText(text); text == "" || len(text) > maxTextLength {
		return time.Time{}, false, errUnknownForm
	}
	if relative, isRelative := parseRelative(text, now); isRelative {
		return relative, true, nil
	}
	text = isoSeparatorPattern.ReplaceAllString(clockWords.Replace(text), "$1 $2")
	var clock time.Time
	dateText, zone := text, ""
	if parts := clockPattern.FindStringSubmatch(text); parts != nil {
		dateText, zone = strings.TrimSpace(parts[1]+" "+parts[7]), parts[6]
		if clock, err = parseClock(parts[2] + cmp.Or(parts[3], ":00") + parts[4] + parts[5]); err != nil {
			return time.Time{}, false, err
		}
	}
	date, err := parseDate(dateText, now)
	if err != nil {
		return time.Time{}, false, err
	}
	parsed, err = applyZone(combineDateAndClock(date, clock, time.UTC), zone, now.Location())
	return parsed, dateText != "", err
}

func parseRelative(text string, now time.Time) (time.Time, bool) {
	if text == "now" {
		return now, true
	}
	if delay, isFuture := strings.CutPrefix(text, "in "); isFuture {
		offset, err := parseSpan(delay)
		return addMonths(now, offset.months).Add(offset.fixed), err == nil
	}
	age, err := parseSpan(strings.TrimPrefix(strings.TrimSuffix(text, " ago"), "-"))
	return addMonths(now, -age.months).Add(-age.fixed), err == nil
}

// addMonths keeps start if count is 0. AddDate alone would move a time in the repeated hour of a
// daylight saving change.
func addMonths(start time.Time, count int) time.Time {
	if count == 0 {
		return start
	}
	return start.AddDate(0, count, 0)
}

func parseClock(text string) (time.Time, error) {
	for _, layout := range []string{"15:04", "15:04:05", "3:04pm", "3:04:05pm"} {
		if clock, err := time.Parse(layout, text); err == nil {
			return clock, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time of day", text)
}

// parseDate returns a time of which only the date counts.
func parseDate(text string, now time.Time) (time.Time, error) {
	today := combineDateAndClock(now, time.Time{}, time.UTC)
	if dayCount, isRelative := relativeDays[text]; isRelative {
		return today.AddDate(0, 0, dayCount), nil
	}
	for dayCount := 1; dayCount <= 7; dayCount++ {
		if date := today.AddDate(0, 0, -dayCount); strings.EqualFold(text, "last "+date.Weekday().String()) {
			return date, nil
		} else if strings.EqualFold(text, date.Weekday().String()) {
			return time.Time{}, fmt.Errorf("%q is ambiguous; write \"last %s\" or a date", text, text)
		}
	}
	if date, isRelative := parseRelative(text, today); isRelative && today.Sub(date)%Day == 0 {
		return date, nil
	}
	return parseCalendarDate(text, today)
}

func parseCalendarDate(text string, today time.Time) (time.Time, error) {
	// The library tries both orders of day and month only for slashes.
	if numericDatePattern.MatchString(text) {
		text = strings.NewReplacer("-", "/", ".", "/").Replace(text)
	}
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		return time.Time{}, errUnknownForm // The library would read a year, a Unix time, or "9.15" as a date.
	}
	text = ordinalPattern.ReplaceAllString(text, "$1")
	for _, layout := range []string{"Jan 2", "January 2", "2 Jan", "2 January"} {
		if date, err := time.Parse(layout, text); err == nil {
			return addCurrentYear(date, today)
		}
	}
	date, err := dateparse.ParseIn(text, time.UTC)
	dayFirst, dayFirstErr := dateparse.ParseIn(text, time.UTC, dateparse.PreferMonthFirst(false))
	if err != nil {
		date, err = dayFirst, dayFirstErr
	}
	// The library ignores some trailing text.
	if err != nil || !isFullyRead(text, date) {
		return time.Time{}, errUnknownForm
	}
	if dayFirstErr == nil && !dayFirst.Equal(date) {
		return time.Time{}, fmt.Errorf("the date is ambiguous: it may be %s or %s; write the month's name, or the year first",
			date.Format("January 2"), dayFirst.Format("January 2"))
	}
	if date.Year() == 0 {
		return addCurrentYear(date, today)
	}
	if date.Year() < minYear || date.Year() > maxYear {
		return time.Time{}, fmt.Errorf("year %d is not from %d to %d", date.Year(), minYear, maxYear)
	}
	return date, nil
}

// addCurrentYear completes a date of year 0.
func addCurrentYear(date, today time.Time) (time.Time, error) {
	thisYear := date.AddDate(today.Year(), 0, 0)
	if thisYear.After(today) || thisYear.Day() != date.Day() {
		return time.Time{}, fmt.Errorf("%s is ambiguous, because it has not occurred this year; add the year", date.Format("January 2"))
	}
	return thisYear, nil
}

var tokenPattern = regexp.MustCompile(`\d+|\pL+|:`)

// isFullyRead reports whether text names the day of date, and has no word or number but those of date.
func isFullyRead(text string, date time.Time) bool {
	known := strings.Fields(strings.ToLower(date.Format("2006 06 January Jan 1 01 2 02 Monday Mon")))
	hasDay := false
	for _, token := range tokenPattern.FindAllString(text, -1) {
		if !slices.Contains(known, token) {
			return false
		}
		hasDay = hasDay || strings.TrimPrefix(token, "0") == date.Format("2")
	}
	return hasDay
}

func combineDateAndClock(date, clock time.Time, location *time.Location) time.Time {
	return time.Date(date.Year(), date.Month(), date.Day(), clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), location)
}

// applyZone returns the time at which clocks show wallClock, which is given in UTC. zone is an offset,
// an abbreviation of location, or empty.
func applyZone(wallClock time.Time, zone string, location *time.Location) (time.Time, error) {
	if zone == "z" || zone == "utc" || zone == "gmt" {
		return wallClock, nil
	}
	if offset, err := time.ParseInLocation("-0700", strings.ReplaceAll(zone, ":", ""), time.UTC); err == nil {
		return combineDateAndClock(wallClock, wallClock, offset.Location()), nil
	}
	var matches []time.Time
	for _, shift := range []time.Duration{-Day, Day} {
		_, offset := wallClock.Add(shift).In(location).Zone()
		candidate := wallClock.Add(-time.Duration(offset) * time.Second).In(location)
		if name, actual := candidate.Zone(); actual == offset && (zone == "" || strings.EqualFold(zone, name)) {
			matches = append(matches, candidate)
		}
	}
	example := wallClock.In(location).Format("-07:00")
	switch {
	case len(slices.CompactFunc(matches, time.Time.Equal)) == 1:
		return matches[0], nil
	case zone != "":
		return time.Time{}, fmt.Errorf("zone %q is not the local zone on that date; write its UTC offset, such as %s", zone, example)
	default:
		return time.Time{}, fmt.Errorf("a daylight saving change skips or repeats local time %s; append its UTC offset, such as %s",
			wallClock.Format(time.DateTime), example)
	}
}
