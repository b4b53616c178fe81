// Command viewer is built against a released client package. It watches one camera, and fails unless it
// gets 60 video frames, only the released tracks, rising sequences and a live mark.
package main

import (
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/client"
)

func main() {
	camera, err := strconv.Atoi(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	api, err := client.New(client.Config{Addresses: strings.Split(os.Args[2], ","), Token: os.Args[3]})
	if err != nil {
		log.Fatal(err)
	}
	frames := make(chan client.Frame)
	feed := api.NewViewer(client.ViewerConfig{}).Subscribe(client.CameraID(camera), func(frame *client.LiveFrame) { frames <- frame.Frame })
	time.AfterFunc(time.Minute, func() { log.Fatalf("the feed is still %s", feed.Mark()) })
	var previous client.Sequence
	for count := 0; count < 60 || feed.Mark() != client.MarkLive; count++ {
		frame := <-frames
		if frame.Track != client.TrackVideo || frame.Sequence <= previous {
			log.Fatalf("received track %d with sequence %d after sequence %d", frame.Track, frame.Sequence, previous)
		}
		previous = frame.Sequence
	}
}
