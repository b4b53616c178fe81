// Package videoforms makes, with ffmpeg, a short clip in each form in which real encoders send H.264 and H.265.
package videoforms

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// Form is one way to encode and package two seconds of a moving test picture.
type Form struct {
	// Name is also the clip's file name, with Extension.
	Name      string
	Extension string
	// Width and Height are those of the last picture.
	Width, Height int

	// parts has ffmpeg's output options for each run. Several runs are concatenated.
	parts   []string
	rewrite func([]byte) ([]byte, error)
}

const (
	commonInputs  = "-f lavfi -i testsrc2=size=320x180:rate=30:duration=2 -f lavfi -i sine=duration=2"
	commonOptions = "-map 0:v -c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g 15 -bf 0"
)

func newForm(name, extension string, parts ...string) Form {
	return Form{Name: name, Extension: extension, Width: 320, Height: 180, parts: parts}
}

// H264Forms lists the forms of H.264.
var H264Forms = []Form{
	newForm("baseline", ".mp4", "-profile:v baseline"),
	newForm("main", ".ts", "-profile:v main"),
	newForm("high-b-frames", ".mp4", "-profile:v high -bf 3 -x264-params b-adapt=0:b-pyramid=normal"),
	newForm("b-frames-mpegts", ".ts", "-bf 2 -x264-params b-adapt=0"),
	newForm("negative-offsets", ".mp4", "-bf 2 -x264-params b-adapt=0 -movflags negative_cts_offsets"),
	newForm("four-slices", ".ts", "-x264-params slices=4"),
	newForm("sixty-slices", ".ts", "-x264-params slice-max-mbs=4"),
	newForm("changing-parameter-sets", ".ts", "-t 1 -s 160x96 -profile:v baseline", "-t 1 -output_ts_offset 1"),
	{Name: "no-vui", Extension: ".ts", Width: 320, Height: 180, parts: []string{"-profile:v main"}, rewrite: removeVUI},
	newForm("long-gop", ".mp4", "-g 9000"),
	newForm("open-gop", ".ts", "-bf 3 -x264-params b-adapt=0:open-gop=1"),
	newForm("intra-refresh", ".ts", "-x264-params intra-refresh=1"),
	newForm("variable-frame-rate", ".mp4", `-vf select=lt(mod(n\,20)\,9)+eq(mod(n\,20)\,14) -fps_mode vfr`),
	// 33 bits at 90 kHz wrap after 95,443.7 s, and ffmpeg adds 1.4 s.
	newForm("timestamp-wrap", ".ts", "-bf 2 -output_ts_offset 95441.3"),
	newForm("bounded-pes", ".ts", "-omit_video_pes_length 0"),
	newForm("audio-mpegts", ".ts", "-map 1:a -c:a aac"),
	newForm("audio-quicktime", ".mov", "-map 1:a -c:a pcm_s16le"),
	newForm("annex-b", ".h264", "-bf 3 -x264-params b-adapt=0:b-pyramid=normal"),
	newForm("fragmented", ".mp4", "-map 1:a -c:a aac -bf 2 -movflags frag_keyframe+empty_moov"),
}

// Find returns the form with the given name. It panics if there is none.
func Find(name string) Form {
	for _, form := range slices.Concat(H264Forms, H265Forms) {
		if form.Name == name {
			return form
		}
	}
	panic("no form has the name " + name)
}

// Generate writes the form's clip into directory, and returns its path for `fieldcam agent --source`.
func (f Form) Generate(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, f.Name+f.Extension)
	var clip []byte
	for _, options := range f.parts {
		if _, err := RunFFmpeg(ctx, append(strings.Fields(commonInputs+" "+commonOptions+" "+options), path)...); err != nil {
			return "", err
		}
		part, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		clip = append(clip, part...)
	}
	if f.rewrite != nil {
		var err error
		if clip, err = f.rewrite(clip); err != nil {
			return "", err
		}
	}
	return path, os.WriteFile(path, clip, 0o600)
}

// ffmpegSemaphore allows one ffmpeg process for each CPU, so that concurrent tests do not starve the
// nodes under test.
var ffmpegSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0))

// RunFFmpeg returns ffmpeg's standard output. Any error that ffmpeg logs is a failure.
func RunFFmpeg(ctx context.Context, arguments ...string) ([]byte, error) {
	ffmpegSemaphore <- struct{}{}
	defer func() { <-ffmpegSemaphore }()
	var log bytes.Buffer
	command := exec.CommandContext(ctx, "ffmpeg", append([]string{"-nostdin", "-v", "error", "-y"}, arguments...)...)
	command.Stderr = &log
	output, err := command.Output()
	if err != nil || log.Len() > 0 {
		return nil, errors.Join(fmt.Errorf("ffmpeg %s: %s", strings.Join(arguments, " "), &log), err)
	}
	return output, nil
}
