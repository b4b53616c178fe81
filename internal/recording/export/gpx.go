package export

import (
	"bufio"
	"encoding/xml"
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxFixInterval is the age from which a fix is only the last known position.
const maxFixInterval = 15 * time.Second

// gpsTrack holds a camera's fixes until its video is written: 2 MB a day.
type gpsTrack struct {
	summary File
	fixes   []fix
}

type fix struct {
	time                media.Timestamp
	latitude, longitude float64
}

func (t *gpsTrack) addFrame(frame *media.Frame) {
	if position, err := media.ParsePosition(frame.Payload); err == nil {
		t.summary.addFrame(frame)
		t.fixes = append(t.fixes, fix{frame.CaptureTime, position.Latitude, position.Longitude})
	}
}

// listTimesWithoutFix returns CameraEntry.TimesWithoutPosition for times.
func (t *gpsTrack) listTimesWithoutFix(times media.TimeRange) (ranges []media.TimeRange) {
	if len(t.fixes) == 0 {
		return []media.TimeRange{times}
	}
	boundaries := []media.Timestamp{times.Start, times.End}
	for _, fix := range t.fixes {
		boundaries = append(boundaries, min(max(fix.time, times.Start), times.End))
	}
	slices.Sort(boundaries)
	for index, end := range boundaries[1:] {
		if end.Sub(boundaries[index]) > maxFixInterval {
			ranges = append(ranges, media.TimeRange{Start: boundaries[index], End: end})
		}
	}
	return ranges
}

// writeGPSTrack writes the fixes as GPX 1.1.
func (c *cameraWriter) writeGPSTrack() error {
	c.entry.TimesWithoutPosition = c.gps.listTimesWithoutFix(c.times)
	if len(c.gps.fixes) == 0 {
		return nil
	}
	c.gps.summary.Track = media.TrackPosition
	file, err := c.createFile(c.gps.summary)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(file) // It keeps its first error until Flush.
	fmt.Fprint(output, xml.Header, `<gpx version="1.1" creator="fieldcam" xmlns="http://www.topografix.com/GPX/1/1"><trk><name>`)
	_ = xml.EscapeText(output, []byte(c.entry.Name))
	fmt.Fprintln(output, "</name><trkseg>")
	for _, fix := range c.gps.fixes {
		fmt.Fprintf(output, "<trkpt lat=\"%.7f\" lon=\"%.7f\"><time>%v</time></trkpt>\n", fix.latitude, fix.longitude, fix.time)
	}
	fmt.Fprintln(output, "</trkseg></trk></gpx>")
	err = output.Flush()
	c.addFile(file)
	return err
}
