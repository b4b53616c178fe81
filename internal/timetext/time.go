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
	periodPattern       = regexp.MustCompile(`(?:^| )(\d\d?(?::?\d\d)?(?: ?[ap]m)?(-\d\d:?\d\d))(?:$|[ ,])`)
	compactClockPattern = regexp.MustCompile(`\b(\d{3,4})(?:[ap]m|z)?\b`)
	numericDatePattern  = regexp.MustCompile(`^\d+([-./]\d+){2}$`)
	ordinalPattern      = regexp.MustCompile(`(\d)(?:st|nd|rd|th)\b(?: of\b)?`)
	clockWords          = strings.NewReplacer("a.m.", "am", "p.m.", "pm", "noon", "12pm", "midnight", "12am")
	relativeDays        = map[string]int{"": 0, "today": 0, "yesterday": -1, "tomorrow": 1}
)

// typedTime is what a text states. Unless it has an instant, it is a wall clock time in zone.
type typedTime struct {
	// instant is not zero for a time relative to now.
	instant time.Time
	// date is today if the text has none, and clock is 00:00 if it has none.
	date, clock time.Time
	zone        string
	hasDate     bool
	// isDayBoundary is set for "midnight" and for a date alone. Either stands for one end of its day.
	isDayBoundary bool
}

// ParseTime reads a time that is absolute, or relative to now. Without a zone it is in the zone of
// now, and without a date it is today's. A date alone is the start of its day.
func ParseTime(text string, now time.Time) (time.Time, error) {
	typed, err := parseText(text, now)
	if err != nil {
		return time.Time{}, err
	}
	return typed.resolveTime(now.Location())
}

func (t typedTime) resolveTime(location *time.Location) (time.Time, error) {
	switch {
	case !t.instant.IsZero():
		return t.instant, nil
	case t.isDayBoundary && t.zone == "":
		return findStartOfDay(t.date, location), nil
	default:
		return applyZone(combineDateAndClock(t.date, t.clock, time.UTC), t.zone, location)
	}
}

// findStartOfDay allows for a daylight saving change that skips 00:00.
func findStartOfDay(date time.Time, location *time.Location) time.Time {
	start := combineDateAndClock(date, time.Time{}, location)
	if start.Day() != date.Day() {
		_, start = start.ZoneBounds()
	}
	return start
}

func parseText(text string, now time.Time) (typedTime, error) {
	if text = normalizeText(text); text == "" || len(text) > maxTextLength {
		return typedTime{}, errUnknownForm
	}
	if relative, isRelative := parseRelative(text, now); isRelative {
		return typedTime{instant: relative, hasDate: true}, nil
	}
	isMidnight, hasISOSeparator := strings.Contains(text, "midnight"), isoSeparatorPattern.MatchString(text)
	text = isoSeparatorPattern.ReplaceAllString(clockWords.Replace(text), "$1 $2")
	typed, err := parseEitherClock(text, now)
	if err == nil && !hasISOSeparator {
		err = typed.checkPeriodForm(text, now.Location())
	}
	typed.isDayBoundary = typed.isDayBoundary || isMidnight
	return typed, err
}

// checkPeriodForm refuses a text such as "9:00-10:00", unless what may be the end of a period is the local UTC offset.
func (t typedTime) checkPeriodForm(text string, location *time.Location) error {
	parts := periodPattern.FindStringSubmatch(text)
	if parts == nil || parts[2] != t.zone {
		return nil
	}
	if resolved, err := t.resolveTime(location); err == nil && resolved.In(location).Format("15:04") == t.clock.Format("15:04") {
		return nil
	}
	return fmt.Errorf("%q is ambiguous; write one time, and a space before a UTC offset", parts[1])
}

// parseEitherClock reads three or four digits as a time of day. They are a year if they are near the current one, or are no time of day.
func parseEitherClock(text string, now time.Time) (typedTime, error) {
	typed, err := parseDateAndClock(text, now)
	if err == nil && !typed.isDayBoundary {
		return typed, nil
	}
	reference := now
	if err == nil { // "Dec 8 2015" is as ambiguous in January as in December.
		reference = time.Date(now.Year(), time.December, 31, 0, 0, 0, 0, time.UTC)
	}
	for _, match := range slices.Backward(compactClockPattern.FindAllStringSubmatchIndex(text, -1)) {
		start, minutes, end := match[2], match[3]-2, match[3]
		compact, compactErr := parseDateAndClock(text[:minutes]+":"+text[minutes:], reference)
		if compactErr != nil {
			continue
		}
		number, _ := strconv.Atoi(text[start:end])
		switch isNearYear := now.Year()-1 <= number && number <= now.Year()+1; {
		case isNearYear && err == nil:
			return typed, nil
		case err == nil:
			return typedTime{}, fmt.Errorf("%d is ambiguous; write %s, or %s:%s for the time of day",
				number, typed.date.Format(time.DateOnly), text[start:minutes], text[minutes:end])
		case isNearYear:
			return typedTime{}, fmt.Errorf("%d is ambiguous; write a whole date, or %s:%s", number, text[start:minutes], text[minutes:end])
		}
		return compact, nil
	}
	return typed, err
}

func parseDateAndClock(text string, now time.Time) (typed typedTime, err error) {
	parts := clockPattern.FindStringSubmatch(text)
	if typed.isDayBoundary = parts == nil; parts != nil {
		text, typed.zone = strings.TrimSpace(parts[1]+" "+parts[7]), parts[6]
		if typed.clock, err = parseClock(parts[2] + cmp.Or(parts[3], ":00") + parts[4] + parts[5]); err != nil {
			return typedTime{}, err
		}
	}
	typed.hasDate = text != ""
	typed.date, err = parseDate(text, now)
	return typed, err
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
// daylight saving change, and would carry the days that a month lacks into the next.
func addMonths(start time.Time, count int) time.Time {
	if count == 0 {
		return start
	}
	lastDay := time.Date(start.Year(), start.Month()+time.Month(count)+1, 0, 0, 0, 0, 0, time.UTC).Day()
	return start.AddDate(0, count, min(0, lastDay-start.Day()))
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
	// The library ignores some trailing text, and the weekday.
	if err != nil || !isFullyRead(text, date.AddDate(cmp.Or(date.Year(), today.Year())-date.Year(), 0, 0)) {
		return time.Time{}, errUnknownForm
	}
	if dayFirstErr == nil && !dayFirst.Equal(date) {
		return time.Time{}, fmt.Errorf("the date is ambiguous: it may be %s or %s; write the month's name, or the year first",
			date.Format("January 2"), dayFirst.Format("January 2"))
	}
	if yearFirst, err := time.Parse("06/1/2", text); err == nil && yearFirst.Sub(today).Abs() < date.Sub(today).Abs() {
		return time.Time{}, fmt.Errorf("the date is ambiguous: it may be %s or %s; write the year with four digits",
			yearFirst.Format(time.DateOnly), date.Format(time.DateOnly))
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
		if _, seconds := offset.Zone(); seconds < -12*3600 || seconds > 14*3600 {
			return time.Time{}, fmt.Errorf("UTC offset %s is not from -12:00 to +14:00", zone)
		}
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
