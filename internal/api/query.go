package api

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
)

// queryParser reads query parameters. An absent or empty parameter is the zero value. A handler
// reads all of its parameters and then checks err, which holds the first problem.
type queryParser struct {
	values url.Values
	err    error
}

func parseQuery(rawQuery string) (queryParser, error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return queryParser{}, apierror.Errorf(apierror.Invalid, "parse query: %v", err)
	}
	return queryParser{values: values}, nil
}

// checkNames refuses unknown parameters, so that a misspelled filter is not silently ignored.
func (q *queryParser) checkNames(known []string) error {
	for name := range q.values {
		if !slices.Contains(known, name) {
			return apierror.Errorf(apierror.Invalid, "query parameter %q is not one of %q", name, known)
		}
	}
	return nil
}

func (q *queryParser) reportProblem(format string, arguments ...any) {
	if q.err == nil {
		q.err = apierror.Errorf(apierror.Invalid, format, arguments...)
	}
}

func (q *queryParser) requireParameters(names ...string) {
	for _, name := range names {
		if strings.TrimSpace(q.values.Get(name)) == "" {
			q.reportProblem("query parameter %q is required", name)
		}
	}
}

func (q *queryParser) readString(name string) string {
	if len(q.values[name]) > 1 {
		q.reportProblem("query parameter %q is given more than once", name)
	}
	return strings.TrimSpace(q.values.Get(name))
}

func readParameter[T any](q *queryParser, name, expected string, parse func(text string) (T, bool)) (value T) {
	text := q.readString(name)
	if text == "" {
		return value
	}
	value, isValid := parse(text)
	if !isValid {
		q.reportProblem("query parameter %s=%q is not %s", name, text, expected)
	}
	return value
}

func readChoice[T ~string](q *queryParser, name string, choices []T) T {
	return readParameter(q, name, fmt.Sprintf("one of %q", choices), func(text string) (T, bool) {
		return T(text), slices.Contains(choices, T(text))
	})
}

func (q *queryParser) readBool(name string) bool {
	return readChoice(q, name, []string{"true", "false"}) == "true"
}

func (q *queryParser) readInteger(name string, maximum int64) int64 {
	return readParameter(q, name, fmt.Sprintf("an integer from 0 to %d", maximum), func(text string) (int64, bool) {
		value, err := strconv.ParseInt(text, 10, 64)
		return value, err == nil && 0 <= value && value <= maximum
	})
}

func (q *queryParser) readNumber(name string, minimum, maximum float64) float64 {
	return readParameter(q, name, fmt.Sprintf("a number from %.0f to %.0f", minimum, maximum), func(text string) (float64, bool) {
		value, err := strconv.ParseFloat(text, 64)
		return value, err == nil && minimum <= value && value <= maximum
	})
}

func (q *queryParser) readDuration(name string) time.Duration {
	return readParameter(q, name, "a duration such as 90s or 24h", func(text string) (time.Duration, bool) {
		value, err := time.ParseDuration(text)
		return value, err == nil && value >= 0
	})
}

func (q *queryParser) readTime(name string) media.Timestamp {
	return readParameter(q, name, "an RFC 3339 time such as 2027-01-31T08:30:00Z, with + encoded as %2B",
		func(text string) (media.Timestamp, bool) {
			var value media.Timestamp
			err := value.UnmarshalText([]byte(text))
			return value, err == nil
		})
}

// readPeriod reads the required parameters start and end.
func (q *queryParser) readPeriod() media.TimeRange {
	q.requireParameters("start", "end")
	period := media.TimeRange{Start: q.readTime("start"), End: q.readTime("end")}
	q.checkPeriod(period)
	return period
}

// readOpenPeriod reads the optional parameters since and until.
func (q *queryParser) readOpenPeriod() media.TimeRange {
	period := media.TimeRange{Start: q.readTime("since"), End: q.readTime("until")}
	if period.End != 0 {
		q.checkPeriod(period)
	}
	return period
}

// readCursor reads the parameter before.
func (q *queryParser) readCursor() []byte {
	return readParameter(q, "before", "the next field of an earlier page", func(text string) ([]byte, bool) {
		cursor, err := hex.DecodeString(text)
		return cursor, err == nil
	})
}

func (q *queryParser) checkPeriod(period media.TimeRange) {
	if period.End <= period.Start {
		q.reportProblem("end %s is not after start %s", period.End, period.Start)
	}
}

// readPage reads the parameters offset and limit. Without them, the page is the whole list.
func (q *queryParser) readPage() (offset, limit int) {
	const maxPosition = 1_000_000
	return int(q.readInteger("offset", maxPosition)), cmp.Or(int(q.readInteger("limit", maxPosition)), maxPosition)
}

func selectPage[T any](list []T, offset, limit int) []T {
	return list[min(offset, len(list)):min(offset+limit, len(list))]
}
