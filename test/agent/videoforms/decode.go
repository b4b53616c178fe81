package videoforms

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// Pictures are the decoded frames of a clip, in presentation order.
type Pictures struct {
	Hashes []string
	// Times count from the first picture.
	Times []time.Duration
}

// DecodePictures decodes the video of the file at path with ffmpeg.
func DecodePictures(ctx context.Context, path string) (Pictures, error) {
	output, err := RunFFmpeg(ctx, "-threads", "1", "-i", path, "-map", "0:v", "-autoscale", "0",
		"-fps_mode", "passthrough", "-enc_time_base", "1:1000000", "-f", "framemd5", "-")
	if err != nil {
		return Pictures{}, err
	}
	var pictures Pictures
	var firstTime int64
	for line := range strings.Lines(string(output)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var ignored, presentationTime int64
		var hash string
		if _, err := fmt.Sscanf(line, "%d, %d, %d, %d, %d, %s", &ignored, &ignored, &presentationTime, &ignored, &ignored, &hash); err != nil {
			return Pictures{}, fmt.Errorf("parse framemd5 line %q: %w", line, err)
		}
		if pictures.Hashes == nil {
			firstTime = presentationTime
		}
		pictures.Hashes = append(pictures.Hashes, hash)
		pictures.Times = append(pictures.Times, time.Duration(presentationTime-firstTime)*time.Microsecond)
	}
	return pictures, nil
}
