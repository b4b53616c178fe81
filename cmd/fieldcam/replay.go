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
	"example.com/fieldcam/internal/media/h264"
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
	command := newClientCommand("replay CAMERA", "Write recorded video to standard output as an H.264 Annex B stream", cobra.ExactArgs(1),
		runOnCamera(func(in invocation, id client.CameraID) error {
			if term.IsTerminal(int(os.Stdout.Fd())) {
				return errors.New("standard output is a terminal; redirect it to a file or a player")
			}
			output := bufio.NewWriterSize(in.OutOrStdout(), downloadBufferSize)
			filter := export.PictureFilter{IsInputMarked: true, OnOmitted: func(times client.TimeRange) { printGap(in, times, export.StateUndecodable) }}
			defer filter.Restart()
			for item, err := range in.client.Replay(in.ctx, id, period) {
				if err == nil {
					err = writeReplayItem(in, output, &filter, item)
				}
				if err != nil {
					return err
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

func writeReplayItem(in invocation, output io.Writer, filter *export.PictureFilter, item client.ReplayItem) error {
	if item.Gap != nil {
		printGap(in, item.Gap.TimeRange, item.Gap.Reason)
		return nil
	}
	if !filter.AcceptFrame(&item.Frame) {
		return nil
	}
	stream, err := h264.AppendAnnexB(nil, item.Frame.Payload)
	if err != nil {
		return fmt.Errorf("parse frame %d as H.264: %w", item.Frame.Sequence, err)
	}
	_, err = output.Write(stream)
	return err
}
