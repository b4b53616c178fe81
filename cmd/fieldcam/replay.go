package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
	"example.com/fieldcam/internal/recording/export"
)

func init() { rootCommand.AddCommand(newTimelineCommand(), newReplayCommand()) }

func newTimelineCommand() *cobra.Command {
	var period client.TimeRange
	return addPeriodFlags(newClientCommand("timeline CAMERA", "Show which parts of a period are saved, still uploading or missing", cobra.ExactArgs(1),
		runOnCamera(func(in invocation, id client.CameraID) error {
			timeline, err := fetchVideoTimeline(in, id, period)
			if err != nil {
				return err
			}
			return in.printResult(timeline.Ranges, func(table textTable) {
				table.addRow("START", "END", "LENGTH", "STATE")
				for _, part := range timeline.Ranges {
					table.addRow(formatTimestamp(part.Start), formatTimestamp(part.End), part.End.Sub(part.Start).Round(time.Millisecond), part.State)
				}
			})
		})), &period)
}

func newReplayCommand() *cobra.Command {
	var period client.TimeRange
	command := newClientCommand("replay CAMERA", "Write recorded video to standard output as an Annex B stream of H.264 or H.265", cobra.ExactArgs(1),
		runOnCamera(func(in invocation, id client.CameraID) error {
			if term.IsTerminal(int(os.Stdout.Fd())) {
				return errors.New("standard output is a terminal; redirect it to a file or a player")
			}
			output := bufio.NewWriterSize(in.OutOrStdout(), downloadBufferSize)
			filter := export.PictureFilter{IsInputMarked: true, OnOmitted: func(times client.TimeRange) { printGap(in, times, export.StateUndecodable) }}
			defer filter.Restart()
			writer := annexBWriter{in: in, output: output, filter: &filter}
			for item, err := range in.client.Replay(in.ctx, id, period) {
				if err == nil {
					err = writer.writeItem(item)
				}
				if err != nil {
					return errors.Join(err, output.Flush())
				}
			}
			return output.Flush()
		}))
	command.Example = `  fieldcam replay "Unit 214" --start 5m | ffplay -`
	return addPeriodFlags(command, &period)
}

func printGap(in invocation, times client.TimeRange, reason string) {
	in.PrintErrf("No video from %s to %s: %s\n", formatTimestamp(times.Start), formatTimestamp(times.End), reason)
}

// annexBWriter writes the intact pictures of a replay as one stream, which has one codec.
type annexBWriter struct {
	in     invocation
	output io.Writer
	filter *export.PictureFilter
	// codec is nil before the first picture.
	codec *client.VideoCodec
}

func (w *annexBWriter) writeItem(item client.ReplayItem) error {
	if item.Gap != nil {
		printGap(w.in, item.Gap.TimeRange, item.Gap.Reason)
		return nil
	}
	frame := &item.Frame
	if !w.filter.AcceptFrame(frame) {
		return nil
	}
	payload, codec := frame.Payload, frame.VideoCodec()
	switch {
	case w.codec == nil:
		w.codec = &codec
	case codec != *w.codec:
		return fmt.Errorf("the video changes from %s to %s, and one stream cannot hold both; replay the rest with --start %q, or export the period",
			w.codec.DisplayName(), codec.DisplayName(), frame.CaptureTime.String())
	case w.filter.StartsDecoding(frame):
		payload = video.BuildRestartPayload(frame)
	}
	stream, err := nal.AppendAnnexB(nil, payload)
	if err != nil {
		return fmt.Errorf("parse frame %d as %s: %w", frame.Sequence, codec.DisplayName(), err)
	}
	_, err = w.output.Write(stream)
	return err
}
