package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/export"
)

const (
	terminalProgressInterval = 100 * time.Millisecond
	loggedProgressInterval   = 2 * time.Second
	downloadBufferSize       = 256 << 10
)

func init() { rootCommand.AddCommand(newExportCommand(), newExportKeyCommand()) }

func newExportKeyCommand() *cobra.Command {
	var printsFingerprint bool
	command := newClientCommand("export-key", "Print the public key that verifies this cluster's exports", cobra.NoArgs, func(in invocation) error {
		key, err := in.client.GetExportKey(in.ctx)
		if err != nil {
			return err
		}
		text := key.PublicKey
		if printsFingerprint {
			text = key.Fingerprint
		}
		return in.printResult(key, func(table textTable) { table.addRow(text) })
	})
	command.Flags().BoolVar(&printsFingerprint, "fingerprint", false, "print the key's fingerprint, which recipients of exports need")
	return command
}

func newExportCommand() *cobra.Command {
	var (
		request    client.ExportRequest
		outputPath string
		waits      bool
	)
	command := newClientCommand("export CAMERA...", "Download footage as MP4 files with a report and a signed manifest, in one ZIP archive", cobra.MinimumNArgs(1),
		runOnCameras(func(in invocation, ids []client.CameraID) error {
			request.Cameras = ids
			if strings.EqualFold(filepath.Ext(outputPath), ".mp4") {
				return fmt.Errorf("--output %q: an export is a ZIP archive of MP4 files and their manifest; end the name in .zip", outputPath)
			}
			key, err := in.client.GetExportKey(in.ctx)
			if err == nil && waits {
				if err = checkFileAbsent(outputPath); err == nil {
					_, err = requestFootage(in, ids, request.Period, true)
				}
			}
			if err != nil {
				return err
			}
			path, err := saveDownload(in, outputPath, func() (*client.Download, error) { return in.client.Export(in.ctx, request) })
			if err != nil {
				return err
			}
			if warnOfMissingVideo(in, ids, request.Period); path == "-" {
				return nil
			}
			in.PrintErrf("Check it with: fieldcam verify %q --public-key %s\n", path, key.PublicKey)
			return warnOfGaps(in, path)
		}))
	command.Example = `  fieldcam export "Unit 214" "Unit 87" --start 14:05 --end 14:40 --case 27-00431 -o incident.zip`
	command.Flags().StringVar(&request.CaseNumber, "case", "", "case `number` for the manifest and the audit log")
	command.Flags().BoolVar(&request.OmitAudio, "no-audio", false, "leave out the sound; the report and the manifest say so")
	command.Flags().BoolVar(&waits, "wait", false, "first fetch what is still on the cameras, and wait for it")
	command.Flags().StringVar(&request.Zone, "zone", "", "time `zone` of the report, such as America/Chicago (default the node's)")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "new `file` to write, or - for standard output (default fieldcam-export-START.zip)")
	return addPeriodFlags(command, &request.Period)
}

// warnOfGaps reports what the manifest lists, which includes undecodable frames and nodes that failed during the export.
func warnOfGaps(in invocation, path string) error {
	manifest, err := export.ReadManifest(path)
	for _, camera := range manifest.Cameras {
		var gapCounts [media.TrackCount]int
		for _, gap := range camera.Gaps {
			gapCounts[gap.Track]++
		}
		if !camera.HasVideo() {
			in.PrintErrf("Warning: the export has no video of %s.\n", camera.Name)
		}
		for track, count := range gapCounts {
			if count > 0 && len(camera.Files) > 0 {
				in.PrintErrf("Gaps in the %s of %s: %d. `fieldcam verify` lists them.\n", trackLabels[media.Track(track)], camera.Name, count)
			}
		}
	}
	return err
}

// saveDownload writes a new file that appears only once it is complete, and returns its path.
func saveDownload(in invocation, path string, startDownload func() (*client.Download, error)) (string, error) {
	if err := checkFileAbsent(path); err != nil {
		return path, err
	}
	download, err := startDownload()
	if err != nil {
		return path, err
	}
	defer download.Close()
	if path == "-" {
		_, err := copyWithProgress(in, in.OutOrStdout(), download)
		return path, err
	}
	path = cmp.Or(path, filepath.Base(download.FileName))
	if err := checkFileAbsent(path); err != nil {
		return path, err
	}
	var size int64
	err = createFileAtomically(path, func(file io.Writer) (err error) {
		size, err = copyWithProgress(in, file, download)
		return err
	})
	if err != nil {
		return path, fmt.Errorf("download %s: %w", path, err)
	}
	return path, in.printResult(map[string]any{"path": path, "size_bytes": size}, func(table textTable) {
		table.addRow(fmt.Sprintf("Wrote %s (%s).", path, formatByteCount(size)))
	})
}

func checkFileAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("output file %q already exists; remove it or name another", path)
	}
	return nil
}

func copyWithProgress(in invocation, output io.Writer, download *client.Download) (int64, error) {
	progress := &progressWriter{output: output, log: in.ErrOrStderr(), estimatedBytes: download.EstimatedBytes, interval: loggedProgressInterval, lineEnd: "\n", printedAt: time.Now()}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		progress.interval, progress.lineEnd = terminalProgressInterval, "\x1b[K\r"
		defer in.PrintErr(progress.lineEnd)
	}
	return io.CopyBuffer(progress, download, make([]byte, downloadBufferSize))
}

// progressWriter passes data to output and reports its amount to log once per interval.
type progressWriter struct {
	output, log                  io.Writer
	writtenBytes, estimatedBytes int64
	interval                     time.Duration
	lineEnd                      string
	printedAt                    time.Time
}

func (w *progressWriter) Write(data []byte) (int, error) {
	if time.Since(w.printedAt) >= w.interval {
		w.printedAt = time.Now()
		share := ""
		if w.estimatedBytes > 0 {
			share = fmt.Sprintf(" of about %s (%d%%)", formatByteCount(w.estimatedBytes), min(100*w.writtenBytes/w.estimatedBytes, 99))
		}
		fmt.Fprint(w.log, "Received ", formatByteCount(w.writtenBytes), share, w.lineEnd)
	}
	w.writtenBytes += int64(len(data))
	return w.output.Write(data)
}
