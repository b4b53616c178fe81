package timetext

import (
	"fmt"
	"time"
)

// ParseStart is ParseTime, but refuses a future time with no date. After midnight, "14:05" most likely
// means the previous day, and a hold or an export of the wrong day would miss the footage.
func ParseStart(text string, now time.Time) (time.Time, error) {
	typed, err := parseText(text, now)
	if err != nil {
		return time.Time{}, err
	}
	start, err := typed.resolveTime(now.Location())
	if err == nil && !typed.hasDate && start.After(now) {
		err = fmt.Errorf("that time is in the future today; add the date, such as %q", now.AddDate(0, 0, -1).Format(time.DateOnly)+" "+text)
	}
	return start, err
}

// ParseEnd is ParseTime for the exclusive end of a period. A date alone, or with "midnight", includes its
// day. A time of day alone is its first occurrence after start, unless start is zero.
func ParseEnd(text string, start, now time.Time) (time.Time, error) {
	typed, err := parseText(text, now)
	switch {
	case err != nil:
		return time.Time{}, err
	case !typed.hasDate && !start.IsZero():
		return resolveAfter(typed, start.In(now.Location()), now)
	case typed.isDayBoundary:
		typed.date = typed.date.AddDate(0, 0, 1)
	}
	return typed.resolveTime(now.Location())
}

// resolveAfter returns the first time after start at which clocks show t.clock.
func resolveAfter(t typedTime, start, now time.Time) (end time.Time, err error) {
	t.date = combineDateAndClock(start, time.Time{}, time.UTC)
	if _, err := applyZone(t.date, t.zone, time.UTC); err == nil && t.zone != "" {
		t.date = t.date.AddDate(0, 0, -2) // The date at a fixed offset can be up to 26 hours behind the local one.
	} else if combineDateAndClock(start, t.clock, start.Location()).Add(time.Hour).Before(start) {
		t.date = t.date.AddDate(0, 0, 1) // A daylight saving change before start is no reason to refuse t.
	}
	for err == nil && !end.After(start) {
		end, err = t.resolveTime(now.Location())
		t.date = t.date.AddDate(0, 0, 1)
	}
	// Such a period comes from swapped times or a missing "pm", and would leave out the intended footage.
	if err == nil && !t.isDayBoundary && end.After(now) && end.Sub(start) > Day/2 && end.In(now.Location()).Day() != start.Day() {
		err = fmt.Errorf("that time of day is not after start %s; add the date if the period ends on the next day", start.Format(time.DateTime))
	}
	return end, err
}
