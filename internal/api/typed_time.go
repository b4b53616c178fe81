package api

import (
	"time"
	_ "time/tzdata" // A node's host may lack the browser's zone.

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/timetext"
)

// readZone reads the parameter zone.
func (q *queryParser) readZone() *time.Location {
	return readParameter(q, "zone", "a time zone such as America/Chicago", func(name string) (*time.Location, bool) {
		location, err := time.LoadLocation(name)
		return location, err == nil
	})
}

// parseTypedTime gives the console the parser that the commands use.
func (s *Server) parseTypedTime(c *call) (client.TypedTime, error) {
	c.query.requireParameters("zone")
	location := c.query.readZone()
	text, parse := c.query.readString("input"), timetext.ParseTime
	if c.query.readBool("is_start") {
		parse = timetext.ParseStart
	}
	if periodStart := c.query.readTime("period_start"); c.query.readBool("is_end") || periodStart != 0 {
		var start time.Time
		if periodStart != 0 {
			start = periodStart.Time()
		}
		parse = func(text string, now time.Time) (time.Time, error) { return timetext.ParseEnd(text, start, now) }
	}
	if c.query.err != nil {
		return client.TypedTime{}, c.query.err
	}
	parsed, err := parse(text, s.getClusterTime().Time().In(location))
	if err != nil {
		return client.TypedTime{}, apierror.Errorf(apierror.Invalid, "%q: %v", text, err)
	}
	return client.TypedTime{Time: media.NewTimestamp(parsed)}, nil
}

func parseTypedRetention(c *call) (client.RetentionRequest, error) {
	period, err := timetext.ParseRetention(c.query.readString("input"))
	if err != nil {
		c.query.reportProblem("%v", err)
	}
	return client.RetentionRequest{RetentionSeconds: int64(period / time.Second)}, c.query.err
}
