// Command adaptive-encoder is an H.264 encoder that follows the agent's bitrate target and keyframe
// requests. It reads 8-bit 4:2:0 YUV4MPEG2 on standard input and writes MPEG-TS:
//
//	ffmpeg -f v4l2 -i /dev/video0 -pix_fmt yuv420p -f yuv4mpegpipe - |
//		adaptive-encoder -socket spool/agent.sock |
//		fieldcam agent --key-file camera.key --spool-dir spool --source -
//
// The ffmpeg command cannot change its bitrate while it runs, so this program replaces the ffmpeg
// process between two pictures, which also yields a keyframe. An encoder with an API sets its rate
// and forces a keyframe at the same point.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"
)

// Each restart costs a keyframe, so the rate changes at most once in restartInterval unless it must
// fall to half.
const restartInterval = 2 * time.Second

// targets is what the agent has asked for.
type targets struct {
	bitrateKbps       atomic.Int64
	keyframeRequested atomic.Bool
}

func main() {
	socketPath := flag.String("socket", "/var/lib/fieldcam-agent/agent.sock", "path of the agent's control socket")
	bitrateKbps := flag.Int64("bitrate-kbps", 1500, "bitrate until the agent gives a target")
	flag.Parse()
	var current targets
	current.bitrateKbps.Store(*bitrateKbps)
	go func() {
		for ; ; time.Sleep(time.Second) {
			log.Println("waiting for the agent:", readCommands(*socketPath, &current))
		}
	}()
	if err := encodePictures(bufio.NewReader(os.Stdin), &current); err != nil {
		log.Fatal(err)
	}
}

// readCommands follows the agent's encoder interface until the connection fails.
func readCommands(socketPath string, current *targets) error {
	client := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", socketPath)
	}}}
	response, err := client.Get("http://agent/v1/encoder")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; {
		var command struct {
			BitrateKbps int64 `json:"bitrate_kbps"`
			Keyframe    bool  `json:"keyframe"`
		}
		if err := lines.Decode(&command); err != nil {
			return err
		}
		current.bitrateKbps.Store(command.BitrateKbps)
		if command.Keyframe {
			current.keyframeRequested.Store(true)
		}
	}
}

func encodePictures(input *bufio.Reader, current *targets) error {
	header, _ := input.ReadString('\n') // Sscanf rejects a partial header.
	var width, height, rateNumerator, rateDenominator int
	if _, err := fmt.Sscanf(header, "YUV4MPEG2 W%d H%d F%d:%d", &width, &height, &rateNumerator, &rateDenominator); err != nil {
		return fmt.Errorf("parse the YUV4MPEG2 header: %w", err)
	}
	const marker = "FRAME\n"
	picture := make([]byte, len(marker)+width*height*3/2)
	var running encoder
	for index := 0.0; ; index++ {
		if _, err := io.ReadFull(input, picture); errors.Is(err, io.EOF) {
			return running.stopProcess()
		} else if err != nil || !bytes.HasPrefix(picture, []byte(marker)) {
			return errors.Join(errors.New("the input is not 8-bit 4:2:0 video of even width and height"), err)
		}
		bitrateKbps := current.bitrateKbps.Load()
		isChangeDue := bitrateKbps != running.bitrateKbps && time.Since(running.startedAt) > restartInterval
		if current.keyframeRequested.Swap(false) || isChangeDue || bitrateKbps <= running.bitrateKbps/2 {
			startSeconds := index * float64(rateDenominator) / float64(rateNumerator)
			if err := errors.Join(running.stopProcess(), running.startProcess(header, bitrateKbps, startSeconds)); err != nil {
				return err
			}
		}
		if _, err := running.input.Write(picture); err != nil {
			return err
		}
	}
}

// encoder is one ffmpeg process.
type encoder struct {
	command     *exec.Cmd
	input       io.WriteCloser
	bitrateKbps int64
	startedAt   time.Time
}

func (e *encoder) startProcess(header string, bitrateKbps int64, startSeconds float64) (err error) {
	e.command = exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(
		"-v error -probesize 32 -f yuv4mpegpipe -i - -c:v libx264 -preset veryfast -tune zerolatency "+
			"-force_key_frames expr:gte(t,2*n_forced) -b:v %[1]dk -maxrate %[1]dk -bufsize %dk -output_ts_offset %f -flush_packets 1 -f mpegts -",
		bitrateKbps, bitrateKbps/2, startSeconds))...)
	e.command.Stdout, e.command.Stderr, e.bitrateKbps, e.startedAt = os.Stdout, os.Stderr, bitrateKbps, time.Now()
	if e.input, err = e.command.StdinPipe(); err != nil {
		return err
	}
	if err := e.command.Start(); err != nil {
		return err
	}
	_, err = io.WriteString(e.input, header)
	return err
}

// stopProcess waits until every picture that the process was given has been written.
func (e *encoder) stopProcess() error {
	if e.command == nil {
		return nil
	}
	return errors.Join(e.input.Close(), e.command.Wait())
}
